package org.vikela.core.message.exchange;

import org.vikela.core.kernel.Micros;

/**
 * Sizes the batches that one commit debits, from how long earlier ones took to be acknowledged. A
 * cut destroys the tokens of the batch in flight, so slow links need small batches; fast links save
 * steps and commits with large ones (journal/exchange-speed.md). Soft state, kept across sessions.
 */
final class BatchSizer {
  static final int MIN_BYTES = 16 << 10;
  static final int MAX_BYTES = 512 << 10;

  private static final long TARGET_MICROS = 2 * Micros.SECOND;

  /** File chunks can delay an acknowledgement by less than this on a fast link. */
  private static final long SLOW_MICROS = 4 * Micros.SECOND;

  private int batchBytes = MAX_BYTES;

  int getBatchBytes() {
    return batchBytes;
  }

  /** Records that {@code sentBytes} were acknowledged, or cut off, after {@code elapsedMicros}. */
  void recordBatch(int sentBytes, long elapsedMicros, boolean acknowledged) {
    long fittingBytes = sentBytes * TARGET_MICROS / Math.max(1, elapsedMicros);
    int boundedBytes = (int) Math.max(MIN_BYTES, Math.min(MAX_BYTES, fittingBytes));
    if (elapsedMicros > SLOW_MICROS) {
      batchBytes = Math.min(batchBytes, boundedBytes);
    } else if (acknowledged) {
      batchBytes = Math.max(batchBytes, boundedBytes);
    }
  }
}
