package org.vikela.core.discovery;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.WakeCycle;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Decides when the radio wakes. */
interface ListeningPolicy {
  /**
   * A schedule and its cost.
   *
   * @param watts the mean power of {@code cycles}, sleep excluded
   * @param validMicros the time after which the policy needs to plan again
   * @param forecastWatts the mean power that the policy expects to use until the next charge
   * @param protectedWatts the part of {@code forecastWatts} that requested files may not take
   */
  record Plan(
      List<WakeCycle> cycles,
      double watts,
      long validMicros,
      double forecastWatts,
      double protectedWatts) {}

  /** Returns the schedule from now on. Called at boot, after each session and when a plan ends. */
  Plan createPlan();

  /** Notes that a peer has come into range. */
  default void recordContact() {}

  default void setCarryingUrgent(boolean carrying) {}

  default void setInCrowd(boolean inCrowd) {}

  /** Writes what a session tells {@code peer}, whose recent {@code beacon} may have been heard. */
  default void writeReport(
      ByteWriter report, Member peer, RadioEvent.@Nullable BeaconHeard beacon) {}

  /** Reads what the {@link #writeReport} of {@code peer} wrote. */
  default void mergeReport(
      ByteReader report, Member peer, RadioEvent.@Nullable BeaconHeard beacon) {}

  /** Returns the policy's predictions. By default it has none. */
  default ListeningStatus getStatus(String policyName, double listeningWatts) {
    return new ListeningStatus(
        policyName,
        ListeningStatus.Synchronization.UNSYNCHRONIZED,
        0,
        listeningWatts,
        Collections.nCopies(ListeningStatus.FORECAST_HOURS, 0.0),
        List.of());
  }
}
