package org.vikela.core.crowd.notes;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.vikela.core.crowd.beacon.Field;
import org.vikela.core.crowd.beacon.SectionBuilder;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.buffer.CopyBuffer;

/** Tells a crowd which destinations this device reaches well, and which notes it has received. */
public final class NoteAdvertiser {
  private static final int MAX_COST_CODE = 255;
  private static final int COST_PER_CODE = 2;
  private static final double COST_PER_LOG_UNIT = 32;
  private static final int MAX_DESTINATIONS = 6;
  private static final int MAX_RECEIVED_NOTES = 10;

  private NoteAdvertiser() {}

  /** Lists the destinations with the most carried notes, weighted by this device's reach. */
  public static void writeReach(
      SectionBuilder section, CopyBuffer buffer, IntUnaryOperator reachCosts) {
    Map<Integer, Double> scores = new TreeMap<>();
    buffer
        .groupByDestination()
        .forEach(copies -> scores.put(copies.get(0).getDestination(), (double) copies.size()));

    scores.replaceAll((destination, count) -> count * toReach(reachCosts.applyAsInt(destination)));
    scores.entrySet().stream()
        .sorted(Map.Entry.<Integer, Double>comparingByValue().reversed())
        .limit(MAX_DESTINATIONS)
        .mapToInt(Map.Entry::getKey)
        .forEach(
            destination ->
                section.addEntry(
                    Field.REACH,
                    ((long) destination << Byte.SIZE)
                        | encodeCost(reachCosts.applyAsInt(destination))));
  }

  /** Lists the latest notes of the inbox, so that the holders of their other copies do not dial. */
  public static void writeReceived(SectionBuilder section, Messages messages) {
    long afterIndex = Math.max(0, messages.getStatistics().inboxCount() - MAX_RECEIVED_NOTES);
    for (InboxEntry entry : messages.readInbox(afterIndex, MAX_RECEIVED_NOTES)) {
      InboxEntry.Message message = entry.message();
      if (message != null) {
        section.addEntry(Field.RECEIVED, message.messageId());
      }
    }
  }

  static int encodeCost(int cost) {
    return Math.min(MAX_COST_CODE, cost / COST_PER_CODE);
  }

  /** Returns the cost in the low byte of {@code entry}. */
  static int decodeCost(long entry) {
    return ((int) entry & MAX_COST_CODE) * COST_PER_CODE;
  }

  static double toReach(int cost) {
    return StrictMath.exp(-cost / COST_PER_LOG_UNIT);
  }
}
