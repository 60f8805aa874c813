package org.vikela.core.message.exchange;

import org.vikela.core.session.Session;

/** Times one batch of a session at a time, for the {@link BatchSizer}. */
final class BatchTimer {
  private final ExchangeContext context;
  private final Session session;
  private int timedBytes;
  private long startMicros;
  private long lastMessageCount;

  BatchTimer(ExchangeContext context, Session session) {
    this.context = context;
    this.session = session;
  }

  /** In a crowd, contention delays batches but rarely cuts them, so they have the full size. */
  int getBatchBytes() {
    return context.isInCrowd() ? BatchSizer.MAX_BYTES : context.batchSizer().getBatchBytes();
  }

  void onBatchSent(int noteBytes) {
    if (timedBytes == 0 && !context.isInCrowd()) {
      timedBytes = noteBytes;
      startMicros = context.getNowMicros();
      lastMessageCount = session.getSentCount();
    }
  }

  /**
   * Reports the timed batch if the peer has acknowledged it, or if the session is {@code closed}.
   */
  void reportIfEnded(boolean closed) {
    boolean acknowledged = session.getAcknowledgedCount() >= lastMessageCount;
    if (timedBytes > 0 && (acknowledged || closed)) {
      context
          .batchSizer()
          .recordBatch(timedBytes, context.getNowMicros() - startMicros, acknowledged);
      timedBytes = 0;
    }
  }
}
