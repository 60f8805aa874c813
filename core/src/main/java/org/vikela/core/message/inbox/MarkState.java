package org.vikela.core.message.inbox;

import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The marks of an entry in a form whose merge is commutative, associative and idempotent. Each
 * version counts the changes of one mark, so an odd version means that the mark is set.
 *
 * @param acceptCount how often the entry was accepted from quarantine or after being set aside
 * @param retryCount how many of those acceptances lifted no quarantine; 0 from release 0.4.0
 * @param deleted whether a person deleted the entry; retention acts on each member separately
 * @param forwarderIndexes the members that marked the entry while they had a registered forwarder
 * @param deletedByFormerMember whether this device deleted the entry while it was no member, or its
 *     copy was damaged; this is never shared
 */
record MarkState(
    long readVersion,
    long answeredVersion,
    long forwardedVersion,
    long setAsideVersion,
    String setAsideReason,
    long acceptCount,
    long retryCount,
    boolean deleted,
    Set<Long> forwarderIndexes,
    boolean deletedByFormerMember) {
  static final MarkState NONE = new MarkState(0, 0, 0, 0, "", 0, 0, false, Set.of(), false);
  static final MarkState READ = new MarkState(1, 0, 0, 0, "", 0, 0, false, Set.of(), false);
  static final MarkState DELETED = new MarkState(0, 0, 0, 0, "", 0, 0, true, Set.of(), false);
  static final MarkState DELETED_BY_FORMER_MEMBER =
      new MarkState(0, 0, 0, 0, "", 0, 0, false, Set.of(), true);

  /** Even, and larger than the number of times that anyone changes a mark by hand. */
  private static final long REPLY_VERSION_INCREMENT = 1_000;

  private static final int READ_TAG = 1;
  private static final int ANSWERED_TAG = 2;
  private static final int FORWARDED_TAG = 3;
  private static final int SET_ASIDE_TAG = 4;
  private static final int REASON_TAG = 5;
  private static final int ACCEPT_COUNT_TAG = 6;
  private static final int DELETED_TAG = 7;
  private static final int FORWARDER_TAG = 8;
  private static final int FORMER_MEMBER_TAG = 9;
  private static final int RETRY_COUNT_TAG = 10;

  MarkState {
    // A reason may quote the note.
    setAsideReason =
        deleted || deletedByFormerMember || !isSet(setAsideVersion) ? "" : setAsideReason;
  }

  static MarkState ofForwarder(long memberIndex) {
    return new MarkState(0, 0, 0, 0, "", 0, 0, false, Set.of(memberIndex), false);
  }

  static MarkState decode(FieldReader fields) {
    return new MarkState(
        fields.getVarint(READ_TAG, 0),
        fields.getVarint(ANSWERED_TAG, 0),
        fields.getVarint(FORWARDED_TAG, 0),
        fields.getVarint(SET_ASIDE_TAG, 0),
        fields.getString(REASON_TAG, ""),
        fields.getVarint(ACCEPT_COUNT_TAG, 0),
        fields.getVarint(RETRY_COUNT_TAG, 0),
        fields.getBoolean(DELETED_TAG),
        new TreeSet<>(fields.listLongs(FORWARDER_TAG)),
        fields.getBoolean(FORMER_MEMBER_TAG));
  }

  FieldWriter encode() {
    FieldWriter fields =
        new FieldWriter()
            .writeNonZero(READ_TAG, readVersion)
            .writeNonZero(ANSWERED_TAG, answeredVersion)
            .writeNonZero(FORWARDED_TAG, forwardedVersion)
            .writeNonZero(SET_ASIDE_TAG, setAsideVersion)
            .writeNonZero(ACCEPT_COUNT_TAG, acceptCount)
            .writeNonZero(RETRY_COUNT_TAG, retryCount)
            .writeBoolean(DELETED_TAG, deleted)
            .writeBoolean(FORMER_MEMBER_TAG, deletedByFormerMember);
    forwarderIndexes.forEach(index -> fields.writeLong(FORWARDER_TAG, index));
    return setAsideReason.isEmpty() ? fields : fields.writeString(REASON_TAG, setAsideReason);
  }

  InboxMarks toMarks() {
    return new InboxMarks(
        isSet(readVersion),
        isSet(answeredVersion),
        isSet(forwardedVersion),
        isSetAside() ? setAsideReason : null);
  }

  /** A mark that names no member, as from release 0.4.0, stands for all of them. */
  boolean isForwardedBy(long memberIndex) {
    return isSet(forwardedVersion)
        && (forwarderIndexes.isEmpty() || forwarderIndexes.contains(memberIndex));
  }

  boolean isSetAside() {
    return !deleted && isSet(setAsideVersion);
  }

  long countQuarantineAcceptances() {
    return acceptCount - retryCount;
  }

  MarkState mergeWith(MarkState other) {
    Set<Long> mergedIndexes = new TreeSet<>(forwarderIndexes);
    mergedIndexes.addAll(other.forwarderIndexes);
    int reasonOrder =
        setAsideVersion != other.setAsideVersion
            ? Long.compare(setAsideVersion, other.setAsideVersion)
            : setAsideReason.compareTo(other.setAsideReason);
    return new MarkState(
        Math.max(readVersion, other.readVersion),
        Math.max(answeredVersion, other.answeredVersion),
        Math.max(forwardedVersion, other.forwardedVersion),
        Math.max(setAsideVersion, other.setAsideVersion),
        reasonOrder >= 0 ? setAsideReason : other.setAsideReason,
        Math.max(acceptCount, other.acceptCount),
        Math.max(retryCount, other.retryCount),
        deleted || other.deleted,
        mergedIndexes,
        deletedByFormerMember);
  }

  MarkState applyUpdate(InboxMarks.Update update) {
    String reason = Objects.requireNonNullElse(update.setAsideReason(), setAsideReason);
    return new MarkState(
        advanceVersion(readVersion, update.read()),
        advanceVersion(answeredVersion, update.answered()),
        advanceVersion(forwardedVersion, update.forwarded()),
        reason.equals(setAsideReason)
            ? setAsideVersion
            : advanceVersion(advanceVersion(setAsideVersion, false), !reason.isEmpty()),
        reason,
        acceptCount,
        retryCount,
        deleted,
        forwarderIndexes,
        deletedByFormerMember);
  }

  /** Sets {@code read} and {@code answered}, which outranks concurrent changes by hand. */
  MarkState withReply() {
    return new MarkState(
        advanceVersion(readVersion, true),
        advanceVersion(answeredVersion, true) + REPLY_VERSION_INCREMENT,
        forwardedVersion,
        setAsideVersion,
        setAsideReason,
        acceptCount,
        retryCount,
        deleted,
        forwarderIndexes,
        deletedByFormerMember);
  }

  /** Returns the marks of the entry that accepting this one appends. */
  MarkState withAcceptance(boolean quarantined) {
    return new MarkState(
        readVersion,
        answeredVersion,
        isSetAside() ? advanceVersion(forwardedVersion, false) : forwardedVersion,
        advanceVersion(setAsideVersion, false),
        "",
        acceptCount + 1,
        quarantined ? retryCount : retryCount + 1,
        deleted,
        forwarderIndexes,
        deletedByFormerMember);
  }

  private static long advanceVersion(long version, @Nullable Boolean value) {
    return value == null || value == isSet(version) ? version : version + 1;
  }

  private static boolean isSet(long version) {
    return (version & 1) == 1;
  }
}
