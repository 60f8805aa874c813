package org.vikela.core.discovery;

import java.util.List;
import org.vikela.core.identity.Member;

/**
 * A snapshot of the listening policy for an app.
 *
 * @param policy the value of the {@code listening} setting
 * @param clockErrorMicros the typical difference expected between this slot clock and a peer's
 * @param listeningWatts the mean power of the current schedule, sleep excluded
 * @param hourlyContacts the expected number of contacts in each of the next 24 hours, from now
 * @param likelyContacts at most ten peers, the most probable first
 */
public record ListeningStatus(
    String policy,
    Synchronization synchronization,
    long clockErrorMicros,
    double listeningWatts,
    List<Double> hourlyContacts,
    List<LikelyContact> likelyContacts) {
  static final int FORECAST_HOURS = 24;

  /** How well the device's slot clock agrees with those of its peers. */
  public enum Synchronization {
    /** No clock has been exchanged since boot, or the policy has no slot clock. */
    UNSYNCHRONIZED,
    /** Clocks have been exchanged, but many peers are still expected to differ. */
    CONVERGING,
    /** Nearly all peers are expected to wake in the same windows. */
    SYNCHRONIZED
  }

  /**
   * A peer that this device has met repeatedly.
   *
   * @param probability the probability of a contact in the next 24 hours
   * @param microsUntilExpected the time until the usual time of day of these contacts
   */
  public record LikelyContact(Member member, double probability, long microsUntilExpected) {}
}
