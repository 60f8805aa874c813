package org.vikela.core.message.exchange;

import java.util.List;
import java.util.function.Predicate;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;

/**
 * Decides what one session sends next. While an undelivered urgent note is queued, or either end
 * waits for the other to move one, nothing else takes the link: no other body, rumor or member's
 * copy, and no later channel's batch (journal/session-scheduling.md).
 */
final class SessionScheduler {
  /**
   * An urgent backlog, or urgent notes that keep arriving, would reserve the link for ever. The
   * other work therefore gets one batch after this many {@link UrgentExpectation#countUnits units}.
   */
  private static final int MAX_RESERVED_UNITS = 4;

  private final Session session;
  private final OfferSender offers;
  private final TransferSender transfers;
  private final List<? extends RumorSender> topics;
  private final boolean peerReleasesLink;
  private final TransferReceiver receiver;
  private final TransitExchange transit;
  private final MemberSync memberSync;
  private final Predicate<EnergyUse> hasEnergyFor;

  /** The count of urgent units when the other work last had its turn. */
  private long sharedUnitCount;

  /** Whether the last call of {@link #sendBatch} left no turn to the other work. */
  private boolean reserved;

  /** Whether the last batch was of roster entries that a refused urgent note may need. */
  private boolean sendingRoster;

  SessionScheduler(
      Session session,
      PeerExchange.Senders senders,
      boolean peerReleasesLink,
      TransferReceiver receiver,
      TransitExchange transit,
      MemberSync memberSync,
      Predicate<EnergyUse> hasEnergyFor) {
    this.session = session;
    offers = senders.offers();
    transfers = senders.transfers();
    topics = senders.topics();
    this.peerReleasesLink = peerReleasesLink;
    this.receiver = receiver;
    this.transit = transit;
    this.memberSync = memberSync;
    this.hasEnergyFor = hasEnergyFor;
  }

  /**
   * An urgent note that needs no offer goes first. The first offers of rumors share the notes'
   * round trip, as they are small.
   */
  void sendOpeningOffers() {
    if (transfers.hasUrgentBody() && !session.getPlan().isPersistent()) {
      transfers.sendBatch(TrafficClass.URGENT);
    }
    offers.sendPage();
    topics.forEach(RumorSender::sendPage);
  }

  void sendOffers() {
    offers.sendPage();
    if (!isReserved()) {
      topics.forEach(RumorSender::sendPage);
    }
  }

  /** Sends the next batch of notes with what may accompany it. Returns whether it sent a body. */
  boolean sendBatch() {
    offers.offerOpeningCopyIfDue();
    boolean batchSent = sendUrgentBatch();
    reserved = isReserved();
    if (!reserved) {
      if (!batchSent || isTurnDue()) {
        batchSent |= transfers.sendBatch(TrafficClass.REPLICA_BACKLOG);
      }
      sharedUnitCount = countUrgentUnits();
      batchSent = sendOtherWork(batchSent);
    }
    releaseLinkIfUnused(batchSent);
    transfers.sendCosts();
    return batchSent;
  }

  private void releaseLinkIfUnused(boolean batchSent) {
    UrgentExpectation expectation = transfers.getExpectation();
    boolean bodiesFollow =
        transfers.isAwaitingResult() || (batchSent && transfers.getQueuedBytes() > 0);
    if (expectation.mayExpectBody()
        && !transfers.hasUrgentBacklog()
        && !offers.isAwaitingUrgentAnswer()
        && !(expectation.isLastBodyUrgent() && bodiesFollow)) {
      session.send(Channel.MESSAGE, MessageType.RELEASE.createMessage());
      expectation.onReleased();
    }
  }

  private boolean sendUrgentBatch() {
    boolean batchSent = transit.sendBatch(true, hasEnergyFor);
    if (batchSent || isReserved()) {
      batchSent |=
          transfers.sendBatch(
              transfers.hasUrgentBacklog() ? TrafficClass.BACKLOG : TrafficClass.URGENT);
      offers.sendPage();
    }
    // The peer may lack the roster entry of the note's sender, or its facility's key.
    sendingRoster = !batchSent && transfers.wasUrgentNoteRefused() && session.sendRosterBatch();
    return batchSent || sendingRoster;
  }

  /** Once {@code notesSent}, only control records and a member's urgent items follow. */
  private boolean sendOtherWork(boolean notesSent) {
    boolean batchSent = notesSent;
    receiver.sendOwnReports();
    batchSent |= receiver.sendDeferredReceipts();
    offers.sendPage();
    topics.forEach(RumorSender::sendPage);
    batchSent |= memberSync.sendBatch(batchSent || isAwaitingReply(), hasEnergyFor);
    return batchSent || (!isAwaitingReply() && transit.sendBatch(false, hasEnergyFor));
  }

  /** Sends the next fragments, once no earlier channel has data. Returns whether it sent any. */
  boolean sendFragments() {
    boolean batchSent = transfers.sendBatch(TrafficClass.ATTACHMENT_REPLICA);
    if (!batchSent) {
      // Fragments that were dropped from the queue may have held back the next page.
      offers.sendPage();
    }
    return batchSent;
  }

  /** Returns whether the later channels must hold their batches. */
  boolean isAwaitingReply() {
    return offers.isAwaitingAnswer()
        || transfers.isAwaitingResult()
        || reserved
        || transfers.isPaused();
  }

  /** Returns whether an urgent note has yet to cross the session, in either direction. */
  boolean hasUrgentWork() {
    return offers.hasUrgentCopy()
        || transfers.hasUrgentBody()
        || isAwaitingUrgentReply()
        || transfers.hasUrgentRecordInFlight();
  }

  /** Returns whether only urgent notes may use the link. */
  boolean isReserved() {
    return transfers.hasUrgentBody()
        || sendingRoster
        || (!isTurnDue()
            && (offers.hasUrgentCopy() || transfers.hasUrgentBacklog() || isAwaitingUrgentReply()));
  }

  private boolean isTurnDue() {
    return countUrgentUnits() - sharedUnitCount > MAX_RESERVED_UNITS;
  }

  private boolean isAwaitingUrgentReply() {
    return offers.isAwaitingUrgentAnswer()
        || transfers.isAwaitingUrgentResult()
        || transfers.getArbiter().hasPeerUrgentBody()
        || (peerReleasesLink && receiver.isAwaitingUrgentNote());
  }

  private long countUrgentUnits() {
    return transfers.getExpectation().countUnits() + receiver.getExpectation().countUnits();
  }
}
