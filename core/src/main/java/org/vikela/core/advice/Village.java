package org.vikela.core.advice;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.routing.estimate.HistoryView;

/** The devices of the own village that a user can be sent to. */
final class Village {
  /** A device that was met once may be a stranger to the user. */
  private static final int MIN_MEETING_COUNT = 2;

  /** A device that was not met for longer may have left or failed, and its timetable has ended. */
  private static final int MAX_ABSENCE_MINUTES = 7 * 24 * 60;

  /** The relay's proximity to the village, over that of any other device. */
  private static final double MIN_RELAY_RATIO = 1.5;

  record Resident(Member member, HistoryView.Peer peer) {}

  private final HistoryView history;
  private final Membership membership;
  private final List<Resident> residents = new ArrayList<>();

  Village(HistoryView history, Membership membership) {
    this.history = history;
    this.membership = membership;
    for (HistoryView.Peer peer : history.listPeers()) {
      Member member = findVillager(peer.getIndex());
      if (member != null
          && peer.countMeetings() >= MIN_MEETING_COUNT
          && peer.computeMeetingGapMinutes(0) <= MAX_ABSENCE_MINUTES) {
        residents.add(new Resident(member, peer));
      }
    }
  }

  List<Resident> getResidents() {
    return residents;
  }

  /**
   * Returns the resident that meets far more of the village than the others and this device do. No
   * advert states a device's power or position, and a relay is often a phone on a charger.
   */
  @Nullable Resident findRelay() {
    IntPredicate isVillager = index -> findVillager(index) != null;
    double[] sums = new double[residents.size() + 1];
    int bestIndex = residents.size();
    sums[bestIndex] = history.sumOwnProximities(isVillager);
    for (int index = 0; index < residents.size(); index++) {
      sums[index] = residents.get(index).peer().sumProximities(isVillager);
      bestIndex = sums[index] > sums[bestIndex] ? index : bestIndex;
    }
    double bestSum = sums[bestIndex];
    Arrays.sort(sums);
    return bestIndex < residents.size() && bestSum >= MIN_RELAY_RATIO * sums[sums.length - 2]
        ? residents.get(bestIndex)
        : null;
  }

  private @Nullable Member findVillager(int index) {
    Member member = membership.findMember(index);
    return member != null && member.isActiveDevice() && membership.isOfOwnVillage(member)
        ? member
        : null;
  }
}
