package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.note.Correspondents;
import org.vikela.core.message.note.StreamId;

/** Names a stored note's sender as the roster did then, so that no later edit rewrites history. */
public final class SenderNames {
  private static final int VERSION_LIMIT = Member.MAX_VERSION + 1;

  private SenderNames() {}

  /** Adds the present roster entry of the handset that wrote {@code stream}, if none is earlier. */
  public static Facts addEntry(Facts facts, Membership membership, StreamId stream) {
    Member handset = membership.findHandset(stream.sender(), stream.senderIncarnation());
    return handset == null
        ? facts
        : facts.withVersion(Fact.SENDER_ENTRY, Facts.NO_SUBJECT, VERSION_LIMIT - handset.version());
  }

  /** Returns the sender's present roster entry, with the name and village of {@code record}. */
  static Member describeSender(Membership membership, InboxRecord record) {
    Member present = Correspondents.describeMember(membership, record.stream().sender());
    long version = VERSION_LIMIT - record.facts().getVersion(Fact.SENDER_ENTRY);
    return version >= present.version()
        ? present
        : rename(present, membership.findMemberAt(present.index(), (int) version));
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
