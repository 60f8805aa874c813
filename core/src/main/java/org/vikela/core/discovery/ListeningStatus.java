package org.vikela.core.discovery;

import java.util.List;
import org.vikela.core.identity.Member;

/**
 * A snapshot of the listening policy for an app.
 *
 * @param policy the value of the {@code listening} setting
 * @param mode the current advert interval and scan
 * @param listeningWatts the mean power of the current mode, sleep excluded
 * @param hourlyContacts the expected number of contacts in each of the next 24 hours, from now
 * @param likelyContacts at most ten peers, the most probable first
 */
public record ListeningStatus(
    String policy,
    ListeningMode mode,
    double listeningWatts,
    List<Double> hourlyContacts,
    List<LikelyContact> likelyContacts) {
  static final int FORECAST_HOURS = 24;

  /**
   * A peer that this device has met repeatedly.
   *
   * @param probability the probability of a contact in the next 24 hours
   * @param microsUntilExpected the time until the usual time of day of these contacts
   */
  public record LikelyContact(Member member, double probability, long microsUntilExpected) {}
}
