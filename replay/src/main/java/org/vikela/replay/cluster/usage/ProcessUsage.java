package org.vikela.replay.cluster.usage;

/**
 * The totals of one process since it started. All times but {@code syncNanos} are CPU times.
 *
 * @param syncNanos the wall time in which at least one sync was in progress
 */
public record ProcessUsage(
    long cpuNanos,
    long stepNanos,
    long storeNanos,
    long transportNanos,
    long collectorNanos,
    long compilerNanos,
    long syncNanos,
    long syncCount,
    long localSentBytes,
    long remoteSentBytes,
    long heapBytes,
    long residentBytes) {
  public static final ProcessUsage NONE = new ProcessUsage(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
}
