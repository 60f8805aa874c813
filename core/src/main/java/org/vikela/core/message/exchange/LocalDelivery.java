package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.outbox.FacilityOutbox;
import org.vikela.core.message.relay.NoteIntake;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.message.relay.Reply;

/**
 * Delivers the copies that a member holds for its own facility: those that it wrote, and those that
 * it carried when it joined. One that must wait stays a copy, and is tried periodically and after
 * each inbox change.
 */
final class LocalDelivery {
  private static final int MAX_BYTES_PER_COMMIT = 1 << 20;
  private static final long RETRY_MICROS = 10 * Micros.MINUTE;

  private final DeviceClock clock;
  private final Membership membership;
  private final Relay relay;
  private final NoteIntake intake;
  private final Timers.Timer timer;
  private final Set<Copy> undelivered = new TreeSet<>(Copy.SEND_ORDER);

  LocalDelivery(Kernel kernel, Membership membership, Relay relay, NoteIntake intake) {
    this.membership = membership;
    this.relay = relay;
    this.intake = intake;
    clock = kernel.getClock();
    timer = kernel.getTimers().createTimer(this::deliverCopies);
    membership.listFacilities(membership.getSelf().index()).forEach(this::addCopiesFor);
    membership.addListener(this::addCopiesFor);
  }

  void addCopies(List<Copy> copies) {
    for (Copy copy : copies) {
      if (intake.isForThisDevice(copy.getStream()) && undelivered.add(copy)) {
        scheduleAttempt();
      }
    }
  }

  void scheduleAttempt() {
    if (!undelivered.isEmpty()) {
      timer.scheduleAfter(0);
    }
  }

  private void addCopiesFor(Member destination) {
    addCopies(relay.buffer().getCopies(destination.index()));
  }

  private void deliverCopies() {
    int deliveredBytes = 0;
    for (Copy copy : new ArrayList<>(undelivered)) {
      if (copy.getTokenCount() == 0 || !intake.isForThisDevice(copy.getStream())) {
        undelivered.remove(copy);
      } else if (relay.shared().entries().findDelivery(copy.getMessageId()) != null
          && !relay.shared().entries().needsRepair(copy.getMessageId())) {
        // No peer offers this copy to a member who has become the only one.
        intake.issueSoleReceiptIfDue(copy.getStream(), copy.getMessageId());
        undelivered.remove(copy);
      } else if (deliveredBytes >= MAX_BYTES_PER_COMMIT) {
        timer.scheduleAfter(Micros.MILLISECOND);
        return;
      } else if (deliverCopy(copy)) {
        undelivered.remove(copy);
        deliveredBytes += copy.getSizeBytes();
      }
    }
    if (!undelivered.isEmpty()) {
      timer.scheduleAfter(RETRY_MICROS);
    }
  }

  private boolean deliverCopy(Copy copy) {
    FacilityOutbox outbox = relay.outbox().getFacilities();
    if (relay.buffer().isOwn(copy)
        && copy.equals(outbox.findOldestPending(copy.getDestination()))) {
      relay
          .inbox()
          .acceptOldestPending(
              copy.getSender(), copy.getMessageId(), outbox.findReceipted(copy.getDestination()));
    }
    Reply reply =
        intake.receiveNote(
            relay.buffer().readNote(copy),
            copy.getAge(clock),
            clock.getAgeMicros(),
            copy.isUrgent(),
            0,
            membership.getSelf().index());
    return !reply.isRefusal() && !reply.isStaged();
  }
}
