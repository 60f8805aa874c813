package org.vikela.core.message.exchange;

import java.util.HashMap;
import java.util.Map;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;

/**
 * Limits the relayed copies that one metered peer has placed here. The buffer's own quota is by
 * sender, whom a carrier cannot verify, so one handset could otherwise fill a hub. Soft state.
 */
final class SourceQuotas {
  /** An eighth of the buffer. Urgent notes may use twice as much. */
  private static final long ROUTINE_BYTES = 64L << 20;

  /** Bounds the number of copies to the same share. */
  private static final long MIN_CHARGE_BYTES = 4 << 10;

  private static final int MIN_SWEEP_COUNT = 16;
  private static final long SWEEP_INTERVAL_MICROS = Micros.SECOND;

  private final CopyBuffer buffer;
  private final DeviceClock clock;
  private final Map<Integer, Quota> quotasByPeer = new HashMap<>();

  SourceQuotas(CopyBuffer buffer, DeviceClock clock) {
    this.buffer = buffer;
    this.clock = clock;
  }

  Quota openQuota(int peerIndex) {
    return quotasByPeer.computeIfAbsent(peerIndex, Quota::new);
  }

  private boolean hasDeparted(long messageId) {
    Copy copy = buffer.findCopy(messageId);
    return copy == null || buffer.getSpace().isDelivered(copy);
  }

  /**
   * What one peer has placed. Copies that have left or are delivered are subtracted in amortized
   * constant time.
   */
  final class Quota {
    private final int peerIndex;
    private final Map<Long, Long> chargesById = new HashMap<>();
    private long chargedBytes;
    private int sweepCount = MIN_SWEEP_COUNT;
    private long nextSweepMicros = Long.MIN_VALUE;

    private Quota(int peerIndex) {
      this.peerIndex = peerIndex;
    }

    /** {@code stagedBytes} is the size of the bodies that wait for their tokens. */
    boolean canAdmit(boolean urgent, long stagedBytes) {
      long limitBytes = ROUTINE_BYTES * (urgent ? 2 : 1) - stagedBytes;
      if (chargedBytes >= limitBytes && clock.getMonotonicMicros() >= nextSweepMicros) {
        removeDeparted();
      }
      return chargedBytes < limitBytes;
    }

    void chargeCopy(long messageId, int sizeBytes) {
      long chargeBytes = Math.max(MIN_CHARGE_BYTES, sizeBytes);
      chargedBytes += chargesById.put(messageId, chargeBytes) == null ? chargeBytes : 0;
      if (chargesById.size() >= sweepCount) {
        removeDeparted();
      }
    }

    void onSessionClosed() {
      if (chargesById.size() < MIN_SWEEP_COUNT) {
        removeDeparted();
      }
      if (chargesById.isEmpty()) {
        quotasByPeer.remove(peerIndex);
      }
    }

    private void removeDeparted() {
      chargesById.keySet().removeIf(SourceQuotas.this::hasDeparted);
      chargedBytes = chargesById.values().stream().mapToLong(Long::longValue).sum();
      sweepCount = Math.max(MIN_SWEEP_COUNT, 2 * chargesById.size());
      nextSweepMicros = clock.getMonotonicMicros() + SWEEP_INTERVAL_MICROS;
    }
  }
}
