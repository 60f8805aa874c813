package org.vikela.training.rollout;

import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.routing.estimate.Address;
import org.vikela.core.routing.score.Scorer;
import org.vikela.core.routing.score.Split;
import org.vikela.core.routing.score.TokenSplit;
import org.vikela.core.routing.score.UplinkSplit;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;

/** The meetings of some days as notes for one destination see them. Caches their scores. */
final class DestinationWindow {
  /** Stands for the meeting of an arrival that does not happen. */
  static final int NEVER = Integer.MAX_VALUE;

  /** Notes are followed for this long. */
  static final long HORIZON_MICROS = 3 * Micros.PER_DAY;

  private static final long SEND_PERIOD_MICROS = 7 * Micros.PER_DAY;

  private static final UplinkSplit UPLINK_SPLIT = UplinkSplit.createForLimit(Rollout.TOKEN_COUNT);

  private final MeetingLog log;
  private final Scorer scorer;
  private final Address destination;
  private final int firstMeeting;
  private final int[] floodArrivals;
  private final @Nullable TokenSplit[] splits;

  /** Covers the horizons of {@code notes}, which have one destination. */
  DestinationWindow(MeetingLog log, Scorer scorer, List<Note> notes) {
    this.log = log;
    this.scorer = scorer;
    destination = log.getAddress(notes.get(0).destination());
    LongSummaryStatistics times = notes.stream().mapToLong(Note::timeMicros).summaryStatistics();
    firstMeeting = log.findMeeting(times.getMin());
    floodArrivals = new int[log.findMeeting(times.getMax() + HORIZON_MICROS) - firstMeeting];
    splits = new TokenSplit[floodArrivals.length];
    for (int meeting = getEndMeeting() - 1; meeting >= firstMeeting; meeting--) {
      floodArrivals[meeting - firstMeeting] =
          log.isInRange(meeting, destination.device())
              ? meeting
              : Math.min(
                  getFloodArrival(log.getNextSlot(2 * meeting)),
                  getFloodArrival(log.getNextSlot(2 * meeting + 1)));
    }
  }

  /** Groups {@code notes} so that each group can share a window. */
  static Collection<List<Note>> groupNotes(Stream<Note> notes) {
    Function<Note, Long> getKey =
        note -> ((note.timeMicros() / SEND_PERIOD_MICROS) << Integer.SIZE) + note.destination();
    return notes.collect(Collectors.groupingBy(getKey, TreeMap::new, Collectors.toList())).values();
  }

  MeetingLog getLog() {
    return log;
  }

  int getFirstMeeting() {
    return firstMeeting;
  }

  int getEndMeeting() {
    return firstMeeting + floodArrivals.length;
  }

  /** Returns the meeting in which unlimited flooding from {@code slot} delivers. */
  int getFloodArrival(int slot) {
    return slot / 2 < getEndMeeting() ? floodArrivals[slot / 2 - firstMeeting] : NEVER;
  }

  boolean isDelivery(int slot) {
    return getFloodArrival(slot) == slot / 2;
  }

  /** Returns the split in which the device of {@code slot} is the giver. */
  Split getSplit(int slot) {
    if (!log.isUplink(slot / 2)) {
      return getScoredSplit(slot);
    }
    boolean near = log.isNear(slot / 2, destination.village());
    return slot % 2 == 0
        ? (giverCount, takerCount, timeCritical) ->
            UPLINK_SPLIT.countTokensToUpload(giverCount, takerCount, near)
        : (giverCount, takerCount, timeCritical) ->
            near && giverCount > 0
                ? UPLINK_SPLIT.countTokensToDownload(giverCount, takerCount, true)
                : 0;
  }

  /** Returns whether {@code slot}, left with {@code ownCount} tokens, gets one from its peer. */
  boolean isRefilled(int slot, int ownCount, int peerCount) {
    if (log.isUplink(slot / 2)) {
      return getSplit(slot ^ 1).countTokensToGive(peerCount, ownCount, true) > 0;
    }
    TokenSplit split = getScoredSplit(slot);
    return split.taker().scoreNextToken(peerCount - 1) < split.giver().scoreNextToken(ownCount);
  }

  private TokenSplit getScoredSplit(int slot) {
    TokenSplit split = splits[slot / 2 - firstMeeting];
    if (split == null) {
      split =
          TokenSplit.scoreMeeting(
              scorer, log.getAdvert(slot & ~1), log.getAdvert(slot | 1), destination);
      splits[slot / 2 - firstMeeting] = split;
    }
    return slot % 2 == 0 ? split : split.swapSides();
  }

  /**
   * Returns the hours from sending {@code note} to {@code meeting}; infinite for {@link #NEVER}.
   */
  double computeDelayHours(Note note, int meeting) {
    return meeting == NEVER
        ? Double.POSITIVE_INFINITY
        : (double) (log.getTimeMicros(meeting) - note.timeMicros()) / Micros.PER_HOUR;
  }
}
