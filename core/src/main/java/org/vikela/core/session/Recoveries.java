package org.vikela.core.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;

/**
 * Decides when a member dials a retired or replaced handset of her facility for a <i>recovery
 * session</i>, in which she only copies its notes
 * (journal/bugs/withdrawn-member-keeps-only-copy.md). A start forgets which are complete, which
 * costs one short session.
 */
public final class Recoveries {
  private static final long MAX_BACKOFF_MICROS = Micros.HOUR;

  /** The concurrent edits of a facility that a hello has at most. */
  private static final int MAX_ENTRIES_PER_FACILITY = 4;

  private record Handset(int index, long generation, List<Integer> facilities) {}

  private record Backoff(long endMicros, long durationMicros) {}

  private final DeviceClock clock;
  private final Membership membership;
  private final Map<Handset, Backoff> backoffs = new HashMap<>();

  Recoveries(DeviceClock clock, Membership membership) {
    this.clock = clock;
    this.membership = membership;
  }

  /** Returns this device's facilities whose notes that handset may have, unless it is revoked. */
  static List<Integer> listFacilities(Membership membership, int index, long generation) {
    List<Member> facilities = membership.listFacilities(membership.getSelf().index());
    if (facilities.isEmpty()
        || membership.isWithdrawn()
        || generation > Member.MAX_VERSION
        || !isRetiredOrReplaced(membership, index, (int) generation)) {
      return List.of();
    }
    return facilities.stream()
        .map(Member::index)
        .filter(facility -> membership.getRoster().wasMemberSince(index, facility, 0))
        .collect(Collectors.toList());
  }

  /** Returns whether this device answers a request for a recovery session. */
  static boolean isSource(Membership membership) {
    Member self = membership.getSelf();
    return membership.isWithdrawn()
        && isRetiredOrReplaced(membership, self.index(), self.generation());
  }

  /** Returns the entries that prove who is a member of {@code facilities} now. */
  static List<RosterEntry> listMembershipProof(Roster roster, List<Integer> facilities) {
    List<RosterEntry> entries = new ArrayList<>();
    for (int facility : facilities) {
      roster.listEntries(facility).stream().limit(MAX_ENTRIES_PER_FACILITY).forEach(entries::add);
    }
    return roster.addProofs(entries);
  }

  private static boolean isRetiredOrReplaced(Membership membership, int index, int generation) {
    Standing standing = membership.getStanding(index, Member.getFirstIncarnationOf(generation));
    return standing == Standing.RETIRED || standing == Standing.REPLACED;
  }

  /**
   * Returns whether to dial the withdrawn handset whose advert was just heard. Each dial doubles
   * the time to the next, as a handset of an earlier release never opens the session.
   */
  boolean takeDial(int index, long generation) {
    Handset handset = describeHandset(index, generation);
    Backoff backoff = backoffs.getOrDefault(handset, new Backoff(Long.MIN_VALUE, Micros.SECOND));
    if (handset.facilities.isEmpty() || clock.getMonotonicMicros() < backoff.endMicros) {
      return false;
    }
    long durationMicros = Math.min(MAX_BACKOFF_MICROS, 2 * backoff.durationMicros);
    backoffs.put(handset, new Backoff(clock.getMonotonicMicros() + durationMicros, durationMicros));
    return true;
  }

  /** Records that a session with {@code handset} has copied something, but has not finished. */
  public void recordProgress(Member handset) {
    backoffs.remove(describeHandset(handset.index(), handset.generation()));
  }

  /** Records that this member has all that {@code handset} can give. */
  public void recordCompletion(Member handset) {
    backoffs.put(
        describeHandset(handset.index(), handset.generation()), new Backoff(Long.MAX_VALUE, 0));
  }

  private Handset describeHandset(int index, long generation) {
    return new Handset(index, generation, listFacilities(membership, index, generation));
  }
}
