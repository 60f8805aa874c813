package org.vikela.core.message.exchange;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.facility.SecondReceipt;
import org.vikela.core.message.relay.Relay;

/** Decides when a note that one member of a facility has shown is routed again. */
record ReroutingPolicy(DeviceClock clock, Relay relay) {
  /** A delivered note waits for its second receipt during the first third of its lifetime. */
  private static final int LIFETIME_PER_SUSPENSION = 3;

  /**
   * Returns whether {@code copy} is delivered and gets no carriers, as nothing suggests a loss: its
   * facility has lost no disk, and its second receipt is not late (journal/facility-wipes.md).
   */
  boolean isSuspended(Copy copy) {
    long createdMicros = copy.getCreatedMicros();
    long suspensionMicros =
        Math.min(
            (copy.getExpiryMicros() - createdMicros) / LIFETIME_PER_SUSPENSION,
            SecondReceipt.GRACE_MICROS);
    return relay.receipts().isDelivered(copy)
        && clock.getAgeMicros() - createdMicros < suspensionMicros
        && !relay.receipts().mayBeLost(copy);
  }
}
