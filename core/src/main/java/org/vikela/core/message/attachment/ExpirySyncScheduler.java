package org.vikela.core.message.attachment;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntConsumer;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Timers;

/**
 * Requests a sync with the other members when a facility's note expires without its attachments.
 * These stay pending until that sync, and connected members with no changes start none.
 */
final class ExpirySyncScheduler {
  private record Expiry(long ageMicros, int sender, long messageId) {}

  private final DeviceClock clock;
  private final Membership membership;
  private final AttachmentStore store;
  private final IntConsumer syncRequester;
  private final Timers.Timer timer;
  private final Queue<Expiry> expiries =
      new PriorityQueue<>(Comparator.comparingLong(Expiry::ageMicros));

  /** {@code syncRequester} gets the index of the facility. */
  ExpirySyncScheduler(
      Kernel kernel, Membership membership, AttachmentStore store, IntConsumer syncRequester) {
    clock = kernel.getClock();
    this.membership = membership;
    this.store = store;
    this.syncRequester = syncRequester;
    timer = kernel.getTimers().createTimer(this::requestDueSyncs);
    if (!membership.listFacilities(membership.getSelf().index()).isEmpty()) {
      store.listSets(this::isIncomplete).forEach(this::scheduleSync);
    }
  }

  /** Ignores a {@code set} that is complete, expired or shared by no facility. */
  void scheduleSync(AttachmentSet set) {
    long remainingMicros = set.getRemainingMicros(clock);
    if (remainingMicros >= 0 && isIncomplete(set)) {
      expiries.add(
          new Expiry(clock.getAgeMicros() + remainingMicros + 1, set.sender, set.messageId));
      timer.scheduleAtAge(expiries.element().ageMicros());
    }
  }

  private void requestDueSyncs() {
    while (!expiries.isEmpty() && expiries.element().ageMicros() <= clock.getAgeMicros()) {
      Expiry expiry = expiries.remove();
      AttachmentSet set = store.findSet(expiry.sender(), expiry.messageId());
      if (set != null && set.getRemainingMicros(clock) >= 0) {
        scheduleSync(set);
      } else if (set != null && isIncomplete(set)) {
        set.listSharingFacilities(membership).forEach(syncRequester::accept);
      }
    }
    if (!expiries.isEmpty()) {
      timer.scheduleAtAge(expiries.element().ageMicros());
    }
  }

  private boolean isIncomplete(AttachmentSet set) {
    return set.linked
        && !set.erased
        && (set.expectsMoreSlots() || !set.slots.values().stream().allMatch(Slot::isStored))
        && !set.listSharingFacilities(membership).isEmpty();
  }
}
