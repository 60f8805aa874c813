package org.vikela.core.message;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Months;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralCounts;
import org.vikela.core.message.api.ReferralCounts.Counter;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.ReferralTally;
import org.vikela.core.message.inbox.Facts;
import org.vikela.core.message.inbox.StatusFacts;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.status.StatusReceiver;
import org.vikela.core.message.status.StatusSender;

/**
 * Counts this device's recent referrals from its outbox. A referral is an urgent note that answers
 * no other, and that is not cancelled, retracted or replaced by a correction.
 */
final class ReferralCounter {
  private static final long WINDOW_MICROS = 31 * ReferralTally.MONTH_COUNT * Micros.DAY;

  /** A status that was made in time for the last bound has arrived or expired by this age. */
  private static final long SETTLED_MICROS = Micros.DAY + StatusSender.TTL_MICROS;

  private static final long DATE_TOLERANCE_MILLIS = Micros.DAY / Micros.MILLISECOND;

  /** Bounds the notes that one call examines for the first time. */
  private static final int MAX_NEW_NOTE_COUNT = 4_096;

  /**
   * @param tally null while older notes remain to be examined
   * @param unseenCount the overdue referrals that have arrived, and have no status
   */
  record Result(@Nullable ReferralTally tally, int unseenCount) {}

  private final Kernel kernel;
  private final OutboxLog log;
  private final StatusReceiver statuses;
  private final SentCorrections corrections;

  /** The outbox indexes of the urgent notes that answer no other, oldest first. */
  private final Deque<Long> indexes = new ArrayDeque<>();

  private long examinedIndex = -1;
  private Result result = new Result(null, 0);
  private long reuseEndMicros = Long.MIN_VALUE;

  ReferralCounter(
      Kernel kernel, OutboxLog log, StatusReceiver statuses, SentCorrections corrections) {
    this.kernel = kernel;
    this.log = log;
    this.statuses = statuses;
    this.corrections = corrections;
  }

  Result countReferrals() {
    long nowMicros = kernel.getClock().getMonotonicMicros();
    if (nowMicros >= reuseEndMicros && examineNewNotes()) {
      while (!indexes.isEmpty() && !isInWindow(indexes.element())) {
        indexes.remove();
      }
      result = computeResult();
      reuseEndMicros = nowMicros + Objects.requireNonNull(result.tally).computeReuseMicros();
    }
    return result;
  }

  /** Returns whether every note is examined. */
  private boolean examineNewNotes() {
    if (examinedIndex < 0) {
      examinedIndex = findLastOldIndex();
    }
    long lastIndex = Math.min(log.getEntryCount(), examinedIndex + MAX_NEW_NOTE_COUNT);
    while (examinedIndex < lastIndex) {
      OutboxEntry entry = log.findEntryByIndex(++examinedIndex);
      if (entry != null
          && entry.priority() == Priority.URGENT
          && log.findInReplyTo(entry.messageId()) == null) {
        indexes.add(examinedIndex);
      }
    }
    return examinedIndex == log.getEntryCount();
  }

  private long findLastOldIndex() {
    long low = 0;
    for (long high = log.getEntryCount(); low < high; ) {
      long middle = (low + high + 1) >>> 1;
      if (isInWindow(middle)) {
        high = middle - 1;
      } else {
        low = middle;
      }
    }
    return low;
  }

  private boolean isInWindow(long index) {
    OutboxEntry entry = log.findEntryByIndex(index);
    return entry == null || entry.age().minimumMicros() < WINDOW_MICROS;
  }

  private Result computeResult() {
    int month = Months.getMonth(kernel.getClock().getReading().wallMillis());
    int firstMonth = month - ReferralTally.MONTH_COUNT + 1;
    Map<ReferralTally.Key, ReferralCounts> counts = new TreeMap<>(ReferralTally.Key.ORDER);
    int unseenCount = 0;
    Map<Long, Set<ReferralState>> statesByCorrectionId = new HashMap<>();
    for (long index : indexes) {
      OutboxEntry entry = log.findEntryByIndex(index);
      if (entry == null || entry.isRecalled()) {
        continue;
      }
      Facts facts = statuses.readFacts(entry.index());
      Set<ReferralState> states =
          statesByCorrectionId.getOrDefault(entry.messageId(), EnumSet.noneOf(ReferralState.class));
      StatusFacts.resolveStatus(facts).listValid().stream()
          .map(ReferralCounter::getCountedState)
          .forEach(states::add);
      Long correctionId = corrections.findCorrectionId(entry.messageId());
      if (correctionId != null) {
        statesByCorrectionId
            .computeIfAbsent(correctionId, id -> EnumSet.noneOf(ReferralState.class))
            .addAll(states);
        continue;
      }
      int sentMonth = Math.min(month, findMonth(entry));
      if (sentMonth >= firstMonth) {
        counts.merge(
            new ReferralTally.Key(sentMonth, entry.incarnation()),
            countReferral(entry, facts, states),
            ReferralCounts::add);
      }
      boolean recent =
          entry.age().minimumMicros() < entry.ttlMicros() + FailedUrgentNotes.PERIOD_MICROS;
      unseenCount += recent && entry.overdue() && statuses.isUnseen(entry) ? 1 : 0;
    }
    OutboxEntry first = log.findEntryByIndex(1);
    boolean hasOlderNotes =
        log.getEntryCount() > 0 && (first == null || findMonth(first) < firstMonth);
    return new Result(
        new ReferralTally(month, kernel.getIncarnation(), hasOlderNotes, counts), unseenCount);
  }

  /** The note's age replaces its date if the clock has been corrected since. */
  private int findMonth(OutboxEntry entry) {
    long nowMillis = kernel.getClock().getReading().wallMillis();
    long latestMillis = nowMillis - entry.age().minimumMicros() / Micros.MILLISECOND;
    long impliedMillis = nowMillis - entry.age().estimateMicros() / Micros.MILLISECOND;
    long earliestMillis =
        entry.age().unmeasured() ? nowMillis - Age.MAX_OUTAGE_MILLIS : impliedMillis;
    boolean plausible =
        entry.savedWallMillis() >= earliestMillis - DATE_TOLERANCE_MILLIS
            && entry.savedWallMillis() <= latestMillis + DATE_TOLERANCE_MILLIS;
    return Months.getMonth(plausible ? entry.savedWallMillis() : impliedMillis);
  }

  /** A patient who missed the first clinic may have come later, and been sent onward. */
  private static ReferralState getCountedState(NoteStatus.Statement statement) {
    return statement.state() == ReferralState.DID_NOT_ARRIVE && statement.statedAtIndex() == null
        ? ReferralState.SEEN
        : statement.state();
  }

  /** Sending a patient onward implies her arrival, unless the hospital states the opposite. */
  private static boolean hasArrived(Set<ReferralState> states) {
    return states.contains(ReferralState.ARRIVED)
        || states.contains(ReferralState.COMPLETED)
        || (states.contains(ReferralState.SENT_ONWARD)
            && !states.contains(ReferralState.DID_NOT_ARRIVE));
  }

  /** {@code states} are the valid ones of {@code entry} and of the notes that it corrects. */
  private static ReferralCounts countReferral(
      OutboxEntry entry, Facts facts, Set<ReferralState> states) {
    boolean delivered = entry.state() == OutboxState.DELIVERED || !states.isEmpty();
    boolean failed = !delivered && entry.state() != OutboxState.SAVED;
    long earliestMicros =
        failed && entry.age().minimumMicros() > SETTLED_MICROS
            ? Long.MAX_VALUE
            : StatusFacts.getEarliestArrivalMicros(facts);
    long latestMicros = StatusFacts.getLatestArrivalMicros(facts);
    return ReferralCounts.countOne(
        (Counter counter) ->
            switch (counter) {
              case SENT -> true;
              case SHOWN_2H_MIN -> latestMicros <= 2 * Micros.HOUR;
              case SHOWN_2H_MAX -> earliestMicros <= 2 * Micros.HOUR;
              case SHOWN_6H_MIN -> latestMicros <= 6 * Micros.HOUR;
              case SHOWN_6H_MAX -> earliestMicros <= 6 * Micros.HOUR;
              case SHOWN_24H_MIN -> latestMicros <= Micros.DAY;
              case SHOWN_24H_MAX -> earliestMicros <= Micros.DAY;
              case DELIVERED -> delivered;
              case SEEN ->
                  states.stream().anyMatch(state -> state.compareTo(ReferralState.SEEN) >= 0);
              case ARRIVED -> hasArrived(states);
              case FAILED -> failed;
            });
  }
}
