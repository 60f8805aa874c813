package org.vikela.scenario;

/** A row of {@code requests.csv}. */
public record FileRequest(
    int rowIndex, long timeMicros, int device, String fileId, long ttlMicros) {
  public long expiryMicros() {
    return timeMicros + ttlMicros;
  }
}
