package org.vikela.core.message;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.HandoverStatus;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Whereabouts;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.TakerLog;
import org.vikela.core.message.exchange.HandoverScheduler;
import org.vikela.core.message.relay.OwnCopies;

/** The app's interface to the takers of its notes, and to manual handovers. */
public final class Handovers {
  private final Membership membership;
  private final OwnCopies ownCopies;
  private final TakerLog takers;
  private final HandoverScheduler scheduler;

  Handovers(
      Membership membership, OwnCopies ownCopies, TakerLog takers, HandoverScheduler scheduler) {
    this.membership = membership;
    this.ownCopies = ownCopies;
    this.takers = takers;
    this.scheduler = scheduler;
  }

  /** Returns null unless {@code entry} is in state {@code SAVED}. */
  public @Nullable Whereabouts findWhereabouts(OutboxEntry entry) {
    Copy copy = entry.state() == OutboxState.SAVED ? ownCopies.findNote(entry.messageId()) : null;
    return copy == null
        ? null
        : takers.readWhereabouts(copy, ownCopies.findCopyLimit(copy), membership);
  }

  /**
   * Cancels any handover, and scans continuously for a minute so that the user can pick a taker.
   */
  public void startScan() {
    scheduler.cancelHandover();
    scheduler.startScan();
  }

  /** Returns the number of urgent notes that a handover would offer. Reads every own copy. */
  public int countUrgentNotes() {
    return (int)
        ownCopies.listUrgentNotes().stream()
            .filter(copy -> !copy.isFragment() && ownCopies.isSaved(copy))
            .count();
  }

  public long getRemainingScanMicros() {
    return scheduler.getRemainingScanMicros();
  }

  /**
   * Starts to give the device {@code takerId} a copy of each pending urgent note, of its
   * predecessors and of their attachments, whatever the router decides.
   *
   * @throws RequestRejectedException if {@code takerId} is not another enrolled device, or no
   *     urgent note is pending
   */
  public void startHandover(String takerId) {
    Member taker = membership.findMember(takerId);
    if (taker == null) {
      throw membership.rejectUnknown("device_id '" + takerId + "'");
    } else if (taker.isFacility()
        || taker.revoked()
        || taker.index() == membership.getSelf().index()) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.INVALID,
          "device_id '"
              + takerId
              + "' is a facility, a revoked device or this device; name another enrolled device");
    }
    scheduler.startHandover(taker);
  }

  public void cancelHandover() {
    scheduler.cancelHandover();
  }

  /** Returns null if no handover was started since the device loaded, or it was cancelled. */
  public @Nullable HandoverStatus findStatus() {
    return scheduler.findStatus();
  }
}
