package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Standing;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.buffer.PlaceholderStore;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.note.FacilityFields;
import org.vikela.core.message.note.Placeholder;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.message.relay.CompletionReceipts;
import org.vikela.core.message.relay.Receipts;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.message.relay.Reply;
import org.vikela.core.message.relay.SecondReceipts;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** Sends one peer, unasked, the placeholders and facility receipts that accompany notes. */
final class ReceiptSender {
  private final Session session;
  private final Membership membership;
  private final CopyBuffer buffer;
  private final Receipts receipts;
  private final SecondReceipts secondReceipts;
  private final CompletionReceipts completions;
  private final PlaceholderStore placeholders;
  private final AnnouncementSender announcements;
  private final Set<Long> sentPlaceholderIds = new HashSet<>();
  private final Set<Long> sentIds = new HashSet<>();
  private final Deque<ByteWriter> deferredRecords = new ArrayDeque<>();
  private long repeatPeriod;
  private boolean deferring;
  private long deferrableBytes;

  ReceiptSender(Session session, Membership membership, Relay relay) {
    this.session = session;
    this.membership = membership;
    buffer = relay.buffer();
    announcements = new AnnouncementSender(session, relay.incarnations());
    placeholders = buffer.getPlaceholders();
    receipts = relay.receipts();
    secondReceipts = relay.secondReceipts();
    completions = relay.completions();
  }

  /**
   * Sends any revocation of the sender of {@code note}, any announcement of its destination, its
   * placeholders, then its receipt or that of its predecessor. With either receipt, a member need
   * not wait.
   */
  void sendProof(SealedNote note) {
    StreamId stream = note.header().stream();
    if (membership.getStanding(stream.sender(), stream.senderIncarnation()) == Standing.REVOKED) {
      Optional.ofNullable(membership.findMember(stream.sender()))
          .ifPresent(sender -> session.sendRosterUpTo(sender.version()));
    }
    // An image of the destination from before its fence refuses the note until it sees this proof.
    announcements.sendAnnouncement(
        stream.destination(),
        stream.destination() == session.getPeer().index() ? session.getPeerIncarnation() : 0);
    sendPlaceholders(placeholders.listPlaceholdersFor(note.header()));
    Rumor receipt =
        membership.findFacility(note.header().stream().destination()) == null
            ? null
            : findProof(note);
    if (receipt != null) {
      sendRumor(receipts, receipt, 0);
    }
  }

  /** Sends any first receipt of an offered note whose {@code reply} states only a token count. */
  void sendReceiptOfHeldNote(int idPrefix, Reply reply) {
    Copy held = reply.tokenCount() > 0 ? buffer.findCopyByPrefix(idPrefix) : null;
    if (held != null && !held.isFragment() && receipts.isDelivered(held)) {
      sendRumor(receipts, Objects.requireNonNull(receipts.getLog().find(held.getMessageId())), 0);
    }
  }

  /**
   * Sends the second receipt, if one is known, of a note or fragment whose offer {@code reply}
   * answers.
   */
  void sendKnownSecondReceipt(int idPrefix, Reply reply) {
    Rumor second =
        reply.secret().length == 0
            ? null
            : secondReceipts.findRumor(ReceiptHash.createReceipt(idPrefix, reply.secret()));
    if (second == null) {
      secondReceipts
          .listAttachmentRumors(idPrefix)
          .forEach(rumor -> sendRumor(secondReceipts, rumor, 0));
    } else {
      sendRumor(secondReceipts, second, 0);
    }
  }

  /** Sends a member's second receipt with the tokens that take it to the sender. */
  void sendOwnSecondReceipt(Rumor second) {
    sendRumor(secondReceipts, second, Receipts.getInitialTokenCount(second));
  }

  /**
   * Sends the completion receipts with the key tag of {@code idPrefix}, and returns those that are
   * new in this session. A {@code member} adds the tokens that take them to the sender.
   */
  List<Rumor> sendCompletionReceipts(int idPrefix, boolean member) {
    forgetEarlierPeriod();
    List<Rumor> rumors = completions.listRumors(idPrefix);
    rumors.removeIf(rumor -> sentIds.contains(rumor.getId()));
    for (Rumor rumor : rumors) {
      sendRumor(completions, rumor, member ? Receipts.getInitialTokenCount(rumor) : 0);
    }
    return rumors;
  }

  /** Sends {@code second} without its arrival mark, so that it follows a live path again. */
  void sendSecondReceiptAsNew(Rumor second) {
    sendRumor(secondReceipts, second.createRenewed(), 0);
  }

  /** Sends each of {@code candidates} once in a session. */
  void sendPlaceholders(List<Placeholder> candidates) {
    forgetEarlierPeriod();
    for (Placeholder placeholder : candidates) {
      if (sentPlaceholderIds.add(placeholder.note().getMessageId())) {
        session.send(Channel.MESSAGE, placeholder.write(MessageType.PLACEHOLDER.createMessage()));
      }
    }
  }

  /**
   * While {@code deferring}, signed receipts beyond two batches wait for {@link #sendDeferred}. The
   * first ones do not, as a peer that lacks one sends its note's body for a second member.
   */
  void setDeferring(boolean deferring) {
    this.deferring = deferring;
  }

  /** Sends a batch of the deferred receipts, and returns whether more remain. */
  boolean sendDeferred() {
    deferrableBytes = 0;
    for (int byteCount = 0; byteCount < session.getBatchBytes() && !deferredRecords.isEmpty(); ) {
      byteCount += deferredRecords.element().size();
      session.send(Channel.MESSAGE, deferredRecords.remove());
    }
    return !deferredRecords.isEmpty();
  }

  private void forgetEarlierPeriod() {
    if (repeatPeriod != session.getRepeatPeriod()) {
      repeatPeriod = session.getRepeatPeriod();
      sentIds.clear();
      sentPlaceholderIds.clear();
    }
  }

  private @Nullable Rumor findProof(SealedNote note) {
    Rumor own = receipts.getLog().find(note.getMessageId());
    try {
      Long predecessorId = FacilityFields.readFrom(note.header()).predecessorId();
      return own != null || predecessorId == null ? own : receipts.getLog().find(predecessorId);
    } catch (MalformedDataException e) {
      // A carrier stores an extension without validating it.
      return null;
    }
  }

  private void sendRumor(Topic topic, Rumor known, int peerTokenCount) {
    forgetEarlierPeriod();
    if (sentIds.add(known.getId())) {
      Rumor rumor = known.createRenewed();
      rumor.addTokens(2 * peerTokenCount);
      if (known.hasArrived()) {
        rumor.markArrived();
      }
      ByteWriter record = RumorRecords.encodeRumors(topic, List.of(rumor));
      boolean deferrable = deferring && !topic.equals(receipts);
      deferrableBytes += deferrable ? record.size() : 0;
      if (deferrable && deferrableBytes > 2L * session.getBatchBytes()) {
        deferredRecords.add(record);
      } else {
        session.send(Channel.MESSAGE, record);
      }
    }
  }
}
