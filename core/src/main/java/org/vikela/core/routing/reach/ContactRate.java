package org.vikela.core.routing.reach;

/**
 * How often a device meets peers outside crowds.
 *
 * @param habitual the meetings that are habits
 * @param onward those habits, each weighted by the peer's contacts a day
 * @param withTravellers those habits, each weighted by the peer's occasional trips a day
 */
record ContactRate(
    float perDay,
    float foreignPerDay,
    boolean mostlyForeign,
    PeerStatistics peers,
    HourlyRate all,
    HourlyRate habitual,
    HourlyRate onward,
    HourlyRate withTravellers) {
  /** A peer that travels more often does so by routine, which its reach already shows. */
  private static final float MAX_OCCASIONAL_TRIPS_PER_DAY = 0.22f;

  /** Couriers stay below this rate of strangers. */
  private static final float MIXING_STRANGERS_PER_DAY = 14;

  /** Returns whether the device mixes with so many strangers that villages say nothing. */
  boolean isMixing() {
    return mostlyForeign && peers.strangersPerDay() >= MIXING_STRANGERS_PER_DAY;
  }

  /** Adds one peer's expected {@code meetings} in each hour. */
  void addPeer(PeerHabit habit, float[] meetings, float habitShare) {
    all.addMeetings(meetings, 1);
    habitual.addMeetings(meetings, habitShare);
    onward.addMeetings(meetings, habitShare * habit.getAdvert().contactsPerDay());
    if (habit.getPeerTripsPerDay() < MAX_OCCASIONAL_TRIPS_PER_DAY) {
      withTravellers.addMeetings(meetings, habitShare * habit.getPeerTripsPerDay());
    }
  }
}
