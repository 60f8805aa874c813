package org.vikela.core.message.inbox;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntConsumer;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.NameStamps;
import org.vikela.core.identity.OtherOwners;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.note.Correspondents;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteWriter;

/**
 * Reports each sender in the inbox whose handsets' standing or whose names have changed, also while
 * the device was stopped. It stores what it last reported, and no status depends on that.
 */
final class StandingWatcher {
  private static final byte[] ALL_ENROLLED = {};

  // The stored codes of a handset that is not enrolled.
  private static final int REPLACED = 0;
  private static final int SUSPECT = 1;
  private static final int RETIRED = 2;

  private final Transaction transaction;
  private final Membership membership;
  private final NoteResolver resolver;
  private final IntConsumer listener;
  private final Set<Integer> senders = new HashSet<>();

  StandingWatcher(
      Transaction transaction, Membership membership, NoteResolver resolver, IntConsumer listener) {
    this.transaction = transaction;
    this.membership = membership;
    this.resolver = resolver;
    this.listener = listener;
    for (byte[] key : transaction.getLostRows().listKeys(MessageTables.SEEN_STANDING)) {
      transaction.put(MessageTables.SEEN_STANDING, key, new byte[1]);
    }
    membership.addStandingListener(
        index -> {
          if (senders.contains(index)) {
            checkSender(index);
          }
        });
  }

  void watchSender(int sender) {
    if (senders.add(sender)) {
      checkSender(sender);
    }
  }

  private void checkSender(int sender) {
    byte[] key = MessageTables.encodeKey(sender);
    byte[] standings = encodeStandings(sender);
    byte[] seen = transaction.get(MessageTables.SEEN_STANDING, key);
    if (!Arrays.equals(standings, seen == null ? ALL_ENROLLED : seen)) {
      transaction.put(MessageTables.SEEN_STANDING, key, standings);
      listener.accept(sender);
    }
  }

  /** Names each suspect or withdrawn handset. {@link ChangeFeed} covers the unverified ones. */
  private byte[] encodeStandings(int sender) {
    ByteWriter standings = new ByteWriter();
    int lastGeneration = Correspondents.describeMember(membership, sender).generation();
    for (int generation = 0; generation <= lastGeneration; generation++) {
      long incarnation = Member.getFirstIncarnationOf(generation);
      Standing standing = membership.getStanding(sender, incarnation);
      boolean suspect = resolver.isSuspect(new StreamId(sender, incarnation, 0, 0), Facts.NONE);
      if (suspect || standing == Standing.REPLACED || standing == Standing.RETIRED) {
        standings
            .writeVarint(generation)
            .writeVarint(suspect ? SUSPECT : standing == Standing.RETIRED ? RETIRED : REPLACED);
      }
    }
    OtherOwners others = new OtherOwners(membership.getRoster());
    for (Member owner : others.listOwners(sender)) {
      for (int generation = 0; generation <= owner.generation(); generation++) {
        if (others.getStanding(owner, Member.getFirstIncarnationOf(generation))
            == Standing.REVOKED) {
          standings.writeVarint(OtherOwners.computeCode(owner)).writeVarint(generation);
        }
      }
    }
    long nameDigest = new NameStamps(membership.getRoster()).computeDigest(sender);
    return (nameDigest == 0 ? standings : standings.writeLong(nameDigest)).toByteArray();
  }
}
