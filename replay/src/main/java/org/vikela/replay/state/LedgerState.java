package org.vikela.replay.state;

/**
 * A device's energy account and totals.
 *
 * @param spentJoules the energy spent in the current charge period
 * @param silentMicros for how long the running device has neither advertised nor scanned
 */
public record LedgerState(
    double spentJoules,
    double discoveryJoules,
    double transferJoules,
    long exhaustedMicros,
    long silentMicros,
    long notScanningMicros,
    Wake wake,
    long controlBytes,
    long uplinkBytes) {
  public static final LedgerState INITIAL =
      new LedgerState(0, 0, 0, 0, 0, 0, new Wake(0, 0, 0, false), 0, 0);

  /**
   * The processor's latest wake.
   *
   * @param holdMicros a timer that is too near for an alarm, and keeps the processor awake
   * @param transfer whether the wake counts as transfer energy, and not as discovery energy
   */
  public record Wake(long startMicros, long endMicros, long holdMicros, boolean transfer) {
    /** Returns for how long the processor is awake between the two times. */
    public long getOverlapMicros(long fromMicros, long toMicros) {
      return Math.max(
          0,
          Math.min(toMicros, Math.max(endMicros, holdMicros)) - Math.max(fromMicros, startMicros));
    }
  }
}
