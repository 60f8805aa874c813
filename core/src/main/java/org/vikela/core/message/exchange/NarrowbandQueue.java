package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.note.StreamId;

/**
 * Chooses which copies one narrowband peer is offered and sent next. An urgent note is shown only
 * after its predecessors, so the unit is a <em>run</em>: the copies of one stream that the peer may
 * lack, up to the first that was sent as urgent. Runs that can still be shown in time go first, and
 * of those the cheapest, counting what their sender has had lately
 * (journal/narrowband-scheduling.md). A choice takes time linear in the queue.
 */
final class NarrowbandQueue {
  /** Carriers deliver too, so after this time the peer is asked again before it gets a body. */
  private static final long ANSWER_LIFETIME_MICROS = 20 * Micros.MINUTE;

  /** The delay before a refused copy is offered again. Each refusal may have cost a body. */
  private static final long MIN_RETRY_MICROS = 2 * Micros.MINUTE;

  private static final int RETRY_FACTOR = 4;
  private static final int MAX_OFFER_COUNT = 32;

  /** Small notes share a record up to this size, which is what a cheaper run may wait for. */
  private static final int MIN_BATCH_BYTES = 1_500;

  /**
   * The share of the bytes that a sender has had lately that counts as the cost of its next run.
   */
  private static final double USAGE_WEIGHT = 0.15;

  /** A sender's recent bytes over those of all others. */
  private static final double MAX_USAGE_RATIO = 3;

  private static final double USAGE_DECAY_MICROS = Micros.HOUR;

  private enum State {
    UNASKED,
    ASKED,
    LACKING,

    /** The peer has it, does not need it, or is being sent it. */
    SETTLED
  }

  /** The order in which runs are served. */
  private enum Rank {
    /** It can be shown within a day of its urgent note, and no copy between is missing. */
    TIMELY,
    STATUS,
    LATE,

    /** Its urgent note, or one of the predecessors, must come another way. */
    INCOMPLETE
  }

  private static final class Entry {
    private Copy copy;
    private State state = State.UNASKED;
    private long answeredMicros;
    private long retryMicros = Long.MIN_VALUE;
    private long retryDelayMicros = MIN_RETRY_MICROS;

    Entry(Copy copy) {
      this.copy = copy;
    }
  }

  private record Run(List<Entry> entries, Rank rank, double cost) {}

  /** What to send next. Each list has the copies of a stream in send order. */
  record Batch(List<Copy> offers, List<Copy> bodies) {}

  private final DeviceClock clock;
  private final Predicate<Copy> isEligible;
  private final LongUnaryOperator transferEstimator;
  private final Map<Long, Entry> entriesById = new LinkedHashMap<>();
  private final Map<Integer, Double> usageBySender = new TreeMap<>();
  private double totalUsageBytes;
  private long usageMicros;

  /**
   * {@code isEligible} accepts the copies that should cross to the peer now, and {@code
   * transferEstimator} turns bytes into microseconds.
   */
  NarrowbandQueue(
      DeviceClock clock, Predicate<Copy> isEligible, LongUnaryOperator transferEstimator) {
    this.transferEstimator = transferEstimator;
    this.clock = clock;
    this.isEligible = isEligible;
    usageMicros = clock.getMonotonicMicros();
  }

  /** A copy that has crossed in this session does not cross again, even if it comes back here. */
  void addCopy(Copy copy, boolean knownLacking) {
    Entry entry = entriesById.get(copy.getMessageId());
    if (entry != null) {
      entry.copy = copy;
    } else {
      entriesById.put(copy.getMessageId(), new Entry(copy));
      if (knownLacking) {
        markLacking(copy);
      }
    }
  }

  void markLacking(Copy copy) {
    Entry entry = entriesById.get(copy.getMessageId());
    if (entry != null) {
      entry.state = State.LACKING;
      entry.answeredMicros = clock.getMonotonicMicros();
    }
  }

  /** Settles the offered copies that the peer has not asked for. No offer may be outstanding. */
  void settleOffers() {
    for (Entry entry : entriesById.values()) {
      entry.state = entry.state == State.ASKED ? State.SETTLED : entry.state;
    }
  }

  /** Offers {@code copy} again after a growing delay, if it is still eligible then. */
  void scheduleRetry(Copy copy) {
    Entry entry = entriesById.get(copy.getMessageId());
    if (entry != null) {
      entry.state = State.UNASKED;
      entry.retryMicros = clock.getMonotonicMicros() + entry.retryDelayMicros;
      entry.retryDelayMicros = Math.min(Micros.DAY, RETRY_FACTOR * entry.retryDelayMicros);
    }
  }

  /** Returns when a refused copy is next due, or {@code Long.MAX_VALUE}. */
  long getNextRetryMicros() {
    return entriesById.values().stream()
        .mapToLong(entry -> entry.retryMicros)
        .filter(micros -> micros > clock.getMonotonicMicros())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the copies that the peer may lack. */
  List<Copy> listWaitingCopies() {
    List<Copy> copies = new ArrayList<>();
    for (Entry entry : entriesById.values()) {
      if (isWaiting(entry)) {
        copies.add(entry.copy);
      }
    }
    return copies;
  }

  /** Takes bodies of the best runs as far as their answers are fresh, and the next offers. */
  Batch takeBatch() {
    Batch batch = new Batch(new ArrayList<>(), new ArrayList<>());
    int bodyBytes = 0;
    boolean sendsBodies = true;
    for (Run run : listRuns()) {
      int firstBytes = run.entries().get(0).copy.getSizeBytes();
      boolean isNext = sendsBodies && (bodyBytes == 0 || bodyBytes + firstBytes <= MIN_BATCH_BYTES);
      sendsBodies = isNext && run.entries().stream().allMatch(this::isKnownLacking);
      for (Entry entry : run.entries()) {
        if (sendsBodies && bodyBytes < MIN_BATCH_BYTES) {
          entry.state = State.SETTLED;
          batch.bodies().add(entry.copy);
          bodyBytes += entry.copy.getSizeBytes();
          usageBySender.merge(
              entry.copy.getSender(), (double) entry.copy.getSizeBytes(), Double::sum);
        } else if ((entry.state == State.UNASKED || (isNext && !isKnownLacking(entry)))
            && batch.offers().size() < MAX_OFFER_COUNT) {
          entry.state = State.ASKED;
          batch.offers().add(entry.copy);
        }
      }
    }
    batch.offers().sort(Copy.SEND_ORDER);
    return batch;
  }

  private boolean isWaiting(Entry entry) {
    return entry.state != State.SETTLED && isEligible.test(entry.copy);
  }

  private boolean isKnownLacking(Entry entry) {
    return entry.state == State.LACKING
        && clock.getMonotonicMicros() - entry.answeredMicros < ANSWER_LIFETIME_MICROS;
  }

  /** Returns the first run of each stream, and each status, the best first. */
  private List<Run> listRuns() {
    decayUsage();
    List<Run> runs = new ArrayList<>();
    Map<StreamId, List<Entry>> entriesByStream = new LinkedHashMap<>();
    for (Iterator<Entry> entries = entriesById.values().iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      Copy copy = entry.copy;
      if (copy.getGraceEndMicros() <= clock.getAgeMicros()
          || (copy.getTokenCount() == 0 && entry.state != State.SETTLED)) {
        entries.remove();
      } else if (isWaiting(entry) && entry.retryMicros <= clock.getMonotonicMicros()) {
        if (copy.isStatus()) {
          runs.add(new Run(Collections.singletonList(entry), Rank.STATUS, copy.getSizeBytes()));
        } else {
          entriesByStream.computeIfAbsent(copy.getStream(), key -> new ArrayList<>()).add(entry);
        }
      }
    }
    entriesByStream.values().forEach(entries -> runs.add(createRun(entries)));
    runs.sort(Comparator.comparing(Run::rank).thenComparingDouble(Run::cost));
    return runs;
  }

  /** A timely run costs the least bytes for each timely urgent note of the runs that it starts. */
  private Run createRun(List<Entry> entries) {
    entries.sort(Comparator.comparingLong(entry -> entry.copy.getSequence()));
    double usageBytes = computeUsageCost(entries.get(0).copy.getSender());
    int length = 0;
    int timelyCount = 0;
    long byteCount = 0;
    double cost = Double.MAX_VALUE;
    for (int index = 0; index < entries.size(); index++) {
      Copy copy = entries.get(index).copy;
      byteCount += copy.getSizeBytes();
      if (copy.wasSentUrgent()) {
        length = length == 0 ? index + 1 : length;
        long shownMicros = clock.getAgeMicros() + transferEstimator.applyAsLong(byteCount);
        if (shownMicros - copy.getCreatedMicros() < Micros.DAY) {
          cost = Math.min(cost, usageBytes + (double) byteCount / ++timelyCount);
        }
      }
    }
    List<Entry> run = length == 0 ? entries : entries.subList(0, length);
    if (timelyCount > 0 && !hasMissingCopy(run)) {
      return new Run(run, Rank.TIMELY, cost);
    }
    return new Run(
        run,
        length == 0 || hasMissingCopy(run) ? Rank.INCOMPLETE : Rank.LATE,
        usageBytes + (double) run.stream().mapToLong(entry -> entry.copy.getSizeBytes()).sum());
  }

  /** Returns whether the peer lacks two copies of {@code run} with none known between them. */
  private boolean hasMissingCopy(List<Entry> run) {
    Entry first = run.get(0);
    Copy last = run.get(run.size() - 1).copy;
    long spanCount = last.getSequence() - first.copy.getSequence() + 1;
    return spanCount > run.size()
        && first.state == State.LACKING
        && spanCount
            > entriesById.values().stream()
                .map(entry -> entry.copy)
                .filter(copy -> copy.getSequence() >= first.copy.getSequence())
                .filter(copy -> copy.getSequence() <= last.getSequence())
                .filter(copy -> !copy.isFragment() && copy.getStream().equals(last.getStream()))
                .count();
  }

  /** Bytes beyond {@link #MAX_USAGE_RATIO} count in full, so no sender can fill the link. */
  private double computeUsageCost(int sender) {
    double byteCount = usageBySender.getOrDefault(sender, 0.0);
    return USAGE_WEIGHT * byteCount
        + Math.max(0, byteCount - MAX_USAGE_RATIO * (totalUsageBytes - byteCount));
  }

  private void decayUsage() {
    double factor = StrictMath.exp((usageMicros - clock.getMonotonicMicros()) / USAGE_DECAY_MICROS);
    usageMicros = clock.getMonotonicMicros();
    usageBySender.replaceAll((sender, byteCount) -> factor * byteCount);
    usageBySender.values().removeIf(byteCount -> byteCount < 1);
    totalUsageBytes = usageBySender.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
