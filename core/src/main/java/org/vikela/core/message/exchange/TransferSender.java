package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.Holding;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.relay.NoteIntake;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.message.relay.Reply;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Hands accepted notes to the peer, body first. Bodies carry no token, so a cut while they are on
 * the air loses nothing. Tokens follow the batch's acknowledgement at once, on a link that has just
 * proved to work and has nothing queued. Notes for the peer itself need no token, and are pipelined
 * (journal/handover.md).
 */
final class TransferSender {
  /** Bounds what the peer stages, and what it must fit into one commit. */
  static final int MAX_BATCH_BYTES = 512 << 10;

  private static final int MAX_UNANSWERED_BYTES = 3 * MAX_BATCH_BYTES;

  /** A cut loses a record whole. */
  private static final int MAX_RECORD_BYTES = 64 << 10;

  /** An upper bound on the bytes that frame one note, or one record. */
  private static final int MAX_OVERHEAD_BYTES = 16;

  /** A {@code BODIES} record, or a {@code TOKENS} record with its {@code debits}. */
  private record SentRecord(
      List<Copy> copies, int bodyBytes, boolean urgent, @Nullable List<Debit> debits) {}

  private final Session session;
  private final int peerIndex;
  private final CopyBuffer buffer;
  private final ReceiptSender receipts;
  private final NoteIntake intake;
  private final TokenPolicy policy;
  private final ConfirmationRecorder confirmations;
  private final AnswerCache.PeerView answers;
  private final NoteDeltaCodec codec = new NoteDeltaCodec();
  private final AgeCodec ages;
  private final TokenSender tokens;
  private final BlockedNoteRetry retry;
  private final BodyQueue queue;
  private final Deque<SentRecord> unanswered = new ArrayDeque<>();
  private final List<Copy> heldBackCopies = new ArrayList<>();
  private final UrgentExpectation expectation = new UrgentExpectation();
  private @Nullable Consumer<Copy> bodyGate;
  private int unansweredBytes;
  private boolean relayedInLastBatch;
  private boolean urgentInLastBatch;
  private boolean urgentNoteRefused;

  TransferSender(
      Kernel kernel,
      Session session,
      Relay relay,
      ReceiptSender receipts,
      NoteIntake intake,
      TokenPolicy policy,
      ConfirmationRecorder confirmations,
      AnswerCache.PeerView answers,
      BodyQueue queue) {
    this.session = session;
    this.receipts = receipts;
    buffer = relay.buffer();
    this.intake = intake;
    this.policy = policy;
    this.confirmations = confirmations;
    this.answers = answers;
    this.queue = queue;
    peerIndex = session.getPeer().index();
    ages = new AgeCodec(kernel.getClock());
    tokens = new TokenSender(session, buffer, policy, ages);
    retry = queue.getRetry();
  }

  /** {@code listener} gets each copy that does not cross for a reason that may pass. */
  void setSkipListener(Consumer<Copy> listener) {
    queue.setSkipListener(listener);
  }

  /**
   * Passes each body that the peer needs to {@code gate}, which calls {@link #enqueueChosenBody}
   * later.
   */
  void setBodyGate(Consumer<Copy> gate) {
    bodyGate = gate;
  }

  void reportSkipped(Copy copy) {
    queue.reportSkipped(copy);
  }

  /** Starts the senders' allowances again, and forgets which streams were over the peer's quota. */
  void resetAllowances() {
    queue.resetAllowances();
  }

  /** Returns the size of the accepted notes that have not been sent. */
  long getQueuedBytes() {
    return queue.getQueuedBytes();
  }

  /** Returns whether accepted notes of {@code trafficClass} or above fill the next batches. */
  boolean isSaturatedFor(TrafficClass trafficClass) {
    return queue.getQueuedBytes() > 4L * getBatchBytes() && queue.hasCopyDownTo(trafficClass);
  }

  boolean hasUrgentBody() {
    return queue.hasCopyDownTo(TrafficClass.URGENT);
  }

  boolean hasUrgentBacklog() {
    return queue.hasCopyDownTo(TrafficClass.URGENT_BACKLOG);
  }

  /** Returns what the peer expects from this end. */
  UrgentExpectation getExpectation() {
    return expectation;
  }

  /** Returns whether urgent bodies or their tokens have not been answered. */
  boolean hasUrgentRecordInFlight() {
    return unanswered.stream().anyMatch(SentRecord::urgent);
  }

  /** Returns whether the tokens of urgent bodies wait for their acknowledgement. */
  boolean isAwaitingUrgentResult() {
    return urgentInLastBatch && isAwaitingResult();
  }

  boolean wasUrgentNoteRefused() {
    return urgentNoteRefused;
  }

  boolean isOverQuota(Copy copy) {
    return queue.isOverQuota(copy);
  }

  LinkArbiter getArbiter() {
    return queue.getArbiter();
  }

  /** Returns whether the next body waits for the peer's, which are worth more. */
  boolean isPaused() {
    return queue.isPaused();
  }

  /** Tells the peer of any change in what the next bodies are worth. */
  void sendCosts() {
    queue.sendCosts();
  }

  /** Returns whether tokens wait for the acknowledgement of bodies. */
  boolean isAwaitingResult() {
    return unansweredBytes > 0 && (relayedInLastBatch || tokens.hasGrants());
  }

  boolean hasUnansweredBodies() {
    return unansweredBytes > 0;
  }

  boolean isRetryPending() {
    return retry.isPending();
  }

  void onOfferAnswered(OfferQueue.Entry entry, Reply reply) {
    Copy copy = entry.copy();
    // A member's replicas keep the order of their offers; a carrier's answer can reveal a receipt.
    BooleanSupplier isReplica =
        () -> policy.isDirect(copy) ? entry.trafficClass().isReplica() : policy.isReplica(copy);
    confirmations.onOfferAnswered(copy, reply);
    expectation.recordAnswer(entry.trafficClass(), reply);
    answers.setHeld(copy, reply.secret().length > 0 || reply.tokenCount() > 0);
    if (reply.kind() == Reply.Kind.NOT_NEEDED || reply.tokenCount() > 0) {
      // The peer may have got the body before a placeholder was sealed.
      receipts.sendPlaceholders(buffer.getPlaceholders().listPlaceholdersFor(copy));
    }
    if (reply.isRefusal()) {
      reportSkipped(copy);
    }
    if (!reply.isAcceptance()) {
      if (!intake.applyReply(copy, reply, peerIndex)
          || (reply.secret().length > 0 && policy.canRelayAfterReceipt(copy))) {
        enqueueBody(copy, isReplica.getAsBoolean());
      }
      recordIfHeldBack(copy, reply);
    } else if (reply.tokenCount() == 0) {
      enqueueBody(copy, isReplica.getAsBoolean());
      if (reply.kind() == Reply.Kind.KEY_KNOWN) {
        queue.markKeyKnown(copy);
      }
    } else if ((copy.isUrgent() && !reply.urgent())
        || policy.chooseTokenCount(copy, reply.tokenCount()) > 0) {
      tokens.addHeld(copy, reply.tokenCount());
    }
  }

  /**
   * Sends the tokens that are due, then the next bodies down to {@code lowestClass}. Returns
   * whether it sent a body.
   */
  boolean sendBatch(TrafficClass lowestClass) {
    if (isAwaitingResult()) {
      return false;
    }
    boolean urgent = hasUrgentBody();
    // The link idles for a round trip after relayed bodies, so later batches of them are doubled,
    // except between two neighbors, whose round trip is short and whose cut loses a whole batch.
    int batchBytes = getBatchBytes() * (relayedInLastBatch && !getArbiter().isEnabled() ? 2 : 1);
    List<Copy> batch =
        unansweredBytes < MAX_UNANSWERED_BYTES
            ? queue.takeBatch(lowestClass, batchBytes)
            : List.of();
    sendCosts();
    boolean relayed = !batch.stream().allMatch(policy::isDirect);
    // Tokens for notes that the peer holds share the commit of the first batch that needs one.
    if (tokens.hasGrants() && (relayedInLastBatch || !relayed)) {
      List<Debit> debits = tokens.sendTokens();
      unanswered.add(
          new SentRecord(
              debits.stream().map(Debit::copy).collect(Collectors.toList()),
              0,
              urgentInLastBatch,
              debits));
    }
    relayedInLastBatch = relayed;
    urgentInLastBatch = urgent && !batch.isEmpty();
    int previousBytes = unansweredBytes;
    sendBodies(batch);
    // A body makes its proof unnecessary, so those of the proof's class go first.
    sendProofs(batch.stream().noneMatch(policy::isDirect));
    return unansweredBytes > previousBytes;
  }

  /** Reads the replies to the oldest unanswered record; those left out are plain acceptances. */
  void onResult(ByteReader message) {
    SentRecord sent = unanswered.poll();
    if (sent == null) {
      throw new MalformedDataException("a result arrived with no record outstanding");
    }
    unansweredBytes -= sent.bodyBytes();
    Reply[] replies = new Reply[sent.copies().size()];
    Arrays.fill(replies, Reply.ACCEPTED);
    for (int count = message.readBounded(replies.length); count > 0; count--) {
      replies[message.readBounded(replies.length - 1)] = Reply.read(message);
    }
    Holding.readTrailer(message, Arrays.asList(replies), Reply::withHolding);
    List<Debit> debits = sent.debits();
    if (debits != null) {
      tokens.onAnswered();
    }
    for (int index = 0; index < replies.length; index++) {
      confirmations.onResult(
          sent.copies().get(index),
          replies[index],
          debits == null ? 0 : debits.get(index).tokenCount());
      if (debits == null && replies[index].isStaged()) {
        onBodyStaged(sent.copies().get(index), replies[index]);
        continue;
      } else if (debits != null && replies[index].isRefusal()) {
        debits.get(index).refundTokens(intake, peerIndex);
      }
      answers.setHeld(
          sent.copies().get(index),
          debits == null
              ? replies[index].secret().length > 0
              : debits.get(index).tokenCount() > 0 && !replies[index].isRefusal());
      urgentNoteRefused |=
          sent.copies().get(index).isUrgent() && replies[index].kind() == Reply.Kind.REFUSED;
      if (replies[index].kind() == Reply.Kind.REFUSED) {
        session.recordNoteRefusal();
      }
      applyFinalReply(sent.copies().get(index), replies[index]);
    }
  }

  void onClosed(Settlement settlement) {
    unanswered.stream()
        .flatMap(record -> record.copies().stream())
        .filter(copy -> buffer.isOwn(copy) && !copy.isFragment())
        .filter(copy -> policy.isDirect(copy) && policy.isLive(copy))
        .forEach(buffer.getTakers()::recordUnansweredDelivery);
    queue.onClosed();
    tokens.onClosed(settlement);
  }

  private void onBodyStaged(Copy copy, Reply reply) {
    tokens.addStaged(copy, reply.tokenCount());
    if (policy.isDirect(copy) && policy.chooseTokenCount(copy, 0) == 0) {
      retry.scheduleRepeats(copy);
    }
  }

  private void recordIfHeldBack(Copy copy, Reply reply) {
    if (reply.kind() == Reply.Kind.NOT_NEEDED && policy.isDirect(copy)) {
      heldBackCopies.add(copy);
    }
  }

  /** Tells a destination why the notes that it holds back need not wait. */
  private void sendProofs(boolean forAllNotes) {
    Predicate<Copy> isDue = copy -> forAllNotes || (copy.isUrgent() && !hasUrgentBody());
    for (Copy copy : heldBackCopies) {
      if (!isDue.test(copy)) {
        continue;
      }
      if (buffer.isOwn(copy)) {
        retry.announceOldestPending(copy.getDestination());
      }
      if (policy.isLive(copy)) {
        receipts.sendProof(buffer.readNote(copy));
      }
    }
    heldBackCopies.removeIf(isDue);
  }

  private void applyFinalReply(Copy copy, Reply reply) {
    recordIfHeldBack(copy, reply);
    if (reply.isRefusal()) {
      reportSkipped(copy);
    }
    switch (reply.kind()) {
      case INCOMPLETE -> {
        codec.forgetKeys();
        enqueueBody(copy, policy.isReplica(copy));
      }
      case OVER_QUOTA -> queue.markOverQuota(copy);
      default -> intake.applyReply(copy, reply, peerIndex);
    }
  }

  void enqueueBody(Copy copy, boolean replica) {
    answers.setHeld(copy, false);
    if (bodyGate != null) {
      bodyGate.accept(copy);
    } else {
      queue.addCopyIfAllowed(copy, replica);
    }
  }

  void enqueueChosenBody(Copy copy) {
    queue.addCopy(copy, false);
  }

  private int getBatchBytes() {
    return Math.min(MAX_BATCH_BYTES, session.getBatchBytes());
  }

  /** A destination shows each record's notes on arrival, so a batch has several such records. */
  private void sendBodies(List<Copy> batch) {
    List<Copy> copies = new ArrayList<>();
    int bodyBytes = 0;
    boolean hasDirect = false;
    for (Copy copy : batch) {
      if (!policy.isLive(copy)) {
        continue;
      }
      copies.add(copy);
      bodyBytes += copy.getSizeBytes();
      hasDirect |= policy.isDirect(copy);
      if (bodyBytes >= MAX_RECORD_BYTES || (hasDirect && bodyBytes >= getBatchBytes() / 3)) {
        sendRecord(copies, bodyBytes);
        copies = new ArrayList<>();
        bodyBytes = 0;
        hasDirect = false;
      }
    }
    if (!copies.isEmpty()) {
      sendRecord(copies, bodyBytes);
    }
  }

  private void sendRecord(List<Copy> copies, int bodyBytes) {
    ByteWriter message =
        MessageType.BODIES.createMessage(bodyBytes + (copies.size() + 1) * MAX_OVERHEAD_BYTES);
    message.writeVarint(copies.size());
    int payloadBytes = 0;
    for (Copy copy : copies) {
      SealedNote note = buffer.readNote(copy);
      receipts.sendProof(note);
      copy.getAge(ages.clock()).write(message);
      codec.writeNote(
          message, new NoteDeltaCodec.Entry(note, copy.isUrgent()), queue.pollKeyKnown(copy));
      payloadBytes += note.getPayloadBytes();
      expectation.recordBody(copy.isUrgent(), copy.getSizeBytes());
      if (copy.isAttachment()) {
        session.markAttachmentsStarted();
      }
    }
    unanswered.add(new SentRecord(copies, bodyBytes, urgentInLastBatch, null));
    unansweredBytes += bodyBytes;
    getArbiter().recordBodies(bodyBytes, true);
    // A frame arrives whole, so tokens and replies must not share one with bodies.
    session.endFrame();
    if (copies.stream().anyMatch(copy -> buffer.isOwn(copy) && policy.isDirect(copy))) {
      session.proveCommit();
    }
    session.send(Channel.MESSAGE, message, payloadBytes, 0);
    session.endFrame();
  }
}
