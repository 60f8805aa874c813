package org.vikela.core.narrowband;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Tells a link's receiver how long each message waited at its sender, so that a note's age includes
 * an outage. Each message starts with a varint of the seconds since the previous one was queued,
 * and each request states the sender's present time. Only differences on one age clock are used, so
 * the result is a lower bound.
 */
final class QueueClock {
  private final DeviceClock clock;
  private final long startMicros;
  private long queuedSeconds;
  private long peerQueuedSeconds;

  /** The peer's time in its last request, and when that arrived. */
  private long peerStatedSeconds;

  private long statementMicros;

  QueueClock(DeviceClock clock) {
    this.clock = clock;
    startMicros = clock.getAgeMicros();
  }

  /** Returns this end's time, which starts with the link. */
  long getSeconds() {
    return (clock.getAgeMicros() - startMicros) / Micros.SECOND;
  }

  ByteWriter stampMessage() {
    long previousSeconds = queuedSeconds;
    queuedSeconds = getSeconds();
    return new ByteWriter().writeVarint(queuedSeconds - previousSeconds);
  }

  void recordPeerTime(int seconds) {
    peerStatedSeconds = seconds;
    statementMicros = clock.getAgeMicros();
  }

  /**
   * Reads the stamp of a {@code message} that began to arrive at {@code arrivalMicros}, and returns
   * a time on the age clock by which it was queued.
   */
  long readQueuedMicros(ByteReader message, long arrivalMicros) {
    peerQueuedSeconds += message.readBounded(Integer.MAX_VALUE);
    // Both times were rounded down.
    long waitSeconds = peerStatedSeconds - peerQueuedSeconds - 1;
    return waitSeconds <= 0
        ? arrivalMicros
        : Math.max(
            startMicros, Math.min(arrivalMicros, statementMicros - waitSeconds * Micros.SECOND));
  }
}
