package org.vikela.core.message.inbox;

import java.util.List;
import java.util.stream.Stream;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Translates between {@link Facts} and the marks and verdicts of release 0.5.0, so that members of
 * both releases copy from each other. The rows of storage format 2 have the same fields.
 */
public final class Release050Fields {
  public static final int QUARANTINED_TAG = 12;

  /** In the tombstone of a retraction that applies. */
  static final int RETRACTED_ID_TAG = 18;

  private static final int MARKS_TAG = 16;
  private static final int BEFORE_REVOCATION_TAG = 19;
  private static final int QUARANTINED_BY_RESTORE_TAG = 20;

  // The fields of the marks. The tag of each of these versions is the code of its fact.
  private static final List<Fact> MARKS =
      List.of(Fact.READ, Fact.ANSWERED, Fact.FORWARDED, Fact.SET_ASIDE);
  private static final int REASON_TAG = 5;
  private static final int ACCEPT_COUNT_TAG = 6;
  private static final int DELETED_TAG = 7;
  private static final int FORWARDER_TAG = 8;
  private static final int LOCAL_DELETION_TAG = 9;
  private static final int RETRY_COUNT_TAG = 10;

  private Release050Fields() {}

  /** Returns whether a row is the tombstone of a deletion that other members must not learn. */
  public static boolean isDeletedLocally(FieldReader fields) {
    return getMarks(fields).getBoolean(LOCAL_DELETION_TAG);
  }

  public static Facts readMarks(FieldReader marks) {
    Facts facts = Facts.NONE.withMark(Fact.DELETED, marks.getBoolean(DELETED_TAG));
    for (Fact mark : MARKS) {
      String detail = mark == Fact.SET_ASIDE ? marks.getString(REASON_TAG, "") : "";
      facts = facts.withValue(mark, Facts.NO_SUBJECT, marks.getVarint(mark.getCode(), 0), detail);
    }
    for (long memberIndex : marks.listLongs(FORWARDER_TAG)) {
      facts = facts.withVersion(Fact.FORWARDED_BY, memberIndex, 1);
    }
    long retryCount = marks.getVarint(RETRY_COUNT_TAG, 0);
    return facts
        .withVersion(Fact.RETRIED, Facts.NO_SUBJECT, retryCount)
        .withMark(Fact.DECIDED, marks.getVarint(ACCEPT_COUNT_TAG, 0) > retryCount);
  }

  /** A verdict that a note preceded its revocation came from a clock, and states no fact. */
  static Facts readFacts(FieldReader fields, boolean isNote) {
    Facts facts = readMarks(getMarks(fields));
    boolean handled =
        Stream.of(Fact.READ, Fact.ANSWERED, Fact.FORWARDED)
            .anyMatch(mark -> facts.getVersion(mark) > 0);
    return facts
        .withMark(Fact.RECEIVED, isNote && !fields.getBoolean(QUARANTINED_BY_RESTORE_TAG))
        .withMark(Fact.HANDLED, isNote && handled && !fields.getBoolean(QUARANTINED_TAG));
  }

  /** Returns the fields of {@code record}, and those from which release 0.5.0 shows the same. */
  static FieldWriter writeFields(InboxRecord record, NoteResolver resolver) {
    Facts facts = record.facts();
    FieldWriter marks = new FieldWriter();
    MARKS.forEach(mark -> marks.writeNonZero(mark.getCode(), facts.getVersion(mark)));
    facts.listSubjects(Fact.FORWARDED_BY).forEach(index -> marks.writeLong(FORWARDER_TAG, index));
    if (facts.isSet(Fact.SET_ASIDE)) {
      marks.writeString(REASON_TAG, facts.getDetail(Fact.SET_ASIDE));
    }
    boolean quarantined = record.note() != null && resolver.isQuarantined(record);
    boolean cleared =
        record.note() != null
            && !quarantined
            && resolver.isSuspect(record.stream(), record.facts());
    long retryCount = facts.getVersion(Fact.RETRIED);
    marks
        .writeNonZero(ACCEPT_COUNT_TAG, retryCount + (cleared ? 1 : 0))
        .writeNonZero(RETRY_COUNT_TAG, retryCount)
        .writeBoolean(DELETED_TAG, facts.isSet(Fact.DELETED));
    return record
        .writeFields()
        .writeFields(MARKS_TAG, marks)
        .writeBoolean(QUARANTINED_TAG, quarantined && !record.erased())
        .writeBoolean(QUARANTINED_BY_RESTORE_TAG, quarantined && !facts.isSet(Fact.RECEIVED))
        .writeBoolean(BEFORE_REVOCATION_TAG, cleared)
        .writeOptionalLong(
            RETRACTED_ID_TAG, record.erased() && !quarantined ? record.findRetractedId() : null);
  }

  private static FieldReader getMarks(FieldReader fields) {
    return fields.hasField(MARKS_TAG) ? fields.getFields(MARKS_TAG) : new FieldReader(new byte[0]);
  }
}
