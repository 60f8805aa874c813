package org.vikela.core.session;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.kernel.Micros;

/**
 * Sizes bulk batches from the measured rate of a link. An urgent message waits for one batch at
 * most, so a batch should take a fixed time, whether the link moves kilobytes or megabytes in it.
 */
final class BatchSizer {
  private static final long TARGET_MICROS = Micros.SECOND / 2;

  /** The target time on the slowest Bluetooth links. */
  private static final int INITIAL_BYTES = 6 << 10;

  private static final int MIN_BYTES = 2 << 10;
  private static final int MAX_BYTES = 2 << 20;

  /** A short batch may have filled a buffer only, so its rate is not extrapolated further. */
  private static final int MAX_GROWTH_FACTOR = 4;

  private static final int BATCHES_PER_BUDGET = 8;

  private record Batch(long byteCount, long sentMicros, int sendWindow) {}

  private final boolean uplink;

  /** Oldest first. */
  private final List<Batch> batchesInFlight = new ArrayList<>(2);

  private long minElapsedMicros = Long.MAX_VALUE;
  private int batchBytes = INITIAL_BYTES;

  /**
   * On an {@code uplink} even an empty batch may take longer than the target, so the shortest time
   * of any batch is added to it.
   */
  BatchSizer(boolean uplink) {
    this.uplink = uplink;
  }

  /**
   * Returns how many batches keep a link busy if completions are up to {@code delayMicros} late.
   */
  static int computeSendWindow(long delayMicros) {
    return 1 + (int) ((delayMicros + TARGET_MICROS - 1) / TARGET_MICROS);
  }

  int getBatchBytes() {
    return batchBytes;
  }

  /** A batch is charged only once it is queued, so it takes a small part of what is left. */
  int getBatchBytes(ByteBudget budget) {
    return (int)
        Math.min(batchBytes, Math.max(MIN_BYTES, budget.getRemainingBytes() / BATCHES_PER_BUDGET));
  }

  int getInFlightCount() {
    return batchesInFlight.size();
  }

  /** Records a batch that shares the link with up to {@code sendWindow} - 1 others. */
  void recordSend(long byteCount, long nowMicros, int sendWindow) {
    batchesInFlight.add(new Batch(byteCount, nowMicros, sendWindow));
  }

  void recordCompletion(long nowMicros) {
    if (batchesInFlight.isEmpty()) {
      return;
    }
    Batch batch = batchesInFlight.remove(0);
    long sentBytes = batch.byteCount();
    long elapsedMicros = Math.max(1, nowMicros - batch.sentMicros());
    minElapsedMicros = Math.min(minElapsedMicros, elapsedMicros);
    long targetMicros = batch.sendWindow() * TARGET_MICROS + (uplink ? minElapsedMicros : 0);
    long targetBytes = sentBytes * targetMicros / elapsedMicros;
    if (elapsedMicros <= targetMicros) {
      long grownBytes = Math.min(MAX_BYTES, Math.min(targetBytes, MAX_GROWTH_FACTOR * sentBytes));
      batchBytes = (int) Math.max(batchBytes, grownBytes);
    } else if (sentBytes > 0) {
      batchBytes = (int) Math.min(batchBytes, Math.max(MIN_BYTES, targetBytes));
    }
  }

  /** Discards the measurements, that of the batch in flight included, when the bearer changes. */
  void resetRate() {
    batchBytes = INITIAL_BYTES;
    batchesInFlight.replaceAll(batch -> new Batch(0, batch.sentMicros(), batch.sendWindow()));
  }
}
