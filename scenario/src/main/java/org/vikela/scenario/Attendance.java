package org.vikela.scenario;

/** A row of {@code gatherings.csv}: an interval that one device spends at a place. */
public record Attendance(long startMicros, long endMicros, int device, String place) {}
