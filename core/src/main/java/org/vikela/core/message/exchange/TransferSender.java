package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.api.NoteEvent.CopyHeld.Cause;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.relay.Reply;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Gives tokens and notes to the peer. The token count is chosen and debited in the step that sends,
 * so concurrent sessions cannot spend a token twice, and the debit is durable before the frame
 * leaves. Only an explicit refusal refunds; if the session ends first, the tokens are lost.
 */
final class TransferSender {
  /** A message is one frame, which a cut loses whole. */
  private static final int MESSAGE_BYTES = 24 << 10;

  /** Bounds the notes in doubt at a cut, and the heap that is kept for refunds. */
  private static final int WINDOW_BYTES = 3 * BatchSizer.MAX_BYTES;

  /** A note that the peer accepted; {@code blocked} if its destination needs a token to hold it. */
  private record Candidate(Copy copy, int peerTokenCount, boolean peerHasKey, boolean blocked) {}

  /** A sent transfer, with what a refund needs. */
  private record Handover(
      Transfer transfer, Candidate candidate, SealedNote note, int debitedCount) {
    Copy getCopy() {
      return candidate.copy();
    }
  }

  private record SentMessage(long number, List<@Nullable Handover> handovers, int noteBytes) {}

  private final ExchangeContext context;
  private final CopyBuffer buffer;
  private final Session session;
  private final PeerRoute route;
  private final NoteDeltaCodec codec;
  private final BatchTimer batchTimer;
  private final ClassQueues<Candidate> candidates = new ClassQueues<>();
  private final Deque<SentMessage> unconfirmed = new ArrayDeque<>();
  private final BlockedNoteRetry retry;
  private int unconfirmedBytes;
  private long sentCount;

  TransferSender(ExchangeContext context, Session session, PeerRoute route, BatchTimer batchTimer) {
    this.batchTimer = batchTimer;
    this.context = context;
    this.session = session;
    this.route = route;
    buffer = context.relay().buffer();
    codec = new NoteDeltaCodec(context.keys());
    retry = new BlockedNoteRetry(context, this::enqueueRepeat);
  }

  BlockedNoteRetry getRetry() {
    return retry;
  }

  int getQueueSize() {
    return candidates.size();
  }

  int getSpareTokenCount(Copy copy) {
    boolean keepsOne = buffer.isOwn(copy) && !context.routing().isCopyLimitIgnored();
    return copy.getTokenCount() - (keepsOne ? 1 : 0);
  }

  void onOfferAnswered(Copy copy, Reply reply) {
    if (reply.isAcceptance()) {
      int peerTokenCount = Math.min(reply.tokenCount(), context.intake().getMaxTokenCount());
      candidates
          .getQueue(TrafficClass.of(copy, session))
          .add(new Candidate(copy, peerTokenCount, reply.kind() == Reply.Kind.KEY_KNOWN, false));
    } else if (!applyReply(copy, reply)) {
      enqueueInFull(copy);
    }
  }

  /** Debits and sends the next batch, and returns whether there was one. */
  boolean sendBatch() {
    batchTimer.reportIfEnded(false);
    int previousBytes = unconfirmedBytes;
    int limitBytes = Math.min(WINDOW_BYTES, unconfirmedBytes + batchTimer.getBatchBytes());
    for (TrafficClass trafficClass : TrafficClass.IN_ORDER) {
      Deque<Candidate> queue = candidates.getQueue(trafficClass);
      if (!queue.isEmpty() && !context.hasEnergyFor(trafficClass)) {
        queue.clear();
      }
      while (!queue.isEmpty() && unconfirmedBytes < limitBytes) {
        sendMessage(queue, trafficClass.isDirect(), limitBytes);
      }
    }
    batchTimer.onBatchSent(unconfirmedBytes - previousBytes);
    return unconfirmedBytes > previousBytes;
  }

  /** Reads the replies other than acceptance for one message, which confirms the earlier ones. */
  void onResult(ByteReader message) {
    long number = message.readVarint();
    SentMessage sent;
    do {
      sent = unconfirmed.poll();
      if (sent == null) {
        throw new MalformedDataException("transfer message " + number + " is not outstanding");
      }
      unconfirmedBytes -= sent.noteBytes();
    } while (sent.number() != number);
    while (message.hasRemaining()) {
      Handover handover =
          sent.handovers().set(message.readBounded(sent.handovers().size() - 1), null);
      Reply reply = Reply.read(message);
      if (handover == null) {
        throw new MalformedDataException("transfer message " + number + " has a repeated reply");
      } else if (reply.kind() == Reply.Kind.REFUSED) {
        onRefused(handover);
      } else if (reply.kind() == Reply.Kind.TOKEN_NEEDED) {
        onTokenNeeded(handover);
      } else {
        applyReply(handover.getCopy(), reply);
      }
    }
  }

  private void onRefused(Handover handover) {
    if (handover.debitedCount() > 0) {
      int peerIndex = session.getPeer().index();
      context
          .intake()
          .refundTokens(handover.getCopy(), handover.note(), handover.debitedCount(), peerIndex);
    }
    if (handover.candidate().peerHasKey() || handover.transfer().note() == null) {
      enqueueInFull(handover.getCopy());
    }
  }

  private void onTokenNeeded(Handover handover) {
    if (TrafficClass.of(handover.getCopy(), session).isDirect()) {
      retry.onTokenNeeded(handover.getCopy());
    }
  }

  /** Repeats share one queue whatever their priority, so that they stay in order. */
  private void enqueueRepeat(Copy copy) {
    candidates.getQueue(TrafficClass.DIRECT_ROUTINE).add(new Candidate(copy, 0, false, true));
    session.requestPoll();
  }

  /** Sends {@code copy} with its key and body, as the peer's answer was about another note. */
  private void enqueueInFull(Copy copy) {
    candidates.getQueue(TrafficClass.of(copy, session)).add(new Candidate(copy, 0, false, false));
  }

  private void sendMessage(Deque<Candidate> queue, boolean direct, int limitBytes) {
    List<Handover> handovers = new ArrayList<>();
    int noteBytes = 0;
    int capacity = 2;
    while (!queue.isEmpty() && noteBytes < Math.min(MESSAGE_BYTES, limitBytes - unconfirmedBytes)) {
      Handover handover = debitTokens(queue.remove(), direct);
      if (handover != null) {
        handovers.add(handover);
        noteBytes += handover.getCopy().getSizeBytes();
        capacity += handover.transfer().getMaxEncodedBytes();
      }
    }
    if (handovers.isEmpty()) {
      return;
    }
    unconfirmed.add(new SentMessage(sentCount++, new ArrayList<>(handovers), noteBytes));
    unconfirmedBytes += noteBytes;
    ByteWriter message = new ByteWriter(capacity).writeByte(MessageType.TRANSFER.ordinal());
    message.writeBoolean(unconfirmedBytes >= limitBytes);

    int payloadBytes = 0;
    for (Handover handover : handovers) {
      handover.transfer().write(message, context, codec, handover.candidate().peerHasKey());
      payloadBytes += handover.transfer().getPayloadBytes();
    }
    session.send(Channel.MESSAGE, message, payloadBytes, 0);
  }

  private @Nullable Handover debitTokens(Candidate candidate, boolean direct) {
    Copy copy = candidate.copy();
    if (copy.getTokenCount() == 0 || copy.getExpiryMicros() <= context.getNowMicros()) {
      return null;
    }
    int directCount = candidate.blocked() ? 1 : 0;
    int tokenCount =
        direct ? directCount : route.chooseTokenCount(copy, candidate.peerTokenCount());
    tokenCount = Math.min(tokenCount, getSpareTokenCount(copy));
    if (tokenCount <= 0 && !direct) {
      return null;
    }
    SealedNote note = buffer.readNote(copy);
    int debitedCount = context.routing().isCopyLimitIgnored() ? 0 : tokenCount;
    if (debitedCount > 0) {
      buffer.setTokenCount(
          copy, copy.getTokenCount() - debitedCount, Cause.GIVEN, session.getPeer().index());
    }
    Transfer transfer = Transfer.of(copy, note, tokenCount, candidate.peerTokenCount() == 0);
    return new Handover(transfer, candidate, note, debitedCount);
  }

  /**
   * Purges {@code copy} if it is finished. Returns false if {@code reply} is about another note.
   */
  private boolean applyReply(Copy copy, Reply reply) {
    int peerIndex = session.getPeer().index();
    if (reply.secret().length > 0) {
      return context.relay().receipts().acceptReply(copy, reply, peerIndex);
    } else if (reply.kind() == Reply.Kind.COVERED) {
      // The report came first, and left no spare token if it covers this copy.
      return copy.getTokenCount() <= (buffer.isOwn(copy) ? 1 : 0);
    } else if (reply.kind() == Reply.Kind.NOT_NEEDED
        && copy.getDestination() == peerIndex
        && copy.getTokenCount() > 0) {
      buffer.discardSpareTokens(copy);
    }
    return true;
  }
}
