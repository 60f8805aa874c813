package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.wire.ByteWriter;

/**
 * Encodes the statements about a note as {@link Facts}, and resolves them. The members of a
 * facility and the note's sender merge the same facts and apply the same pure function, so they
 * agree in any order of arrival (journal/referral-status.md).
 */
public final class StatusFacts {
  /** The facts that a note's sender gets. A later release may use the unassigned codes. */
  private static final int FIRST_SENT_CODE = 25;

  private static final int LAST_SENT_CODE = 31;

  /** Bounds the size of a sealed status, however many members have made statements at once. */
  public static final int MAX_SENT_INSTRUCTION_COUNT = 8;

  /** An origin is a time, a flag for instructions, and the author in the remaining bits. */
  private static final int TIME_SHIFT = 24;

  private static final int INSTRUCTIONS_FLAG = 1 << 23;
  private static final int ADDRESS_BITS = 24;

  /** A version is this minus a time, so that a merge keeps the earliest. */
  private static final long TIME_LIMIT_SECONDS = 1L << 34;

  private static final long DELAY_LIMIT_SECONDS = 1L << 27;

  /** An age omits its time on each link, and is rounded down at each hop. */
  private static final long AGE_LOSS_SECONDS = 120;

  /** The days of 2000-01-01 and 2199-12-31. */
  static final long FIRST_FOLLOW_UP_DAY = 10_957;

  static final long LAST_FOLLOW_UP_DAY = 84_005;

  private static final Comparator<NoteStatus.Statement> STATEMENT_ORDER =
      Comparator.comparing(NoteStatus.Statement::state)
          .thenComparingLong(NoteStatus.Statement::wallMillis)
          .thenComparingLong(NoteStatus.Statement::id);

  private StatusFacts() {}

  public static NoteStatus resolveStatus(Facts facts) {
    List<NoteStatus.Statement> statements = new ArrayList<>();
    for (long id : facts.listSubjects(Fact.STATUS)) {
      ReferralState state = ReferralState.findByCode(facts.getVersion(Fact.STATUS, id));
      if (state == null) {
        continue;
      }
      long origin = facts.getVersion(Fact.STATUS_ORIGIN, id);
      long followUpDay = Math.min(LAST_FOLLOW_UP_DAY, facts.getVersion(Fact.FOLLOW_UP, id));
      long correctionId = state.isOutcome() ? facts.getVersion(Fact.STATUS_REPLACED, id) : 0;
      String instructions = correctionId == 0 ? facts.getDetail(Fact.STATUS, id) : "";
      long addresses = facts.getVersion(Fact.STATUS_ADDRESSES, id);
      statements.add(
          new NoteStatus.Statement(
              id,
              state,
              (int) (origin & (INSTRUCTIONS_FLAG - 1)),
              TimeUnit.SECONDS.toMillis(Math.max(0, TIME_LIMIT_SECONDS - (origin >>> TIME_SHIFT))),
              instructions,
              correctionId == 0 && instructions.isEmpty() && (origin & INSTRUCTIONS_FLAG) != 0,
              followUpDay <= 0 ? null : followUpDay,
              correctionId == 0 ? null : correctionId,
              state.isOutcome() && facts.getVersion(Fact.STATUS_DELIVERED, id) > 0,
              facts.getVersion(Fact.FOLLOWED_UP, id) % 2 == 1,
              decodeAddress(addresses >>> ADDRESS_BITS),
              decodeAddress(addresses)));
    }
    statements.sort(STATEMENT_ORDER);
    return statements.isEmpty() ? NoteStatus.NONE : new NoteStatus(statements);
  }

  /** Returns the facts of the statement {@code request}, without what it replaces. */
  static Facts encodeStatement(long id, StatusRequest request, int authorIndex, long wallMillis) {
    long seconds =
        Math.max(0, Math.min(TIME_LIMIT_SECONDS - 1, TimeUnit.MILLISECONDS.toSeconds(wallMillis)));
    return Facts.NONE
        .withValue(Fact.STATUS, id, request.state().getCode(), request.instructions())
        .withVersion(
            Fact.STATUS_ORIGIN,
            id,
            (TIME_LIMIT_SECONDS - seconds) << TIME_SHIFT
                | (request.instructions().isEmpty() ? 0 : INSTRUCTIONS_FLAG)
                | authorIndex)
        .withVersion(Fact.FOLLOW_UP, id, Objects.requireNonNullElse(request.followUpDay(), 0L));
  }

  /** States that the statement {@code id} names the address with {@code sentToIndex}. */
  static Facts addSentTo(Facts facts, long id, int sentToIndex) {
    return facts.withVersion(Fact.STATUS_ADDRESSES, id, sentToIndex + 1L);
  }

  /**
   * Returns the statements in {@code facts}, which the address with {@code statedAtIndex} made
   * about an onward note, as facts of the referral. They get ids of their own, equal on every
   * member, so they neither merge with the referral's statements nor correct them.
   */
  static Facts encodeRelayed(Facts facts, int statedAtIndex) {
    Facts relayed = Facts.NONE;
    for (NoteStatus.Statement statement : resolveStatus(facts).statements()) {
      long id = deriveId(statement.id(), statedAtIndex);
      for (Fact fact : List.of(Fact.STATUS, Fact.STATUS_ORIGIN, Fact.FOLLOW_UP)) {
        relayed =
            relayed.withValue(
                fact,
                id,
                facts.getVersion(fact, statement.id()),
                facts.getDetail(fact, statement.id()));
      }
      if (statement.replacedById() != null) {
        relayed =
            relayed.withVersion(
                Fact.STATUS_REPLACED, id, deriveId(statement.replacedById(), statedAtIndex));
      }
      long statedAt = Objects.requireNonNullElse(statement.statedAtIndex(), statedAtIndex) + 1L;
      long sentTo = Objects.requireNonNullElse(statement.sentToIndex(), -1) + 1L;
      relayed = relayed.withVersion(Fact.STATUS_ADDRESSES, id, statedAt << ADDRESS_BITS | sentTo);
    }
    return relayed;
  }

  /** Returns a statement id that is a function of {@code id} and {@code addressIndex}. */
  public static long deriveId(long id, int addressIndex) {
    return NoteEvent.computeBodyDigest(
                new ByteWriter().writeLong(id).writeVarint(addressIndex).toByteArray())
            >>> 2
        | 1L << 61;
  }

  private static @Nullable Integer decodeAddress(long bits) {
    int address = (int) (bits & ((1 << ADDRESS_BITS) - 1));
    return address == 0 ? null : address - 1;
  }

  /** Returns those of {@code facts} that may travel from a destination to a sender. */
  public static Facts selectSentFacts(Facts facts) {
    Facts sent = facts.selectCodes(FIRST_SENT_CODE, LAST_SENT_CODE).withoutDetails();
    List<NoteStatus.Statement> valid =
        resolveStatus(facts).listValid().stream()
            .filter(statement -> !statement.instructions().isEmpty())
            .collect(Collectors.toList());
    for (NoteStatus.Statement statement :
        valid.subList(Math.max(0, valid.size() - MAX_SENT_INSTRUCTION_COUNT), valid.size())) {
      sent =
          sent.withValue(
              Fact.STATUS, statement.id(), statement.state().getCode(), statement.instructions());
    }
    return sent;
  }

  /** Returns {@code facts} without the receipts and repeats of statements. */
  static Facts omitTransferFacts(Facts facts) {
    return facts
        .omitSubjects(Fact.STATUS_DELIVERED)
        .omitSubjects(Fact.STATUS_REPEATED)
        .omitSubjects(Fact.AWAITS_ATTACHMENTS);
  }

  /** States that a device showed the note at the age {@code delay}. */
  static Facts addArrival(Facts facts, Age delay) {
    Facts bounded = addDelay(facts, Fact.SHOWN_AFTER, delay.minimumMicros() / Micros.SECOND);
    return addLatestArrival(bounded, delay, AGE_LOSS_SECONDS);
  }

  /** States that a device had shown the note when its sender counted {@code age}. */
  public static Facts addReceipt(Facts facts, Age age) {
    return addLatestArrival(facts, age, 0);
  }

  /** Returns a lower bound on the age at which the note was first shown. */
  public static long getEarliestArrivalMicros(Facts facts) {
    long version = facts.getVersion(Fact.SHOWN_AFTER);
    return version == 0 ? 0 : Math.min(decodeDelay(version), getLatestArrivalMicros(facts));
  }

  /** Returns an upper bound on the age at which the note was first shown. */
  public static long getLatestArrivalMicros(Facts facts) {
    return decodeDelay(facts.getVersion(Fact.SHOWN_BY));
  }

  private static Facts addLatestArrival(Facts facts, Age age, long marginSeconds) {
    return age.unmeasured()
        ? facts
        : addDelay(
            facts, Fact.SHOWN_BY, Micros.roundUpToSeconds(age.estimateMicros()) + marginSeconds);
  }

  private static Facts addDelay(Facts facts, Fact fact, long seconds) {
    return facts.withVersion(fact, Facts.NO_SUBJECT, Math.max(0, DELAY_LIMIT_SECONDS - seconds));
  }

  private static long decodeDelay(long version) {
    return Math.max(0, DELAY_LIMIT_SECONDS - version) * Micros.SECOND;
  }
}
