package org.vikela.scenario;

/** A row of {@code trips.csv}: a trip that its traveller could declare from {@code timeMicros}. */
public record PlannedTrip(
    int rowIndex, long timeMicros, int device, String village, long departureMicros) {}
