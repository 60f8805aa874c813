package org.vikela.core.discovery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The peers that a device meets most often, {@link #MAX_PEERS} at most, and at what time of day.
 */
final class FrequentPeers {
  private static final int MAX_PEERS = 32;
  private static final long MEMORY_MICROS = 7 * Micros.DAY;

  /** Sessions closer together than this belong to one meeting. */
  private static final long MIN_GAP_MICROS = Micros.HOUR;

  /**
   * A peer that was met more than once.
   *
   * @param probability the probability of a meeting in the next 24 hours
   */
  record Forecast(int peerIndex, double probability, long microsUntilExpected) {}

  /** {@code count} is the decayed number of meetings as of {@code lastMicros}. */
  private record Habit(int peerIndex, double count, long lastMicros, long timeOfDayMicros) {
    double getCountAt(long nowMicros) {
      return count * Estimates.computeDecay(nowMicros - lastMicros, MEMORY_MICROS);
    }
  }

  private final Map<Integer, Habit> habits = new TreeMap<>();

  void recordMeeting(int peerIndex, long nowMicros) {
    Habit previous = habits.get(peerIndex);
    if (previous == null) {
      evictRarestIfFull(nowMicros);
      habits.put(
          peerIndex, new Habit(peerIndex, 1, nowMicros, Math.floorMod(nowMicros, Micros.DAY)));
    } else if (Math.abs(nowMicros - previous.lastMicros()) >= MIN_GAP_MICROS) {
      double count = previous.getCountAt(nowMicros) + 1;
      long deviationMicros =
          Math.floorMod(nowMicros - previous.timeOfDayMicros() + Micros.DAY / 2, Micros.DAY)
              - Micros.DAY / 2;
      long timeOfDayMicros = previous.timeOfDayMicros() + (long) (deviationMicros / count);
      habits.put(
          peerIndex,
          new Habit(peerIndex, count, nowMicros, Math.floorMod(timeOfDayMicros, Micros.DAY)));
    }
  }

  /** Returns the repeat peers, the most probable first. */
  List<Forecast> listForecasts(long nowMicros) {
    List<Forecast> forecasts = new ArrayList<>();
    for (Habit habit : habits.values()) {
      if (habit.count() > 1) {
        double perDay = habit.getCountAt(nowMicros) * Micros.DAY / MEMORY_MICROS;
        forecasts.add(
            new Forecast(
                habit.peerIndex(),
                1 - StrictMath.exp(-perDay),
                Math.floorMod(habit.timeOfDayMicros() - nowMicros, Micros.DAY)));
      }
    }
    forecasts.sort(Comparator.comparingDouble(Forecast::probability).reversed());
    return forecasts;
  }

  void saveState(ByteWriter writer) {
    writer.writeVarint(habits.size());
    for (Habit habit : habits.values()) {
      Estimates.writeMagnitude(writer.writeVarint(habit.peerIndex()), habit.count())
          .writeInt((int) (habit.lastMicros() / Micros.MINUTE))
          .writeVarint(habit.timeOfDayMicros() / Micros.MINUTE);
    }
  }

  void restoreState(ByteReader reader) {
    for (int remaining = reader.readBounded(MAX_PEERS); remaining > 0; remaining--) {
      Habit habit =
          new Habit(
              reader.readBounded(Member.MAX_VERSION),
              Estimates.readMagnitude(reader),
              reader.readInt() * Micros.MINUTE,
              reader.readVarint() * Micros.MINUTE);
      habits.put(habit.peerIndex(), habit);
    }
  }

  private void evictRarestIfFull(long nowMicros) {
    if (habits.size() == MAX_PEERS) {
      int rarestIndex = 0;
      double lowestCount = Double.POSITIVE_INFINITY;
      for (Habit habit : habits.values()) {
        double count = habit.getCountAt(nowMicros);
        if (count < lowestCount) {
          rarestIndex = habit.peerIndex();
          lowestCount = count;
        }
      }
      habits.remove(rarestIndex);
    }
  }
}
