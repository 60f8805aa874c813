package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.note.Correspondents;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.StreamId;

/** Names a stored note's sender as the roster did then, so that no later edit rewrites history. */
public final class SenderNames {
  private static final int VERSION_LIMIT = Member.MAX_VERSION + 1;

  private SenderNames() {}

  /**
   * Adds the roster entry that {@code envelope} states. For a note of an earlier release, adds the
   * present entry of the handset that wrote {@code stream}, unless {@code facts} have an earlier
   * one.
   */
  public static Facts addEntry(
      Facts facts, Membership membership, StreamId stream, @Nullable NoteEnvelope envelope) {
    if (envelope != null && envelope.senderVersion() != 0) {
      return facts.withVersion(
          Fact.SENDER_ENTRY, Facts.NO_SUBJECT, VERSION_LIMIT + envelope.senderVersion());
    }
    Member handset = membership.findHandset(stream.sender(), stream.senderIncarnation());
    return handset == null
        ? facts
        : facts.withVersion(Fact.SENDER_ENTRY, Facts.NO_SUBJECT, VERSION_LIMIT - handset.version());
  }

  /**
   * Returns the present roster entry of {@code sender}, with its name at {@code version} unless
   * that is 0.
   */
  public static Member describeSender(Membership membership, int sender, long version) {
    Member present = Correspondents.describeMember(membership, sender);
    return version == 0 || version >= present.version()
        ? present
        : rename(present, membership.findMemberAt(sender, (int) version));
  }

  static Member describeSender(Membership membership, InboxRecord record) {
    long version = Math.abs(record.facts().getVersion(Fact.SENDER_ENTRY) - VERSION_LIMIT);
    return describeSender(membership, record.stream().sender(), version);
  }

  /** Returns every result of {@link #describeSender} for the records of {@code sender}. */
  static List<Member> listDescriptions(Membership membership, int sender) {
    Member present = Correspondents.describeMember(membership, sender);
    List<Member> descriptions = new ArrayList<>(List.of(present));
    for (Member later = present; ; ) {
      Member earlier = membership.findMemberAt(sender, later.version() - 1);
      if (earlier == null || earlier.version() >= later.version()) {
        return descriptions;
      }
      descriptions.add(rename(present, earlier));
      later = earlier;
    }
  }

  private static Member rename(Member present, @Nullable Member earlier) {
    return earlier == null
        ? present
        : new Member(
            present.version(),
            present.index(),
            earlier.villageIndex(),
            present.generation(),
            present.revoked(),
            earlier.enrolment());
  }
}
