package org.vikela.core.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.RecoveryWindow;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;

/**
 * Decides when a device dials a retired or replaced handset of a facility. A member opens a
 * <i>recovery session</i>, in which she only copies its notes, and any device tells it who may
 * still do so (journal/bugs/withdrawn-member-keeps-only-copy.md). A start or a new roster entry
 * forgets which sessions are complete, which costs one short session.
 */
public final class Recoveries {
  private static final long MAX_MEMBER_BACKOFF_MICROS = Micros.HOUR;
  private static final long MAX_OTHER_BACKOFF_MICROS = Micros.DAY;

  /** The concurrent edits of a facility that a hello has at most. */
  private static final int MAX_ENTRIES_PER_FACILITY = 4;

  private record Handset(int index, long generation) {}

  /** It applies only while this device's roster has {@code entryCount} entries. */
  private record Backoff(int entryCount, long endMicros, long durationMicros) {}

  private final DeviceClock clock;
  private final Membership membership;
  private final Map<Handset, Backoff> backoffs = new HashMap<>();

  Recoveries(DeviceClock clock, Membership membership) {
    this.clock = clock;
    this.membership = membership;
  }

  /** Returns the facilities whose notes that handset may have, if it is retired or replaced. */
  static List<Integer> listFacilities(Membership membership, int index, long generation) {
    if (membership.isWithdrawn() || !isRetiredOrReplaced(membership, index, generation)) {
      return List.of();
    }
    Roster roster = membership.getRoster();
    return roster.listFacilities().stream()
        .map(Member::index)
        .filter(facility -> roster.wasMemberSince(index, facility, 0))
        .collect(Collectors.toList());
  }

  static boolean isMemberOfAny(Membership membership, List<Integer> facilities) {
    return facilities.stream()
        .anyMatch(facility -> membership.isRecipient(membership.getSelf().index(), facility));
  }

  /** Returns whether this device answers a request for a recovery session. */
  static boolean isSource(Kernel kernel, Membership membership) {
    Member self = membership.getSelf();
    return membership.isWithdrawn()
        && isRetiredOrReplaced(membership, self.index(), self.generation())
        && RecoveryWindow.isOpen(kernel);
  }

  /**
   * Returns the entries that prove which handsets are members of {@code facilities} now. A member
   * keeps her index when her stolen handset is replaced, so her withdrawals are among them.
   */
  static List<RosterEntry> listMembershipProof(Membership membership, List<Integer> facilities) {
    Roster roster = membership.getRoster();
    List<RosterEntry> entries = new ArrayList<>();
    for (int facility : facilities) {
      roster.listEntries(facility).stream().limit(MAX_ENTRIES_PER_FACILITY).forEach(entries::add);
      membership
          .listRecipients(facility)
          .forEach(index -> entries.addAll(roster.listWithdrawalProofs(index)));
    }
    Map<Long, RosterEntry> entriesById = new LinkedHashMap<>();
    roster.addProofs(entries).forEach(entry -> entriesById.putIfAbsent(entry.getId(), entry));
    return new ArrayList<>(entriesById.values());
  }

  private static boolean isRetiredOrReplaced(Membership membership, int index, long generation) {
    if (generation > Member.MAX_VERSION) {
      return false;
    }
    Standing standing =
        membership.getStanding(index, Member.getFirstIncarnationOf((int) generation));
    return standing == Standing.RETIRED || standing == Standing.REPLACED;
  }

  /**
   * Returns whether to dial the withdrawn handset whose advert was just heard. Each dial doubles
   * the time to the next, as only a recovery session has a confirmed end.
   */
  boolean takeDial(int index, long generation) {
    Handset handset = new Handset(index, generation);
    long nowMicros = clock.getMonotonicMicros();
    int entryCount = getEntryCount();
    Backoff backoff = backoffs.get(handset);
    if (backoff == null || backoff.entryCount != entryCount) {
      backoff = new Backoff(entryCount, Long.MIN_VALUE, Micros.SECOND);
    }
    if (nowMicros < backoff.endMicros || !isRetiredOrReplaced(membership, index, generation)) {
      return false;
    }
    List<Integer> facilities = listFacilities(membership, index, generation);
    long durationMicros =
        Math.min(
            isMemberOfAny(membership, facilities)
                ? MAX_MEMBER_BACKOFF_MICROS
                : MAX_OTHER_BACKOFF_MICROS,
            2 * backoff.durationMicros);
    backoffs.put(handset, new Backoff(entryCount, nowMicros + durationMicros, durationMicros));
    return !facilities.isEmpty();
  }

  public int getEntryCount() {
    return membership.getRoster().getLog().getEntryCount();
  }

  /** Records that a session with {@code handset} has copied something, but has not finished. */
  public void recordProgress(Member handset) {
    backoffs.remove(new Handset(handset.index(), handset.generation()));
  }

  /**
   * Records that this member has all that {@code handset} can give.
   *
   * @param entryCount the result of {@link #getEntryCount} when the session opened
   */
  public void recordCompletion(Member handset, int entryCount) {
    backoffs.put(
        new Handset(handset.index(), handset.generation()),
        new Backoff(entryCount, Long.MAX_VALUE, 0));
  }
}
