package org.vikela.core.routing.reach;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;

/** The habits of the {@link #MAX_PEERS} peers met most. */
public final class MeetingHistory {
  static final int MAX_PEERS = 256;

  /** Stores the row of one peer, or deletes it if {@code row} is null. */
  @FunctionalInterface
  public interface RowWriter {
    void writeRow(int peerIndex, byte @Nullable [] row);
  }

  private final RowWriter writer;
  private final Map<Integer, PeerHabit> habits = new TreeMap<>();

  public MeetingHistory(RowWriter writer) {
    this.writer = writer;
  }

  /** Restores a {@code row} that the writer was given. */
  public void loadRow(byte[] row) {
    PeerHabit habit = PeerHabit.read(new ByteReader(row));
    habits.put(habit.getPeerIndex(), habit);
  }

  Collection<PeerHabit> getHabits() {
    return habits.values();
  }

  /** Returns how often a day the peer is met. */
  float getMeetingsPerDay(int peerIndex, long nowMicros) {
    PeerHabit habit = habits.get(peerIndex);
    return habit == null ? 0 : habit.getWeight(nowMicros) / (computeObservedDays(nowMicros) + 1);
  }

  void recordMeeting(int peerIndex, Advert advert, float tripsPerDay, long nowMicros) {
    if (habits.size() >= MAX_PEERS && !habits.containsKey(peerIndex)) {
      int rarest =
          Collections.min(
                  habits.values(), Comparator.comparingDouble(habit -> habit.getWeight(nowMicros)))
              .getPeerIndex();
      habits.remove(rarest);
      writer.writeRow(rarest, null);
    }
    PeerHabit habit =
        habits.computeIfAbsent(peerIndex, index -> new PeerHabit(index, advert, nowMicros));
    habit.recordMeeting(advert, nowMicros);
    habit.setPeerTripsPerDay(tripsPerDay);
    writer.writeRow(peerIndex, habit.encode());
  }

  /** Returns the days observed so far, weighted as meetings are, and at least 1. */
  static float computeObservedDays(long nowMicros) {
    return (float) Math.max(1, PeerHabit.MEMORY_DAYS * (1 - PeerHabit.computeRetention(nowMicros)));
  }
}
