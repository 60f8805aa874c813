package org.vikela.replay.cluster.replayer;

import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.handset.HandsetRequest;

/**
 * The intervals that the paced clock skipped when it adopted a peer's time. Devices are off during
 * them, so that their age clocks do not count time that never passed for a client. Thread-safe.
 */
final class ClockJumps {
  /** A shorter jump is the jitter of the clock messages, and does not justify a reboot. */
  private static final int MIN_JUMP_WALL_MILLIS = 100;

  private final NavigableMap<Long, Long> endMicrosByStart = new ConcurrentSkipListMap<>();
  private final long minJumpMicros;
  private volatile boolean recording;

  ClockJumps(Timing timing) {
    minJumpMicros = timing.toVirtualMicros(MIN_JUMP_WALL_MILLIS);
  }

  /**
   * Called once a client may have started a lifetime. Until then devices run through a jump, so
   * that the results of a run without clients do not depend on which replayer started first.
   */
  void startRecording() {
    recording = true;
  }

  boolean isRecording() {
    return recording;
  }

  /** Called before the clock moves. Returns whether the devices must reboot. */
  boolean recordJump(long startMicros, long endMicros) {
    boolean recorded = recording && endMicros - startMicros > minJumpMicros;
    if (recorded) {
      endMicrosByStart.put(startMicros, endMicros);
    }
    return recorded;
  }

  /**
   * Returns when the device may boot again, if {@code request} is within a jump or would continue
   * across one from the device's request at {@code previousMicros}.
   */
  OptionalLong findRetryMicros(long previousMicros, HandsetRequest request) {
    Map.Entry<Long, Long> jump = endMicrosByStart.lowerEntry(request.timeMicros());
    if (jump == null) {
      return OptionalLong.empty();
    }
    boolean continuesAcross = previousMicros <= jump.getKey() && !request.reboot();
    return continuesAcross || request.timeMicros() < jump.getValue()
        ? OptionalLong.of(Math.max(jump.getValue(), request.timeMicros() + 1))
        : OptionalLong.empty();
  }
}
