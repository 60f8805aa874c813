package org.vikela.replay.state;

import java.util.List;
import org.vikela.replay.time.EventQueue;

/**
 * A narrowband modem, which continues from one stay to the next. Times are true times.
 *
 * @param readyMicros when the device learns of the modem, or never while it is off
 * @param carriers the modem's own and others' frames, until the latency after their ends
 */
public record TransceiverState(long readyMicros, List<Carrier> carriers) {
  public static final TransceiverState INITIAL = new TransceiverState(EventQueue.NEVER, List.of());

  /** What becomes of a frame at one modem. The first cause of a loss stands. */
  public enum Outcome {
    HEARD,
    /** The link's loss rate or its end took the frame, or the receiver was off. */
    LOST,
    /** The frame overlapped another, or a transmission of the receiver. */
    COLLIDED
  }

  /** A frame that occupies the channel at a modem. */
  public record Carrier(
      int sender, long startMicros, long endMicros, byte[] bytes, Outcome outcome) {
    public boolean overlaps(Carrier other) {
      return startMicros < other.endMicros && other.startMicros < endMicros;
    }

    /** Returns this frame with {@code cause} as its outcome, unless it is lost already. */
    public Carrier withLoss(Outcome cause) {
      return outcome == Outcome.HEARD
          ? new Carrier(sender, startMicros, endMicros, bytes, cause)
          : this;
    }
  }
}
