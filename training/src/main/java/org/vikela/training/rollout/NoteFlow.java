package org.vikela.training.rollout;

import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.function.Consumer;
import org.vikela.scenario.Note;

/**
 * Where the router takes the tokens of one note until the deadline. A token ends when it is
 * delivered or can no longer be. Another split is judged by following only the tokens that differ.
 */
final class NoteFlow {
  private static final int URGENT_TOKEN_COUNT = 32;
  private static final int ROUTINE_TOKEN_COUNT = 16;
  private static final Step NO_TOKENS = new Step(-1, 0, 0, 0);

  /** The tokens that the sides bring to a meeting, and those that the first side leaves with. */
  record Step(int meeting, int firstCount, int secondCount, int firstResult) {
    int getTotalCount() {
      return firstCount + secondCount;
    }
  }

  private final Episode episode;
  private final Int2ObjectMap<Step> steps = new Int2ObjectLinkedOpenHashMap<>();

  /** By slot, how many more tokens arrive there than {@link #steps} says. */
  private final Int2IntAVLTreeMap changes = new Int2IntAVLTreeMap();

  private final int deliveryCount;

  NoteFlow(Episode episode, Note note) {
    this.episode = episode;
    addChange(
        episode.getGraph().findSlot(note.sender(), note.timeMicros()),
        note.urgent() ? URGENT_TOKEN_COUNT : ROUTINE_TOKEN_COUNT);
    deliveryCount = propagateChanges(step -> steps.put(step.meeting(), step));
  }

  boolean isDelivered() {
    return deliveryCount > 0;
  }

  boolean isDeliveredBefore(long timeMicros) {
    int end = episode.getGraph().countMeetingsUntil(timeMicros);
    return steps
        .keySet()
        .intStream()
        .anyMatch(meeting -> meeting < end && episode.isDelivery(meeting));
  }

  /** Returns the meetings at which the router divided tokens. */
  List<Step> listSplits() {
    return steps.values().stream().filter(step -> !episode.isDelivery(step.meeting())).toList();
  }

  /**
   * Returns the outcome if the first side had left {@code step} with {@code firstResult} tokens.
   */
  boolean isDeliveredWith(Step step, int firstResult) {
    int change = firstResult - step.firstResult();
    // A token that is taken away ends about one delivery at most.
    if (deliveryCount > Math.abs(change)) {
      return true;
    }
    passChanges(step.meeting(), change, -change);
    return deliveryCount + propagateChanges(changed -> {}) > 0;
  }

  /** Reports each step that differs from the recorded one, and returns the change in deliveries. */
  private int propagateChanges(Consumer<Step> listener) {
    int deliveryChange = 0;
    while (!changes.isEmpty()) {
      int meeting = changes.firstIntKey() / 2;
      Step recorded = steps.getOrDefault(meeting, NO_TOKENS);
      int firstCount = recorded.firstCount() + changes.remove(2 * meeting);
      int secondCount = recorded.secondCount() + changes.remove(2 * meeting + 1);
      int firstResult = 0;
      if (episode.isDelivery(meeting)) {
        deliveryChange +=
            Integer.signum(firstCount + secondCount) - Integer.signum(recorded.getTotalCount());
      } else {
        firstResult = episode.splitTokens(meeting, firstCount, secondCount);
        int firstChange = firstResult - recorded.firstResult();
        passChanges(
            meeting,
            firstChange,
            firstCount + secondCount - recorded.getTotalCount() - firstChange);
      }
      listener.accept(new Step(meeting, firstCount, secondCount, firstResult));
    }
    return deliveryChange;
  }

  private void passChanges(int meeting, int firstChange, int secondChange) {
    addChange(episode.getGraph().getNextSlot(2 * meeting), firstChange);
    addChange(episode.getGraph().getNextSlot(2 * meeting + 1), secondChange);
  }

  private void addChange(int slot, int tokenCount) {
    if (tokenCount != 0 && episode.isUseful(slot)) {
      changes.addTo(slot, tokenCount);
    }
  }
}
