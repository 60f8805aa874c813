package org.vikela.analysis.scan;

import java.util.List;
import org.vikela.history.HistoryRecord.DeviceTotals;
import org.vikela.history.HistoryRecord.HandsetWithdrawn;
import org.vikela.history.RunManifest.DeviceInfo;

/**
 * One device's totals.
 *
 * @param ranFlat whether a charge period ended within the {@link EnergyReserve}
 * @param complete whether all of its commits are in the history
 * @param unexplainedFenceCount fences with no recorded disk fault
 * @param commitDigest a hash of the times and events of all of its commits
 */
public record DeviceResult(
    DeviceInfo info,
    DeviceTotals totals,
    Utilities utilities,
    double maxPeriodJoules,
    boolean ranFlat,
    boolean complete,
    List<Fence> fences,
    List<HandsetWithdrawn> withdrawals,
    int unexplainedFenceCount,
    int erasedNoteCount,
    long debitedTokenCount,
    long creditedTokenCount,
    int commitDigest) {
  /**
   * A device's use of mobile data, mains power and narrowband modems.
   *
   * @param uplinkBytes what it sent and received on uplinks, with headers
   * @param mains whether it had more than the run's energy budget
   */
  public record Utilities(long uplinkBytes, boolean mains, List<ModemLoad> modems) {}

  /** The device took {@code incarnation}. */
  public record Fence(long timeMicros, long incarnation) {}

  public int getDevice() {
    return totals.device();
  }
}
