package org.vikela.training.trace;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Meetings in time order, linked by device. Slot {@code 2 * m + side} is one side of meeting {@code
 * m}.
 */
public final class MeetingGraph {
  /** The slot after a device's last one; it is greater than every real slot. */
  public static final int NO_SLOT = Integer.MAX_VALUE;

  private final List<Meeting> meetings;
  private final long[] timesMicros;
  private final int[] devices;
  private final int[] nextSlots;
  private final int[] firstSlots;
  private final @Nullable BitSet[] crowds;

  public MeetingGraph(List<Meeting> meetings, int deviceCount) {
    this.meetings = meetings;
    crowds = meetings.stream().map(Meeting::crowd).toArray(BitSet[]::new);
    timesMicros = meetings.stream().mapToLong(Meeting::timeMicros).toArray();
    devices = new int[2 * meetings.size()];
    nextSlots = new int[devices.length];
    firstSlots = new int[deviceCount];
    Arrays.fill(firstSlots, NO_SLOT);
    for (int slot = devices.length - 1; slot >= 0; slot--) {
      devices[slot] = meetings.get(slot / 2).getDevice(slot % 2);
      nextSlots[slot] = firstSlots[devices[slot]];
      firstSlots[devices[slot]] = slot;
    }
  }

  public int getMeetingCount() {
    return timesMicros.length;
  }

  public long getTimeMicros(int meeting) {
    return timesMicros[meeting];
  }

  public int getDevice(int slot) {
    return devices[slot];
  }

  public Meeting getMeeting(int index) {
    return meetings.get(index);
  }

  /** Returns the slot of the same device in its next meeting. */
  public int getNextSlot(int slot) {
    return nextSlots[slot];
  }

  /** Returns the first slot of {@code device} after {@code timeMicros}. */
  public int findSlot(int device, long timeMicros) {
    int startSlot = 2 * countMeetingsUntil(timeMicros);
    int slot = firstSlots[device];
    while (slot < startSlot) {
      slot = nextSlots[slot];
    }
    return slot;
  }

  public int countMeetingsUntil(long timeMicros) {
    return -1
        - Collections.binarySearch(
            meetings, null, (meeting, unused) -> meeting.timeMicros() <= timeMicros ? -1 : 1);
  }

  /** Returns whether a copy on either side of {@code meeting} reaches {@code destination} there. */
  private boolean isDelivery(int meeting, int destination) {
    BitSet crowd = crowds[meeting];
    return devices[2 * meeting] == destination
        || devices[2 * meeting + 1] == destination
        || (crowd != null && crowd.get(destination));
  }

  /**
   * Returns, for each meeting, the first one at which flooding from it reaches {@code destination},
   * or the meeting count if none does.
   */
  public int[] findDeliveryMeetings(int destination) {
    int[] byMeeting = new int[getMeetingCount()];
    int[] byDevice = new int[firstSlots.length];
    Arrays.fill(byDevice, byMeeting.length);
    for (int meeting = byMeeting.length - 1; meeting >= 0; meeting--) {
      int first = devices[2 * meeting];
      int second = devices[2 * meeting + 1];
      byMeeting[meeting] =
          isDelivery(meeting, destination) ? meeting : Math.min(byDevice[first], byDevice[second]);
      byDevice[first] = byMeeting[meeting];
      byDevice[second] = byMeeting[meeting];
    }
    return byMeeting;
  }
}
