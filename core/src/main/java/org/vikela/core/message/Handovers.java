package org.vikela.core.message;

import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.advice.Advice;
import org.vikela.core.advice.Advisor;
import org.vikela.core.advice.PendingNote;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.HandoverStatus;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Whereabouts;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.TakerLog;
import org.vikela.core.message.exchange.HandoverScheduler;
import org.vikela.core.message.exchange.MessageProtocol;
import org.vikela.core.message.relay.OwnCopies;

/** The app's interface to the takers of its notes, to advice on others, and to manual handovers. */
public final class Handovers {
  private final Membership membership;
  private final OwnCopies ownCopies;
  private final TakerLog takers;
  private final MessageProtocol protocol;
  private final SentCorrections corrections;
  private final Advisor advisor;
  private final HandoverScheduler scheduler;

  Handovers(
      Membership membership,
      OwnCopies ownCopies,
      TakerLog takers,
      MessageProtocol protocol,
      SentCorrections corrections,
      Advisor advisor) {
    this.membership = membership;
    this.ownCopies = ownCopies;
    this.takers = takers;
    this.protocol = protocol;
    this.corrections = corrections;
    this.advisor = advisor;
    scheduler = protocol.getHandovers();
  }

  /** Returns null unless {@code entry} is in state {@code SAVED}. */
  public @Nullable Whereabouts findWhereabouts(OutboxEntry entry) {
    Copy copy = entry.state() == OutboxState.SAVED ? ownCopies.findNote(entry.messageId()) : null;
    return copy == null
        ? null
        : takers.readWhereabouts(copy, ownCopies.findCopyLimit(copy), membership);
  }

  /**
   * Returns what would speed up the note of {@code entry}. That is null unless the note is urgent,
   * is still valid, and has neither a receipt nor a live path.
   */
  public @Nullable Advice findAdvice(OutboxEntry entry) {
    boolean pending =
        entry.priority() == Priority.URGENT
            && entry.state() == OutboxState.SAVED
            && !entry.isRecalled()
            && corrections.findCorrectionId(entry.messageId()) == null;
    Copy copy = pending ? ownCopies.findNote(entry.messageId()) : null;
    Member destination = copy == null ? null : membership.findMember(copy.getDestination());
    if (copy == null
        || destination == null
        || destination.revoked()
        || protocol.hasLivePath(destination.index())) {
      return null;
    }
    return advisor.findAdvice(
        new PendingNote(
            destination,
            entry.ttlMicros() - entry.age().estimateMicros(),
            takers
                .readWhereabouts(copy, ownCopies.findCopyLimit(copy), membership)
                .takers()
                .stream()
                .map(Whereabouts.Taker::member)
                .filter(Member::isActiveDevice)
                .collect(Collectors.toList()),
            copy.getTokenCount() > 1,
            protocol.hasUplinkPath()));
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
