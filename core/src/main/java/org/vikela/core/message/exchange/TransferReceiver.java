package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Age;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.note.Holding;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.IdPrefix;
import org.vikela.core.message.note.Placeholder;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.message.relay.NoteIntake;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.message.relay.Reply;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Answers the peer's offers, stages its bodies in memory, and stores each when its tokens arrive.
 * The session's cipher rejects a repeated frame, so no token is credited twice.
 */
final class TransferReceiver {
  /** Above what a giver of this version has in flight. */
  private static final int MAX_STAGED_BYTES = 3 << 20;

  private static final int MAX_STAGED_COUNT = 4 * OfferSender.MAX_PAGE_SIZE;

  private final Session session;
  private final int peerIndex;
  private final AnnouncementSender announcements;
  private final NoteIntake intake;
  private final KeyCache keys;
  private final CursorSender cursors;
  private final ReceiptSender receiptSender;
  private final AgeCodec ages;
  private final Predicate<EnergyUse> hasEnergyFor;
  private final IntConsumer arrivalListener;
  private final LongConsumer sealedIdListener;
  private final FreeSpaceMonitor freeSpace;
  private final UploadClaims claims;
  private final NoteDeltaCodec codec = new NoteDeltaCodec();
  private final Deque<StagedBody> staged = new ArrayDeque<>();
  private final Set<Integer> pinnedDestinations = new HashSet<>();
  private final UrgentExpectation expectation = new UrgentExpectation();
  private SourceQuotas.@Nullable Quota quota;
  private int stagedBytes;
  private long tokenRecordCount;
  private boolean mayGetTokens;

  /** Notes for this device that were accepted and have not arrived. */
  private int awaitedCount;

  /**
   * {@code arrivalListener} gets the sender of each note that arrives for this device. {@code
   * sealedIdListener} gets its sealed id, and that of each offer for this device's facility.
   */
  TransferReceiver(
      Session session,
      AnnouncementSender announcements,
      NoteIntake intake,
      KeyCache keys,
      CursorSender cursors,
      ReceiptSender receiptSender,
      AgeCodec ages,
      Predicate<EnergyUse> hasEnergyFor,
      IntConsumer arrivalListener,
      LongConsumer sealedIdListener,
      FreeSpaceMonitor freeSpace,
      UploadClaims claims) {
    this.session = session;
    this.announcements = announcements;
    this.intake = intake;
    this.keys = keys;
    this.cursors = cursors;
    this.receiptSender = receiptSender;
    this.ages = ages;
    this.hasEnergyFor = hasEnergyFor;
    this.arrivalListener = arrivalListener;
    this.sealedIdListener = sealedIdListener;
    this.freeSpace = freeSpace;
    this.claims = claims;
    peerIndex = session.getPeer().index();
  }

  /**
   * If the link is {@code reserved} for urgent notes, the answer's second receipts follow later.
   */
  void onOffer(ByteReader message, boolean reserved) {
    receiptSender.setDeferring(reserved);
    ByteWriter answer = MessageType.ANSWER.createMessage();
    List<Reply> replies = new ArrayList<>();
    boolean wholeIds = message.readBoolean();
    int remainingCount = OfferSender.MAX_PAGE_SIZE;
    for (int groupCount = message.readBounded(remainingCount); groupCount > 0; groupCount--) {
      long groupCode = message.readVarint();
      boolean direct = (groupCode & 1) != 0;
      TrafficClass trafficClass =
          TrafficClass.ofCode((groupCode & ~OfferSender.FACILITY_FLAG) >>> 1);
      boolean affordable = hasEnergyFor.test(trafficClass.getEnergyUse(direct));
      int prefix = 0;
      for (int count = message.readBounded(remainingCount); count > 0; count--) {
        remainingCount--;
        Reply reply;
        if (direct) {
          reply =
              answerDirectOffer(message.readLong(), (groupCode & OfferSender.FACILITY_FLAG) != 0);
        } else if (wholeIds) {
          long messageId = message.readLong();
          reply =
              declineIfCovered(intake.answerRelayOffer(messageId), IdIndex.getPrefix(messageId));
          if (session.getPlan().isMetered()
              && reply.equals(Reply.ACCEPTED)
              && !claims.claimNote(messageId, peerIndex, trafficClass == TrafficClass.URGENT)) {
            reply = Reply.REFUSED;
          }
        } else {
          prefix = IdPrefix.read(message, prefix);
          reply = answerPrefix(prefix);
        }
        mayGetTokens |= reply.tokenCount() > 0;
        (affordable || !reply.isAcceptance() ? reply : Reply.REFUSED).write(answer);
        replies.add(reply);
        if (affordable) {
          expectation.recordAnswer(trafficClass, reply);
        }
      }
    }
    receiptSender.setDeferring(false);
    expectation.recordPageEnd();
    session.send(Channel.MESSAGE, Holding.writeTrailer(answer, replies, Reply::holding));
  }

  void onBodies(ByteReader message) {
    List<Optional<StagedBody>> bodies = new ArrayList<>();
    List<SealedNote> notes = new ArrayList<>();
    for (int count = message.readBounded(OfferSender.MAX_PAGE_SIZE); count > 0; count--) {
      Age age = intake.addStepDelay(Age.read(message));
      Optional<NoteDeltaCodec.Entry> entry = Optional.ofNullable(codec.readNote(message, keys));
      entry.ifPresent(found -> notes.add(found.note()));
      long stampMicros = session.getMessageStampMicros();
      bodies.add(
          entry.map(found -> new StagedBody(found.note(), age, stampMicros, found.urgent())));
    }
    List<Reply> replies = new ArrayList<>();
    intake.runWithOpenedNotes(
        notes,
        () -> {
          for (Optional<StagedBody> body : bodies) {
            replies.add(body.map(this::receiveBody).orElse(Reply.INCOMPLETE));
            expectation.recordBody(
                body.map(StagedBody::urgent).orElse(false),
                body.map(found -> found.note().bytes().length).orElse(0));
          }
        });
    sendResult(replies);
  }

  void setQuota(SourceQuotas.Quota peerQuota) {
    quota = peerQuota;
  }

  UrgentExpectation getExpectation() {
    return expectation;
  }

  /** Returns whether the peer has yet to send an urgent body, or the tokens of one. */
  boolean isAwaitingUrgentNote() {
    return expectation.expectsBody() || (expectation.isLastBodyUrgent() && !staged.isEmpty());
  }

  /** Sends a batch of the receipts that answers have deferred, and returns whether more remain. */
  boolean sendDeferredReceipts() {
    return receiptSender.sendDeferred();
  }

  /**
   * Delivers or forwards a body in transit. Its receipts are returned as new rumors, because the
   * body proves that the sender lacks one, even if it once arrived there.
   */
  void onTransit(ByteReader message, TransitExchange transit, Membership membership, Relay relay) {
    Topic receipts = relay.receipts();
    TransitBuffer.Body body = transit.readBody(message, intake);
    SealedNote note = body.getNote();
    StreamId stream = note.header().stream();
    if (body.claim() != null && intake.isForThisDevice(stream)) {
      body.claim().applyIfValid(note, membership, relay.inbox());
    }
    Reply reply = receiveWithoutToken(body.staged());
    Rumor receipt = intake.findReceipt(note.getMessageId());
    if (receipt != null && receipt.getHash().equals(note.hash())) {
      Rumor renewed =
          new Rumor(receipt.getContent(), stream.sender(), receipt.isUrgent())
              .setHolding(receipt.getHolding());
      renewed.addTokens(receipt.getPeerTokenCount());
      session.send(Channel.MESSAGE, RumorRecords.encodeRumors(receipts, List.of(renewed)));
      intake.listSecondReceipts(note, receipt).forEach(receiptSender::sendSecondReceiptAsNew);
    }
    if (reply.secret().length == 0
        && reply.kind() != Reply.Kind.REFUSED
        && !intake.isForThisDevice(stream)) {
      transit.forwardBody(body);
    }
  }

  void onTokens(ByteReader message) {
    tokenRecordCount++;
    List<Reply> replies = new ArrayList<>();
    for (int count = message.readBounded(staged.size()); count > 0; count--) {
      StagedBody body = staged.remove();
      stagedBytes -= body.note().bytes().length;
      replies.add(receiveTokens(message, body.note().getMessageId(), body));
    }
    for (int count = message.readBounded(OfferSender.MAX_PAGE_SIZE); count > 0; count--) {
      replies.add(receiveTokens(message, message.readLong(), null));
    }
    sendResult(replies);
  }

  void onPlaceholder(ByteReader message) {
    intake.receivePlaceholder(Placeholder.read(message));
  }

  void onPin(ByteReader message) {
    for (int count = message.readBounded(Member.MAX_VERSION); count > 0; count--) {
      int destination = message.readBounded(Member.MAX_VERSION);
      if (pinnedDestinations.size() < OfferSender.MAX_PAGE_SIZE
          && pinnedDestinations.add(destination)) {
        intake.pinCopies(peerIndex, destination);
      }
    }
  }

  void onClosed(Settlement settlement) {
    if (quota != null) {
      quota.onSessionClosed();
    }
    if (mayGetTokens) {
      settlement.recordReadCount(session, tokenRecordCount);
    }
  }

  /** Reports this device's cursors once the peer's notes for it have arrived. */
  void sendOwnReports() {
    if (awaitedCount == 0) {
      cursors.sendOwnReports();
    }
  }

  private Reply answerDirectOffer(long messageId, boolean forFacility) {
    Reply reply =
        forFacility ? answerFacilityOffer(messageId) : intake.answerDirectOffer(messageId);
    Rumor receipt = intake.findReceipt(messageId);
    if (receipt != null) {
      cursors.onNoteBrought(receipt.getTarget());
    }
    if (reply.isRefusal()) {
      freeSpace.recordRefusal(peerIndex);
    }
    awaitedCount += reply.isAcceptance() ? 1 : 0;
    return reply;
  }

  private Reply answerFacilityOffer(long messageId) {
    sealedIdListener.accept(messageId);
    List<Rumor> completions =
        receiptSender.sendCompletionReceipts(IdIndex.getPrefix(messageId), true);
    return intake.answerFacilityOffer(messageId, completions, receiptSender::sendOwnSecondReceipt);
  }

  /** A receipt is preferred to a report, as it is smaller and may reach the sender. */
  private Reply declineIfCovered(Reply reply, int prefix) {
    receiptSender.sendReceiptOfHeldNote(prefix, reply);
    receiptSender.sendCompletionReceipts(prefix, false);
    receiptSender.sendKnownSecondReceipt(prefix, reply);
    return reply.isAcceptance() && cursors.sendCoveringReport(prefix) ? Reply.COVERED : reply;
  }

  /** Only carriers use cached keys, so a false key cannot keep a note from its destination. */
  private Reply answerPrefix(int prefix) {
    Reply reply = declineIfCovered(intake.answerRelayOfferByPrefix(prefix), prefix);
    return reply.equals(Reply.ACCEPTED) && keys.hasKey(IdPrefix.getKeyTag(prefix))
        ? Reply.KEY_KNOWN
        : reply;
  }

  private Reply receiveWithoutToken(StagedBody body) {
    Reply reply =
        intake.receiveNote(
            body.note(), body.age(), body.stampMicros(), body.urgent(), 0, peerIndex);
    StreamId stream = body.note().header().stream();
    if (body.note().header().isAttachment()) {
      receiptSender.sendCompletionReceipts(
          IdIndex.getPrefix(body.note().getMessageId()), intake.isForThisDevice(stream));
    }
    if (reply.isRefusal() && intake.isForThisDevice(stream)) {
      freeSpace.recordRefusal(peerIndex);
    }
    if (reply.kind() == Reply.Kind.REFUSED) {
      announcements.sendAnnouncement(stream.destination(), stream.destinationIncarnation());
    } else if (intake.isForThisDevice(stream)) {
      session.proveCommit();
      arrivalListener.accept(stream.sender());
      cursors.onNoteBrought(stream.sender());
      sealedIdListener.accept(body.note().getMessageId());
    }
    return reply;
  }

  private Reply receiveBody(StagedBody body) {
    if (body.note().header().isAttachment()) {
      session.markAttachmentsStarted();
    }
    // A repeated body that counted as progress would end the backoff after a cut.
    boolean repeated = intake.hasReceived(body.note());
    Reply reply = receiveWithoutToken(body);
    if (reply.secret().length > 0 && !repeated) {
      session.recordProgress();
    }
    if (reply.kind() != Reply.Kind.REFUSED
        && intake.isForThisDevice(body.note().header().stream())) {
      awaitedCount = Math.max(0, awaitedCount - 1);
    }
    if (!reply.isStaged()) {
      return reply;
    } else if (stagedBytes >= MAX_STAGED_BYTES || staged.size() >= MAX_STAGED_COUNT) {
      return Reply.REFUSED;
    } else if (quota != null
        && reply.isAcceptance()
        && !quota.canAdmit(body.urgent(), stagedBytes)) {
      return Reply.OVER_QUOTA;
    }
    staged.add(body);
    stagedBytes += body.note().bytes().length;
    mayGetTokens = true;
    return reply;
  }

  private Reply receiveTokens(ByteReader message, long messageId, @Nullable StagedBody body) {
    long code = message.readVarint();
    int tokenCount = Copy.limitTokenCount(code >>> 1);
    boolean inherited = (code & 1) != 0;
    long inheritedMicros = inherited ? ages.readStartMicros(message) : 0;
    Reply reply = Reply.ACCEPTED;
    if (tokenCount > 0) {
      reply =
          body == null
              ? intake.receiveTokens(messageId, tokenCount, peerIndex)
              : intake.receiveNote(
                  body.note(),
                  body.age(),
                  body.stampMicros(),
                  body.urgent(),
                  tokenCount,
                  peerIndex);
      if (!reply.isRefusal()) {
        session.recordProgress();
      }
      if (quota != null && body != null && reply.isAcceptance()) {
        quota.chargeCopy(messageId, body.note().bytes().length);
      }
    }
    if (!pinnedDestinations.isEmpty()) {
      intake.pinCopy(messageId, peerIndex, pinnedDestinations);
    }
    if (inherited) {
      intake.inheritUrgency(messageId, inheritedMicros, peerIndex);
    }
    return reply;
  }

  /** Lists the replies that are not plain acceptances. */
  private void sendResult(List<Reply> replies) {
    ByteWriter result = MessageType.RESULT.createMessage();
    result.writeVarint(replies.size() - Collections.frequency(replies, Reply.ACCEPTED));
    for (int index = 0; index < replies.size(); index++) {
      if (!replies.get(index).equals(Reply.ACCEPTED)) {
        replies.get(index).write(result.writeVarint(index));
      }
    }
    session.send(Channel.MESSAGE, Holding.writeTrailer(result, replies, Reply::holding));
  }
}
