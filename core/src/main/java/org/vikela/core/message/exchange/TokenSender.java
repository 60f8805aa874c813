package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteWriter;

/**
 * The second phase of a handover: gives tokens for notes that the peer has staged or holds. A count
 * is chosen and debited in the step that sends it, so concurrent sessions cannot spend a token
 * twice, and the debit is durable before the frame leaves. Only a refusal or a {@link Settlement}
 * refunds.
 */
final class TokenSender {
  /** Bounds the bodies that one record keeps on the heap for refunds. */
  private static final int MAX_RETAINED_BYTES = 1 << 20;

  private record Grant(Copy copy, int peerTokenCount) {}

  private final Session session;
  private final CopyBuffer buffer;
  private final TokenPolicy policy;
  private final AgeCodec ages;
  private final List<Grant> staged = new ArrayList<>();
  private final Deque<Grant> held = new ArrayDeque<>();
  private final Deque<List<Debit>> unanswered = new ArrayDeque<>();
  private long answeredCount;

  TokenSender(Session session, CopyBuffer buffer, TokenPolicy policy, AgeCodec ages) {
    this.session = session;
    this.buffer = buffer;
    this.policy = policy;
    this.ages = ages;
  }

  boolean hasGrants() {
    return !staged.isEmpty() || !held.isEmpty();
  }

  /** Queues the next body that the peer keeps in memory; each gets a count, if only 0. */
  void addStaged(Copy copy, int peerTokenCount) {
    staged.add(new Grant(copy, peerTokenCount));
  }

  void addHeld(Copy copy, int peerTokenCount) {
    held.add(new Grant(copy, peerTokenCount));
  }

  /** Debits the queued grants, sends them, and returns them. */
  List<Debit> sendTokens() {
    List<Debit> debits = new ArrayList<>();
    ByteWriter message = MessageType.TOKENS.createMessage().writeVarint(staged.size());
    staged.forEach(grant -> debits.add(debitTokens(grant, message)));
    staged.clear();
    List<Grant> grants = new ArrayList<>();
    int bodyBytes = 0;
    while (!held.isEmpty()
        && grants.size() < OfferSender.MAX_PAGE_SIZE
        && bodyBytes < MAX_RETAINED_BYTES) {
      bodyBytes += held.element().copy().getSizeBytes();
      grants.add(held.remove());
    }
    message.writeVarint(grants.size());
    grants.forEach(
        grant -> debits.add(debitTokens(grant, message.writeLong(grant.copy().getMessageId()))));
    unanswered.add(debits);
    session.proveCommit();
    session.send(Channel.MESSAGE, message);

    return debits;
  }

  void onAnswered() {
    unanswered.remove();
    answeredCount++;
  }

  void onClosed(Settlement settlement) {
    if (!unanswered.isEmpty()) {
      settlement.addUnsettled(
          new Settlement.UnsettledSession(
              session.getPeer().index(),
              session.getId(),
              answeredCount,
              new ArrayList<>(unanswered)));
    }
  }

  private Debit debitTokens(Grant grant, ByteWriter message) {
    Copy copy = grant.copy();
    int tokenCount = policy.chooseTokenCount(copy, grant.peerTokenCount());
    message.writeVarint(2L * tokenCount + (copy.hasInheritedUrgency() ? 1 : 0));
    if (copy.hasInheritedUrgency()) {
      ages.writeAge(message, copy.getPriorityStartMicros());
    }
    SealedNote note = null;
    if (tokenCount > 0) {
      if (grant.peerTokenCount() == 0) {
        policy.recordCarrier(copy);
      }
      note = tokenCount == copy.getTokenCount() ? buffer.readNote(copy) : null;
      buffer.setTokenCount(
          copy,
          copy.getTokenCount() - tokenCount,
          NoteEvent.CopyHeld.Cause.GIVEN,
          session.getPeer().index());
    }
    return new Debit(copy, tokenCount, note);
  }
}
