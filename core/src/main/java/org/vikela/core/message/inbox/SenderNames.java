package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.NameStamps;
import org.vikela.core.identity.OtherOwners;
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
    if (envelope != null && envelope.senderStamp() != 0) {
      return facts.withVersion(
          Fact.SENDER_ENTRY, Facts.NO_SUBJECT, VERSION_LIMIT + envelope.senderStamp());
    }
    Member handset = membership.findHandset(stream.sender(), stream.senderIncarnation());
    return handset == null
        ? facts
        : facts.withVersion(Fact.SENDER_ENTRY, Facts.NO_SUBJECT, VERSION_LIMIT - handset.version());
  }

  /**
   * Returns the present roster entry of {@code sender}, with the name and village of {@code stamp}
   * unless that is 0. See {@link NameStamps}.
   */
  public static Member describeSender(Membership membership, int sender, long stamp) {
    Member present = Correspondents.describeMember(membership, sender);
    return stamp == 0
        ? present
        : rename(present, new NameStamps(membership.getRoster()).findMember(sender, stamp));
  }

  /** Returns whether the note itself stated its sender's entry, as none of release 0.5.0 does. */
  public static boolean isEntryStated(Facts facts) {
    return facts.getVersion(Fact.SENDER_ENTRY) > VERSION_LIMIT;
  }

  static Member describeSender(Membership membership, InboxRecord record) {
    Member owner = findOtherOwner(membership, record.stream(), record.facts());
    if (owner != null) {
      return owner;
    }
    long stamp = Math.abs(record.facts().getVersion(Fact.SENDER_ENTRY) - VERSION_LIMIT);
    return describeSender(membership, record.stream().sender(), stamp);
  }

  /** Returns null unless {@code facts} name one of the {@link OtherOwners} as the sender. */
  static @Nullable Member findOtherOwner(Membership membership, StreamId stream, Facts facts) {
    return new OtherOwners(membership.getRoster())
        .findOwner(stream.sender(), facts.getVersion(Fact.SENDER_OWNER));
  }

  /** Returns every result of {@link #describeSender} for the records of {@code sender}. */
  static List<Member> listDescriptions(Membership membership, int sender) {
    Member present = Correspondents.describeMember(membership, sender);
    List<Member> descriptions = new ArrayList<>(List.of(present));
    for (Member earlier : new NameStamps(membership.getRoster()).listResults(sender)) {
      descriptions.add(rename(present, earlier));
    }
    descriptions.addAll(new OtherOwners(membership.getRoster()).listOwners(sender));
    return descriptions.stream().distinct().collect(Collectors.toList());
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
