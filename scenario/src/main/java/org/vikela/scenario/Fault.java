package org.vikela.scenario;

/**
 * A row of {@code faults.csv}. Faults of one device may overlap.
 *
 * @param valueMicros the signed step of a clock step, or the snapshot's age of a rollback
 */
public record Fault(
    int rowIndex,
    long timeMicros,
    int device,
    FaultKind kind,
    long durationMicros,
    long valueMicros) {}
