package org.vikela.core.routing;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The habits of the {@link #MAX_PEERS} peers met most, saved with commits that happen anyway. */
final class MeetingHistory {
  static final int MAX_PEERS = 256;
  private static final Table TABLE = new Table(55, "peer_habit");

  private final Transaction transaction;
  private final Map<Integer, PeerHabit> habits = new TreeMap<>();

  MeetingHistory(Transaction transaction) {
    this.transaction = transaction;
    transaction
        .getCommitted()
        .scan(
            TABLE,
            (key, row) -> {
              PeerHabit habit = PeerHabit.read(new ByteReader(row));
              habits.put(habit.getPeerIndex(), habit);
            });
  }

  Collection<PeerHabit> getHabits() {
    return habits.values();
  }

  void recordMeeting(int peerIndex, Advert advert, long nowMicros) {
    if (habits.size() >= MAX_PEERS && !habits.containsKey(peerIndex)) {
      int rarest =
          Collections.min(
                  habits.values(), Comparator.comparingDouble(habit -> habit.getWeight(nowMicros)))
              .getPeerIndex();
      habits.remove(rarest);
      transaction.writeDeferred(TABLE, encodeKey(rarest), null);
    }
    PeerHabit habit =
        habits.computeIfAbsent(peerIndex, index -> new PeerHabit(index, advert, nowMicros));
    habit.recordMeeting(advert, nowMicros);
    transaction.writeDeferred(TABLE, encodeKey(peerIndex), habit.encode());
  }

  /** Returns the days observed so far, weighted as meetings are, and at least 1. */
  static float computeObservedDays(long nowMicros) {
    return (float) Math.max(1, PeerHabit.MEMORY_DAYS * (1 - PeerHabit.computeRetention(nowMicros)));
  }

  private static byte[] encodeKey(int peerIndex) {
    return new ByteWriter(Integer.BYTES).writeInt(peerIndex).toByteArray();
  }
}
