package org.vikela.core.message.inbox;

/**
 * The kinds of {@link Facts}. A code is stored and sent, so it keeps its meaning for good. A
 * <i>mark</i> counts its changes in its version, and is set while that is odd. Any other fact has
 * version 1 unless it states otherwise.
 */
public enum Fact {
  /** A mark. */
  READ(1),
  /** A mark, which a reply sets and its recall clears. See {@link #ANSWERED_BY}. */
  ANSWERED(2),
  /** A mark. */
  FORWARDED(3),
  /** A mark, whose detail is the reason for which a records system refused the note. */
  SET_ASIDE(4),
  /** A member deleted the note for all. Retention states no fact. */
  DELETED(5),
  /** A member got the note from a peer, or a person accepted the copy from a restored store. */
  RECEIVED(6),
  /** A member read, answered or forwarded the note while it was not quarantined. */
  HANDLED(7),
  /**
   * The decisions about a revoked handset's note: an odd version accepts, and an even one rejects.
   * A subject names a retraction of this note, to which the decision then applies.
   */
  DECIDED(8),
  /** The version counts the retries of a note that was set aside. */
  RETRIED(9),
  /** The subject is a member that marked the note while it had a registered forwarder. */
  FORWARDED_BY(10),
  /** The subject is a reply to the note's sender. Version 2 states that it was recalled. */
  ANSWERED_BY(11),
  /** The subject is a retraction by the note's sender, and the version its sender's incarnation. */
  RETRACTED_BY(12),
  /** A post of the note to a records system got no answer, and will not be repeated. */
  POSSIBLY_FORWARDED(13),
  /**
   * The roster entry that names the sender. {@link SenderNames} encodes its version so that the
   * sender's own statement wins, and otherwise the earliest entry that a member has seen.
   */
  SENDER_ENTRY(14),
  /**
   * If two ids have the sender's index: the version is the {@code OtherOwners} code of the signer.
   */
  SENDER_OWNER(90),

  /** The subject is a correction by the note's sender, which may be held back or lost. */
  CORRECTED_BY(20),

  /**
   * The subject is a note that this ODK edit replaces, and the version that note's sequence. Only a
   * release without {@link FormIds} states it.
   */
  CORRECTS(21),

  /** The subject is a member, who holds the note back while the version is odd. */
  HELD_BY(22),

  /** The version is the age in seconds at which a held-back note has expired and need not wait. */
  HELD_UNTIL(23),

  /** A mark, whose detail is the error for which a forwarder is repeating the note's post. */
  FAILING(24),
  /**
   * The subject is a statement about the note, the version its {@code ReferralState}, and the
   * detail its instructions. {@link StatusFacts} encodes this fact and the following ones.
   */
  STATUS(25),
  /** When and where the statement in the subject was first made, and whether with instructions. */
  STATUS_ORIGIN(26),
  /** The version is the epoch day of the follow-up that the statement in the subject asks for. */
  FOLLOW_UP(27),
  /** The subject is a statement, and the version the id of a correction that names it. */
  STATUS_REPLACED(28),
  /** The least lower bound on an urgent note's age when a device showed it. */
  SHOWN_AFTER(29),
  /** The least upper bound on that age. */
  SHOWN_BY(30),
  /** The address that made the statement in the subject, and the one that it names. */
  STATUS_ADDRESSES(31),
  /** The subject is a statement that the note's sender has confirmed. */
  STATUS_DELIVERED(32),
  /** Only at the sender: a device that reports statuses has receipted the urgent note. */
  STATUS_EXPECTED(33),
  /** Only at the sender: a mark, for the follow-up of the statement in the subject. */
  FOLLOWED_UP(34),
  /**
   * The subject is a note that passes this one on. The version is its destination's index plus 1.
   */
  ONWARD_NOTE(35),
  /**
   * The subject is such a note. The version is twice the code of its last warning, plus 1 once that
   * is delivered.
   */
  ONWARD_WARNED(36),
  /** The subject is such a note, which its sender has cancelled or retracted. */
  ONWARD_RECALLED(37),
  /**
   * The subject is such a note's id plus the position of an attachment that was sent after or with
   * it.
   */
  ONWARD_ATTACHMENT(38),
  /**
   * The subject is the referral that this note passes on. The version is its address's index plus
   * 1.
   */
  ONWARD_FROM(39),
  /**
   * The version is a warning about the onward note in the subject. That note and the warning have
   * it.
   */
  ORIGIN_WARNING(40),
  /** The version counts how often the statement in the subject was sent again with no receipt. */
  STATUS_REPEATED(41),
  /**
   * The subject is a member, who has read the note and lacks an attachment while the version is
   * odd.
   */
  AWAITS_ATTACHMENTS(48),
  /** The subject is a note that passes this one on, and the version its {@code Onward.Round}. */
  ONWARD_ROUND(56),
  /**
   * The subject is the key of this onward note's version. The version is its round's code plus 1.
   */
  ORIGIN_VERSION(57),
  /** The subject is the key of an earlier version of this onward note's referral. */
  ORIGIN_FOLLOWS(58),
  /** The subject is an onward note, of any sender, that this one replaces. */
  ORIGIN_REPLACES(59),
  /** The subject is an onward note, of any sender, that replaces this one. */
  ORIGIN_REPLACED_BY(60),
  /** The subject is an onward note, of any sender, with this one's version and round. */
  ORIGIN_REPEATS(61);

  private final int code;

  Fact(int code) {
    this.code = code;
  }

  int getCode() {
    return code;
  }
}
