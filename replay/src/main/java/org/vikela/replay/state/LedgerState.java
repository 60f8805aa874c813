package org.vikela.replay.state;

/**
 * A device's energy account and totals.
 *
 * @param spentJoules the energy spent in the current charge period
 * @param silentMicros for how long the running device has neither beaconed nor listened
 * @param awake whether the radio was awake just before the state's time
 */
public record LedgerState(
    double spentJoules,
    double discoveryJoules,
    double transferJoules,
    long exhaustedMicros,
    long silentMicros,
    boolean awake,
    long controlBytes) {
  public static final LedgerState INITIAL = new LedgerState(0, 0, 0, 0, 0, false, 0);
}
