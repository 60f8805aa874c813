package org.vikela.core.routing.forecast;

import java.nio.FloatBuffer;
import java.util.List;
import org.vikela.core.kernel.Micros;
import org.vikela.core.routing.estimate.Address;
import org.vikela.core.routing.estimate.Advert;
import org.vikela.core.routing.score.CarrierInputs;

/** The inputs of the forecast network. A change needs new weights. */
public final class ForecastInputs {
  /** Receipts are counted among the predecessors of about each of these ages. */
  private static final int[] RECEIPT_AGE_DAYS = {1, 2, 4, 8};

  public static final int COUNT = CarrierInputs.CARRIER_COUNT + 11 + RECEIPT_AGE_DAYS.length;

  private ForecastInputs() {}

  /** Describes {@code note} at {@code nowMicros}, on the clock of the {@code givenCopies}. */
  public static float[] describeNote(
      PendingNote note,
      Advert sender,
      Address destination,
      List<GivenCopy> givenCopies,
      long nowMicros) {
    float[] values = CarrierInputs.describeCarrier(sender, destination, COUNT);
    FloatBuffer inputs =
        FloatBuffer.wrap(values, CarrierInputs.CARRIER_COUNT, COUNT - CarrierInputs.CARRIER_COUNT);
    inputs.put(note.urgent() ? 1 : 0);
    inputs
        .put(scaleDuration(note.ageMicros()))
        .put(Math.min(3, (float) note.ageMicros() / Micros.DAY));

    addGivenCopies(inputs, givenCopies, nowMicros - note.ageMicros());
    addPredecessors(inputs, note);
    return values;
  }

  private static void addGivenCopies(
      FloatBuffer inputs, List<GivenCopy> givenCopies, long sentMicros) {
    int count = 0;
    float bestReach = 0;
    double earlyReach = 0;
    double earlyProximity = 0;
    long firstDelayMicros = 0;
    for (GivenCopy copy : givenCopies) {
      long delayMicros = copy.timeMicros() - sentMicros;
      if (delayMicros >= 0) {
        double discount = StrictMath.exp(-(double) delayMicros / Micros.DAY);
        firstDelayMicros = count++ == 0 ? delayMicros : firstDelayMicros;
        bestReach = Math.max(bestReach, copy.reach());
        earlyReach += discount * copy.reach();
        earlyProximity += discount * copy.proximity();
      }
    }
    inputs
        .put(scaleCount(count))
        .put(scaleDuration(firstDelayMicros))
        .put(scaleCount(10 * bestReach));
    inputs.put(scaleCount(5 * earlyReach)).put(scaleCount(10 * earlyProximity));
  }

  /** A note waits for its predecessors, and their receipts show how well the route works lately. */
  private static void addPredecessors(FloatBuffer inputs, PendingNote note) {
    int blockingCount = 0;
    double recentCount = 0;
    long oldestMicros = 0;
    for (PendingNote.Predecessor predecessor : note.predecessors()) {
      if (predecessor.confirmed()) {
        break;
      }
      blockingCount++;
      oldestMicros = predecessor.ageMicros();
      recentCount +=
          StrictMath.exp((double) Math.min(0, note.ageMicros() - oldestMicros) / Micros.DAY);
    }
    inputs
        .put(scaleCount(blockingCount / 2.0))
        .put(scaleCount(recentCount))
        .put(scaleDuration(oldestMicros));
    for (int days : RECEIPT_AGE_DAYS) {
      int count = 0;
      int balance = 0;
      for (PendingNote.Predecessor predecessor : note.predecessors()) {
        if (predecessor.ageMicros() <= days * Micros.DAY
            && predecessor.ageMicros() > days * Micros.DAY / 3) {
          count++;
          balance += predecessor.confirmed() ? 1 : -1;
        }
      }
      inputs.put(2f * balance / (count + 1));
    }
  }

  private static float scaleDuration(long micros) {
    return scaleCount(Math.min(micros, 8 * Micros.DAY) / (6.0 * Micros.HOUR));
  }

  private static float scaleCount(double count) {
    return (float) Math.min(4, StrictMath.log1p(count));
  }
}
