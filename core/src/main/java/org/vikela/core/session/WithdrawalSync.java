package org.vikela.core.session;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Exchanges withdrawals with a peer of release 0.5.0. Of entries with equal versions, that release
 * stores only the first, and those that revoke or replace a handset.
 */
final class WithdrawalSync {
  /** Asks the peer for all its withdrawals. */
  private static final int REQUEST = 4;

  private record Withdrawal(int index, int generation, long keyId) {}

  private final Deque<RosterEntry> unsent = new ArrayDeque<>();
  private final Session session;
  private final boolean differs;

  /** {@code roster} must have the version of the peer's hello, or a higher one. */
  WithdrawalSync(Roster roster, Session session) {
    this.session = session;
    Hello hello = session.getPeerHello();
    List<RosterEntry> entries = roster.listProgramWithdrawals();
    entries.removeIf(entry -> entry.getMember().version() > hello.rosterVersion());
    differs = computeDigest(entries) != hello.withdrawalDigest();
    if (differs) {
      session.send(Channel.ROSTER, new ByteWriter().writeVarint(REQUEST));
      entries.sort(Comparator.comparingInt(entry -> -entry.getMember().version()));
      unsent.addAll(entries);
    }
  }

  /** Returns whether the peer's hello proves that this end has all its withdrawals. */
  boolean hasPeerWithdrawals() {
    return !differs;
  }

  /** Returns the size of the sent entries. */
  int sendQueued(int maxBytes) {
    int sentBytes = 0;
    while (!unsent.isEmpty() && sentBytes < maxBytes) {
      RosterEntry entry = unsent.remove();
      session.send(Channel.ROSTER, RosterSync.encodeDetachedEntry(entry));
      sentBytes += entry.getEncoded().length;
    }
    return sentBytes;
  }

  /** The sum of the first 8 bytes of each signing key, with the bits reversed for a replacement. */
  private static long computeDigest(List<RosterEntry> entries) {
    Set<Withdrawal> withdrawals = new HashSet<>();
    for (RosterEntry entry : entries) {
      Member member = entry.getMember();
      long keyId = new ByteReader(entry.getKeys().signingKey()).readLong();
      withdrawals.add(
          new Withdrawal(
              member.index(), member.generation(), member.revoked() ? keyId : Long.reverse(keyId)));
    }
    return withdrawals.stream().mapToLong(Withdrawal::keyId).sum();
  }
}
