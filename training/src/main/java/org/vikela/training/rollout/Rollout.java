package org.vikela.training.rollout;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.scenario.Note;

/**
 * Routes one note at a time through a window, and records where its tokens were. Every note counts
 * as time-critical.
 */
final class Rollout {
  static final int TOKEN_COUNT = DeviceSettings.DEFAULT.urgentCopyLimit();

  private final DestinationWindow window;
  private final MeetingLog log;
  private final int firstSlot;

  /** By slot: the tokens that enter a pending meeting, or that left a visited one. */
  private final int[] tokenCounts;

  private final BitSet reachedMeetings = new BitSet();
  private final IntList splitMeetings = new IntArrayList();
  private int sender;

  private int nextMeeting;
  private int endMeeting;

  Rollout(DestinationWindow window) {
    this.window = window;
    log = window.getLog();
    firstSlot = 2 * window.getFirstMeeting();
    tokenCounts = new int[2 * window.getEndMeeting() - firstSlot];
  }

  /** Forgets the previous note, and returns the meeting in which flooding delivers this one. */
  int startNote(Note note, int tokenCount) {
    reachedMeetings.stream()
        .forEach(index -> Arrays.fill(tokenCounts, 2 * index, 2 * index + 2, 0));
    reachedMeetings.clear();
    splitMeetings.clear();
    sender = note.sender();

    nextMeeting = window.getFirstMeeting();
    endMeeting = log.findMeeting(note.timeMicros() + DestinationWindow.HORIZON_MICROS);
    int slot = log.findSlot(sender, note.timeMicros());
    addTokens(slot, tokenCount);
    return window.getFloodArrival(slot) < endMeeting
        ? window.getFloodArrival(slot)
        : DestinationWindow.NEVER;
  }

  /**
   * Continues to the next meeting in which a holder reaches the destination, and returns it. That
   * holder's tokens go no further.
   */
  int runUntilDelivery() {
    for (int index; (index = reachedMeetings.nextSetBit(nextMeeting - firstSlot / 2)) >= 0; ) {
      int meeting = firstSlot / 2 + index;
      nextMeeting = meeting + 1;
      if (window.isDelivery(2 * meeting)) {
        return meeting;
      }
      splitMeetings.add(meeting);
      if (!giveTokens(2 * meeting)) {
        giveTokens(2 * meeting + 1);
      }
      for (int slot = 2 * meeting; slot < 2 * meeting + 2; slot++) {
        addTokens(log.getNextSlot(slot), getTokenCount(slot));
      }
    }
    return DestinationWindow.NEVER;
  }

  /** Returns the meetings so far in which tokens could move, in order. */
  IntList getSplitMeetings() {
    return splitMeetings;
  }

  int getEndMeeting() {
    return endMeeting;
  }

  int getTokenCount(int slot) {
    return tokenCounts[slot - firstSlot];
  }

  /** Returns the tokens in {@code slot} besides the one that a sender keeps. */
  int getMovableCount(int slot) {
    return getTokenCount(slot) - (log.getDevice(slot) == sender ? 1 : 0);
  }

  private boolean giveTokens(int slot) {
    int count = getMovableCount(slot);
    if (count > 0) {
      count =
          Math.min(
              count,
              window
                  .getSplit(slot)
                  .countTokensToGive(getTokenCount(slot), getTokenCount(slot ^ 1), true));
      tokenCounts[slot - firstSlot] -= count;
      tokenCounts[(slot ^ 1) - firstSlot] += count;
    }
    return count > 0;
  }

  private void addTokens(int slot, int count) {
    if (count > 0 && slot / 2 < endMeeting) {
      tokenCounts[slot - firstSlot] = count;
      reachedMeetings.set((slot - firstSlot) / 2);
    }
  }
}
