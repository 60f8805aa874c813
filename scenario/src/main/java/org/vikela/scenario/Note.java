package org.vikela.scenario;

/** A row of {@code notes.csv}. {@code rowIndex} counts data rows of the whole file from 0. */
public record Note(
    int rowIndex,
    long timeMicros,
    int sender,
    int destination,
    int sizeBytes,
    boolean urgent,
    long ttlMicros) {
  public static final int MAX_SIZE_BYTES = 64 * 1024;

  public long expiryMicros() {
    return timeMicros + ttlMicros;
  }
}
