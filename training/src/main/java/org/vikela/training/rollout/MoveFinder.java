package org.vikela.training.rollout;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.vikela.core.routing.score.CarrierInputs;
import org.vikela.core.routing.score.Scorer;
import org.vikela.scenario.Note;
import org.vikela.training.fit.Example;

/**
 * Finds the moves of a single token that would have changed when a note arrived. No rollout is
 * repeated. A split gives each token to the highest score, so a move leaves exactly one surplus and
 * one deficit, and each follows a single path through the recorded meetings. The surplus may reach
 * the destination earlier; the deficit may remove the only token that reached it; or the two meet,
 * and nothing changes.
 */
public final class MoveFinder {
  private static final int NEVER = DestinationWindow.NEVER;

  /** Smaller changes of the reward are sampled in proportion, and count as this much. */
  private static final float MIN_WEIGHT = 0.5f;

  /** Routine notes are routed as urgent ones, up to this many for each that is. */
  private static final int ROUTINE_PER_URGENT = 2;

  /** Scores are computed for each window, so one with few notes is sampled less often. */
  private static final double SMALL_WINDOW_SHARE = 0.35;

  private static final int MIN_LARGE_WINDOW_COUNT = 10;

  /** This share of the notes get fewer tokens, as routine notes do. */
  private static final double SCARCE_SHARE = 0.25;

  private final DestinationWindow window;
  private final MeetingLog log;
  private final Rollout rollout;
  private final SplittableRandom random;
  private final List<MoveExample> examples;

  /** By meeting of the rollout: where a surplus that enters it delivers. */
  private final int[] surplusArrivals;

  /** By meeting of the rollout: whether a deficit that enters it prevents the first delivery. */
  private final boolean[] deficitsCritical;

  private int firstArrival;
  private int fallbackArrival;

  private MoveFinder(
      DestinationWindow window, SplittableRandom random, List<MoveExample> examples) {
    this.window = window;
    this.random = random;
    this.examples = examples;
    log = window.getLog();
    rollout = new Rollout(window);
    surplusArrivals = new int[window.getEndMeeting() - window.getFirstMeeting()];
    deficitsCritical = new boolean[surplusArrivals.length];
  }

  /**
   * Routes a sample of the log's notes with {@code scorer}, and returns the moves that matter to
   * the network with {@code inputCount} inputs.
   */
  public static List<Example> findMoves(
      MeetingLog log, Scorer scorer, int inputCount, SplittableRandom random) {
    List<MoveExample> examples = new ArrayList<>();
    for (List<Note> notes : DestinationWindow.groupNotes(log.getScenario().notes().stream())) {
      long urgentCount = notes.stream().filter(Note::urgent).count();
      if (urgentCount == 0
          || (urgentCount < MIN_LARGE_WINDOW_COUNT && random.nextDouble() > SMALL_WINDOW_SHARE)) {
        continue;
      }
      notes.removeIf(
          note ->
              !note.urgent() && random.nextInt(notes.size()) >= ROUTINE_PER_URGENT * urgentCount);
      MoveFinder finder =
          new MoveFinder(new DestinationWindow(log, scorer, notes), random, examples);
      notes.forEach(finder::addMoves);
    }
    examples.removeIf(example -> example.better().inputs().length != inputCount);
    return new ArrayList<>(examples);
  }

  /** The objective: mainly arrival within a day, then an early one, then one within three days. */
  static double computeReward(double delayHours) {
    return computeRamp(delayHours, 21, 27)
        + 0.25 * computeRamp(delayHours, 0, 72)
        + 0.2 * computeRamp(delayHours, 64, 72);
  }

  private static double computeRamp(double hours, double startHours, double endHours) {
    return Math.max(0, Math.min(1, (endHours - hours) / (endHours - startHours)));
  }

  private void addMoves(Note note) {
    int tokenCount =
        random.nextDouble() < SCARCE_SHARE
            ? random.nextInt(8, Rollout.TOKEN_COUNT)
            : Rollout.TOKEN_COUNT;
    if (rollout.startNote(note, tokenCount) == NEVER) {
      return;
    }
    firstArrival = rollout.runUntilDelivery();
    boolean singleToken =
        firstArrival != NEVER
            && rollout.getTokenCount(2 * firstArrival) + rollout.getTokenCount(2 * firstArrival + 1)
                == 1;
    fallbackArrival = singleToken ? rollout.runUntilDelivery() : firstArrival;
    int[] meetings = rollout.getSplitMeetings().toIntArray();
    for (int index = meetings.length - 1; index >= 0; index--) {
      int slot = 2 * meetings[index];
      surplusArrivals[getIndex(slot)] = findSurplusArrival(advanceSurplus(slot));
      deficitsCritical[getIndex(slot)] = isDeficitCritical(advanceDeficit(slot));
      if (meetings[index] < firstArrival && !log.isUplink(meetings[index])) {
        addMove(note, slot);
        addMove(note, slot + 1);
      }
    }
  }

  private void addMove(Note note, int giver) {
    if (rollout.getMovableCount(giver) <= 0) {
      return;
    }
    int taker = giver ^ 1;
    int deficit = log.getNextSlot(giver);
    int surplus = log.getNextSlot(taker);
    int arrival =
        Math.min(
            findSurplusArrival(surplus),
            isDeficitCritical(deficit) ? fallbackArrival : firstArrival);
    if (arrival == firstArrival) {
      return;
    }
    double gain =
        computeReward(window.computeDelayHours(note, arrival))
            - computeReward(window.computeDelayHours(note, firstArrival));
    if (random.nextDouble(MIN_WEIGHT) < Math.abs(gain)
        && !isCancelled(surplus, deficit, Math.min(arrival, firstArrival))) {
      float[][] inputs =
          CarrierInputs.describeMeeting(
              log.getAdvert(giver), log.getAdvert(taker), log.getAddress(note.destination()));
      MoveExample.Token from = new MoveExample.Token(inputs[0], rollout.getTokenCount(giver) - 1);
      MoveExample.Token to = new MoveExample.Token(inputs[1], rollout.getTokenCount(taker));
      float weight = (float) Math.max(MIN_WEIGHT, Math.abs(gain));
      examples.add(
          gain > 0 ? new MoveExample(to, from, weight) : new MoveExample(from, to, weight));
    }
  }

  /** Returns whether the two paths meet by {@code lastMeeting}. */
  private boolean isCancelled(int surplusSlot, int deficitSlot, int lastMeeting) {
    int surplus = surplusSlot;
    int deficit = deficitSlot;
    while (Math.max(surplus, deficit) / 2 <= lastMeeting) {
      if (surplus / 2 == deficit / 2) {
        return true;
      } else if (surplus < deficit) {
        surplus = advanceSurplus(surplus);
      } else {
        deficit = advanceDeficit(deficit);
      }
    }
    return false;
  }

  private int findSurplusArrival(int firstSlot) {
    int endMeeting = Math.min(fallbackArrival, rollout.getEndMeeting());
    for (int slot = firstSlot;
        window.getFloodArrival(slot) < endMeeting;
        slot = advanceSurplus(slot)) {
      if (window.isDelivery(slot)) {
        return slot / 2;
      } else if (rollout.getTokenCount(slot) + rollout.getTokenCount(slot ^ 1) > 0) {
        return surplusArrivals[getIndex(slot)];
      }
    }
    return NEVER;
  }

  private boolean isDeficitCritical(int slot) {
    return fallbackArrival != firstArrival
        && slot / 2 <= firstArrival
        && (slot / 2 == firstArrival || deficitsCritical[getIndex(slot)]);
  }

  /** Returns the slot in which a surplus that enters {@code slot} is next. */
  private int advanceSurplus(int slot) {
    int givenCount =
        window
            .getSplit(slot)
            .countTokensToGive(
                rollout.getTokenCount(slot) + 1, rollout.getTokenCount(slot ^ 1), true);
    return log.getNextSlot(givenCount > 0 ? slot ^ 1 : slot);
  }

  /** Returns the slot in which a deficit that enters {@code slot} is next. */
  private int advanceDeficit(int slot) {
    int other = slot ^ 1;
    if (rollout.getMovableCount(slot) <= 0) {
      return rollout.getMovableCount(other) <= 0 ? NEVER : log.getNextSlot(other);
    }
    boolean passed =
        rollout.getMovableCount(other) > 0
            && window.isRefilled(
                slot, rollout.getTokenCount(slot) - 1, rollout.getTokenCount(other));
    return log.getNextSlot(passed ? other : slot);
  }

  private int getIndex(int slot) {
    return slot / 2 - window.getFirstMeeting();
  }
}
