package org.vikela.core.message.relay;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteEvent.CopyHeld;
import org.vikela.core.message.api.NoteEvent.CopyHeld.Cause;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.inbox.RestoreDetector;
import org.vikela.core.message.inbox.SharedEntries;
import org.vikela.core.message.note.Fragment;
import org.vikela.core.message.note.GracePeriod;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.Holding;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.Placeholder;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;

/** Decides which offered notes and tokens a device takes, and stores them. */
public final class NoteIntake {

  /** Flash that arriving notes leave free, so that the commit of one batch fits. */
  public static final long INBOX_RESERVE_BYTES = 1L << 20;

  private static final int REAPPLIED_PLACEHOLDER_COUNT = 8;

  private final Kernel kernel;
  private final Membership membership;
  private final Relay relay;
  private final CopyBuffer buffer;
  private final int selfIndex;
  private final NoteCipher fragmentCipher;
  private final long inboxReserveBytes;

  public NoteIntake(Kernel kernel, Membership membership, Relay relay) {
    this(kernel, membership, relay, INBOX_RESERVE_BYTES);
  }

  /** Creates an intake that refuses deliveries with less than {@code inboxReserveBytes} free. */
  public NoteIntake(Kernel kernel, Membership membership, Relay relay, long inboxReserveBytes) {
    this.inboxReserveBytes = inboxReserveBytes;
    this.kernel = kernel;
    this.membership = membership;
    this.relay = relay;
    buffer = relay.buffer();
    fragmentCipher = new NoteCipher(kernel, membership);
    selfIndex = membership.getSelf().index();
  }

  /** Returns whether this device is the destination of {@code stream}, or a member of it. */
  public boolean isForThisDevice(StreamId stream) {
    return membership.isRecipient(selfIndex, stream.destination());
  }

  /**
   * Adds to a received age the time for which this device's process was stalled, as its frame may
   * have waited that long.
   */
  public Age addStepDelay(Age stated) {
    long nowMicros = kernel.getClock().getMonotonicMicros();
    long dueMicros = kernel.getTimers().getNextDueMicros();
    return dueMicros < nowMicros - Micros.MINUTE
        ? stated.add(new Age(0, nowMicros - dueMicros, false))
        : stated;
  }

  /** Answers the offer of a note for this device. */
  public Reply answerDirectOffer(long messageId) {
    return createDirectReply(messageId, findReceipt(messageId));
  }

  /**
   * Answers the offer of a note or fragment for a facility of this device. A known receipt may be
   * another member's, so only what this member has stored decides.
   *
   * @param completions the completion receipts that identify the note of an offered fragment
   * @param secondReceiptConsumer gets the second receipt, if the note has one
   */
  public Reply answerFacilityOffer(
      long messageId, List<Rumor> completions, Consumer<Rumor> secondReceiptConsumer) {
    SharedEntries.Delivery delivery = relay.shared().entries().findDelivery(messageId);
    if (delivery == null) {
      return answerFragmentOffer(messageId, completions, secondReceiptConsumer);
    }
    if (relay.shared().entries().needsRepair(messageId)) {
      relay.receipts().issueReceipt(delivery.header(), delivery.receipt(), false);
      return createDirectReply(messageId, null);
    }
    boolean isHolder = relay.shared().entries().hasSharedNote(messageId);
    relay.receipts().issueReceipt(delivery.header(), delivery.receipt(), isHolder);
    if (delivery.replicated()) {
      secondReceiptConsumer.accept(
          relay.secondReceipts().issueReceipt(delivery.header(), delivery.receipt(), isHolder));
    } else if (isSoleReceiptDue(delivery.header(), messageId)) {
      secondReceiptConsumer.accept(
          relay.secondReceipts().issueSoleReceipt(delivery.header(), delivery.receipt()));
    }
    return answerDirectOffer(messageId);
  }

  /**
   * Returns the second receipts that this device knows or can issue for a delivered {@code note}.
   */
  public List<Rumor> listSecondReceipts(SealedNote note, Rumor receipt) {
    StreamId stream = note.header().stream();
    List<Rumor> rumors = new ArrayList<>();
    if (stream.destination() != selfIndex && isForThisDevice(stream)) {
      answerFacilityOffer(note.getMessageId(), List.of(), rumors::add);
    } else if (note.header().isFragment()) {
      rumors.addAll(
          relay.secondReceipts().listAttachmentRumors(IdIndex.getPrefix(note.getMessageId())));
    } else {
      Optional.ofNullable(relay.secondReceipts().findRumor(receipt.getContent()))
          .ifPresent(rumors::add);
    }
    return rumors;
  }

  /**
   * Returns whether this is the only member, and a sender cannot tell who issued a first receipt.
   */
  private boolean needsSoleReceipt(NoteHeader header) {
    int destination = header.stream().destination();
    long lifetimeMicros = header.getLifetimeSeconds() * Micros.SECOND;
    long earliestSavedMicros =
        kernel.getClock().getAgeMicros()
            - lifetimeMicros
            - GracePeriod.computeMicros(lifetimeMicros);
    return destination != selfIndex
        && membership.listRecipients(destination).equals(List.of(selfIndex))
        && (relay.outbox().getFacilities().needsSecondReceipt(destination, () -> header)
            || relay.incarnations().mayBeFencedSince(selfIndex, earliestSavedMicros));
  }

  /**
   * Also answers for a note that this member lacks, as an offer does not say which of the two it
   * is.
   */
  private Reply answerFragmentOffer(
      long sealedId, List<Rumor> completions, Consumer<Rumor> secondReceiptConsumer) {
    List<Rumor> secondReceipts = relay.shared().fragments().listSecondReceipts(sealedId);
    secondReceipts.forEach(secondReceiptConsumer);
    if (secondReceipts.isEmpty()) {
      // Nobody offers a text that has its second receipt.
      for (Rumor completion : completions) {
        issueSoleReceiptIfDue(CompletionReceipts.decodeAttachment(completion).messageId())
            .ifPresent(secondReceiptConsumer);
      }
    }
    Reply reply = createDirectReply(sealedId, relay.shared().fragments().findReceipt(sealedId));
    // An offer does not name its facility, and an earlier membership would count as lost.
    return membership.listFacilities(selfIndex).stream()
        .map(facility -> relay.receipts().getHoldings().getHolder(facility.index()))
        .max(Comparator.comparingInt(Holder::joinedGeneration))
        .map(holder -> reply.withHolding(new Holding(holder)))
        .orElse(reply);
  }

  private Reply createDirectReply(long messageId, @Nullable Rumor receipt) {
    if (receipt != null) {
      return Reply.ofReceipt(receipt);
    } else if (relay.inbox().isHeldBack(messageId)
        || relay.shared().fragments().isRejected(messageId)) {
      return Reply.NOT_NEEDED;
    }
    return hasInboxSpace() ? Reply.ACCEPTED : Reply.REFUSED;
  }

  /**
   * Answers the offer of a note to relay. If {@code idPrefix} matches another note, the giver
   * misses this one carrier: receipts and token transfers are checked against the whole id.
   */
  public Reply answerRelayOfferByPrefix(int idPrefix) {
    return createRelayReply(
        buffer.findCopyByPrefix(idPrefix), relay.receipts().getLog().findByPrefix(idPrefix));
  }

  public Reply answerRelayOffer(long messageId) {
    return createRelayReply(buffer.findCopy(messageId), findReceipt(messageId));
  }

  private Reply createRelayReply(@Nullable Copy copy, @Nullable Rumor receipt) {
    // After a receipt, a giver whose second receipt is overdue would send a held body again.
    if (copy != null) {
      return Reply.ofCopy(copy);
    } else if (receipt != null) {
      return Reply.ofReceipt(receipt);
    }
    return buffer.getSpace().requestSpace() ? Reply.ACCEPTED : Reply.REFUSED;
  }

  /**
   * Takes a note that had {@code age} at {@code stampMicros} on this device's age clock. With a
   * {@code tokenCount} of 0 it stores no copy, and tells whether it would.
   */
  public Reply receiveNote(
      SealedNote note, Age age, long stampMicros, boolean urgent, int tokenCount, int sourceIndex) {
    StreamId stream = note.header().stream();
    Rumor receipt = relay.receipts().findReceipt(note.hash());
    boolean forOwnFacility = stream.destination() != selfIndex && isForThisDevice(stream);
    Copy copy = new Copy(note, age, stampMicros);
    if (receipt != null && !forOwnFacility && !isResentForSecondMember(copy, note, receipt)) {
      return Reply.ofReceipt(receipt);
    } else if (!isDeliverable(stream)) {
      return Reply.REFUSED;
    }
    Copy held = buffer.findCopy(note.getMessageId());
    if (isExpired(copy)) {
      return Reply.REFUSED;
    } else if (isForThisDevice(stream)) {
      return deliver(note, copy.getAge(kernel.getClock()), tokenCount, sourceIndex);
    } else if (held != null) {
      return tokenCount == 0
          ? Reply.ofCopy(held)
          : receiveTokens(note.getMessageId(), tokenCount, sourceIndex);
    } else if (stream.sender() == selfIndex || relay.inbox().isHeldBack(note.getMessageId())) {
      return Reply.REFUSED;
    } else if (!buffer.getSpace().requestSpaceFor(copy, urgent, relay.receipts().isHeld(copy))) {
      return Reply.OVER_QUOTA;
    } else if (tokenCount > 0) {
      buffer.addCopy(copy, note, tokenCount, Cause.RECEIVED, sourceIndex);
    }
    return Reply.ACCEPTED;
  }

  /** Runs {@code receiver} once those of {@code notes} that are for the inbox are decrypted. */
  public void runWithOpenedNotes(List<SealedNote> notes, Runnable receiver) {
    Map<SealedNote, Member> sendersByNote = new LinkedHashMap<>();
    for (SealedNote note : notes) {
      StreamId stream = note.header().stream();
      if (isForThisDevice(stream) && !note.header().isFragment() && !note.header().isStatus()) {
        Optional.ofNullable(membership.findHandset(stream.sender(), stream.senderIncarnation()))
            .ifPresent(sender -> sendersByNote.put(note, sender));
      }
    }
    relay.inbox().getCipher().runWithOpenedNotes(sendersByNote, receiver);
  }

  /** Keeps {@code placeholder} for its successors, and applies it if they are for this device. */
  public void receivePlaceholder(Placeholder placeholder) {
    StreamId stream = placeholder.note().header().stream();
    // A wiped member receives the notes that this device sent, and no longer has their
    // placeholders.
    if ((stream.sender() != selfIndex || isForThisDevice(stream))
        && !buffer.getPlaceholders().isFull()) {
      buffer.getPlaceholders().addPlaceholder(placeholder);
    }
    applyPlaceholder(placeholder.note());
  }

  /** Passes {@code placeholder} to the inbox if it is for this incarnation. It never expires. */
  public void applyPlaceholder(SealedNote placeholder) {
    StreamId stream = placeholder.header().stream();
    Member sender = membership.findHandset(stream.sender(), stream.senderIncarnation());
    if (sender != null && isForThisDevice(stream) && canAppendFrom(stream)) {
      relay.inbox().accept(placeholder, sender, Age.ZERO, CopyHeld.NO_PEER);
    }
  }

  /** Returns whether this device has shown {@code note}, as its destination or as a member. */
  public boolean hasReceived(SealedNote note) {
    return note.header().stream().destination() == selfIndex
        ? findReceipt(note.getMessageId()) != null
        : relay.shared().entries().findDelivery(note.getMessageId()) != null;
  }

  public @Nullable Rumor findReceipt(long messageId) {
    return relay.receipts().getLog().find(messageId);
  }

  /** Makes the copy of {@code messageId}, if it is held, and its predecessors urgent. */
  public void inheritUrgency(long messageId, long inheritedMicros, int sourceIndex) {
    Copy copy = buffer.findCopy(messageId);
    if (copy != null) {
      buffer.promoteCopies(copy.getStream(), copy.getSequence(), inheritedMicros, sourceIndex);
    }
  }

  /** Pins the held copies from {@code sender} to {@code destination}. */
  public void pinCopies(int sender, int destination) {
    buffer.getCopies(destination).stream()
        .filter(copy -> copy.getSender() == sender)
        .forEach(buffer::pinCopy);
  }

  /**
   * Pins the copy of {@code messageId} if it is from {@code sender} to one of {@code destinations}.
   */
  public void pinCopy(long messageId, int sender, Set<Integer> destinations) {
    Copy copy = buffer.findCopy(messageId);
    if (copy != null
        && copy.getSender() == sender
        && destinations.contains(copy.getDestination())) {
      buffer.pinCopy(copy);
    }
  }

  /** Adds tokens to a copy that this device holds. */
  public Reply receiveTokens(long messageId, int tokenCount, int sourceIndex) {
    Copy copy = buffer.findCopy(messageId);
    if (copy == null) {
      Rumor receipt = findReceipt(messageId);
      return receipt == null ? Reply.INCOMPLETE : Reply.ofReceipt(receipt);
    }
    creditTokens(copy, tokenCount, Cause.RECEIVED, sourceIndex);
    return Reply.ACCEPTED;
  }

  /**
   * Takes back tokens that a peer definitely did not store, restoring the copy if they were its
   * last.
   */
  public void refundTokens(Copy debited, @Nullable SealedNote note, int tokenCount, int peerIndex) {
    Copy held = buffer.findCopy(debited.getMessageId());
    Rumor receipt = relay.receipts().findReceipt(debited.getHash());
    if (held != null) {
      creditTokens(held, tokenCount, Cause.REFUNDED, peerIndex);
    } else if (note != null
        && !isExpired(debited)
        && !relay.inbox().isHeldBack(debited.getMessageId())
        && (receipt == null || isResentForSecondMember(debited, note, receipt))
        && isDeliverable(debited.getStream())) {
      buffer.addCopy(debited, note, tokenCount, Cause.REFUNDED, peerIndex);
    }
  }

  /**
   * Purges {@code copy} if a peer's {@code reply} shows that it is finished. Returns false if the
   * reply is about another note with the same id prefix.
   */
  public boolean applyReply(Copy copy, Reply reply, int peerIndex) {
    if (reply.secret().length > 0) {
      boolean accepted = relay.receipts().acceptReply(copy, reply, peerIndex);
      relay.secondReceipts().discardIfReplicated(copy);
      return accepted;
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

  /** A holder seeks new carriers for a note whose second receipt is overdue. */
  private boolean isResentForSecondMember(Copy copy, SealedNote note, Rumor receipt) {
    return relay.outbox().getFacilities().needsSecondReceipt(copy, note::header)
        && !relay.secondReceipts().hasValidRumor(copy, receipt.getContent());
  }

  private Reply deliver(SealedNote note, Age age, int tokenCount, int sourceIndex) {
    StreamId stream = note.header().stream();
    Member sender = membership.findHandset(stream.sender(), stream.senderIncarnation());
    if (sender != null) {
      new RestoreDetector(membership, relay.incarnations(), relay.inbox())
          .requireLatestDisk(note.header(), () -> relay.inbox().isAuthentic(note, sender));
    }
    if (sender == null || !canAppendFrom(stream)) {
      return Reply.REFUSED;
    }
    if (note.header().isStatus()) {
      return deliverStatus(note, sender, sourceIndex);
    } else if (note.header().isFragment()) {
      return deliverFragment(note, sender, sourceIndex);
    }
    applyPlaceholdersFor(note.header());
    // A device has one copy of a note: a member that carries it does not also hold it back.
    boolean carried = buffer.findCopy(note.getMessageId()) != null;
    int tokenGiver = tokenCount > 0 && !carried ? sourceIndex : CopyHeld.NO_PEER;
    if (!relay.inbox().accept(note, sender, age, tokenGiver)) {
      return tokenCount > 0 || carried ? Reply.REFUSED : Reply.TOKEN_NEEDED;
    }
    issueSoleReceiptIfDue(stream, note.getMessageId());
    return answerDelivery(note, sourceIndex);
  }

  /** The inbox stores a cancellation, but keeps a placeholder's proofs only in its heap. */
  private void applyPlaceholdersFor(NoteHeader successor) {
    List<Placeholder> placeholders = buffer.getPlaceholders().listPlaceholdersFor(successor);
    for (int index = 0; index < placeholders.size(); index++) {
      SealedNote placeholder = placeholders.get(index).note();
      if (index >= placeholders.size() - REAPPLIED_PLACEHOLDER_COUNT
          || !relay.inbox().getLog().isCancelled(placeholder.header())) {
        applyPlaceholder(placeholder);
      }
    }
  }

  public void issueSoleReceiptIfDue(StreamId stream, long messageId) {
    if (stream.destination() != selfIndex
        && membership.listRecipients(stream.destination()).size() == 1) {
      issueSoleReceiptIfDue(messageId);
    }
  }

  private Optional<Rumor> issueSoleReceiptIfDue(long messageId) {
    return Optional.ofNullable(relay.shared().entries().findDelivery(messageId))
        .filter(delivery -> isSoleReceiptDue(delivery.header(), messageId))
        .map(
            delivery ->
                relay.secondReceipts().issueSoleReceipt(delivery.header(), delivery.receipt()));
  }

  /** A sole receipt also covers the attachments, whose own receipts may be from a lost disk. */
  private boolean isSoleReceiptDue(NoteHeader header, long messageId) {
    return needsSoleReceipt(header)
        && relay.shared().entries().hasSharedNote(messageId)
        && !relay.attachments().lacksFragments(header.stream().sender(), messageId);
  }

  private boolean canAppendFrom(StreamId stream) {
    Member facility = membership.findFacility(stream.destination());
    return stream.destinationIncarnation()
            == (facility == null ? kernel.getIncarnation() : facility.getFirstIncarnation())
        && hasInboxSpace();
  }

  private Reply answerDelivery(SealedNote note, int sourceIndex) {
    Rumor receipt = relay.receipts().findReceipt(note.hash());
    if (receipt == null) {
      relay.repairs().scheduleRequests();
      return Reply.NOT_NEEDED;
    }
    receipt.markKnownBy(sourceIndex);
    return Reply.ofReceipt(receipt);
  }

  private Reply deliverStatus(SealedNote note, Member sender, int sourceIndex) {
    Consumer<byte[]> issuer =
        receipt -> relay.receipts().issueReceipt(note.header(), receipt, false);
    return switch (relay.statusReceiver().receiveStatus(note, sender, issuer)) {
      case CONFIRMED -> answerDelivery(note, sourceIndex);
      case UNUSABLE -> Reply.NOT_NEEDED;
      case UNAUTHORIZED -> Reply.REFUSED;
    };
  }

  /** A fragment waits for nothing, so it needs no token and gets its receipt once it is stored. */
  private Reply deliverFragment(SealedNote note, Member sender, int sourceIndex) {
    if (kernel.getTransaction().getFreeBytes() < CopyBuffer.FRAGMENT_RESERVE_BYTES) {
      return Reply.OVER_QUOTA;
    }
    NoteCipher.Plaintext plaintext = fragmentCipher.open(note, sender);
    Fragment fragment = plaintext == null ? null : plaintext.envelope().fragment();
    if (plaintext == null
        || fragment == null
        || !relay.shared().fragments().storeFragment(note, fragment, plaintext.receipt())) {
      return Reply.NOT_NEEDED;
    }
    relay.receipts().issueReceipt(note.header(), plaintext.receipt(), true);
    issueSoleReceiptIfDue(note.header().stream(), fragment.messageId());
    return answerDelivery(note, sourceIndex);
  }

  private void creditTokens(Copy copy, int tokenCount, Cause cause, int peerIndex) {
    int totalCount = Copy.limitTokenCount((long) copy.getTokenCount() + tokenCount);
    buffer.setTokenCount(copy, totalCount, cause, peerIndex);
  }

  private boolean isDeliverable(StreamId stream) {
    return membership.findMember(stream.sender()) != null
        && membership.findMember(stream.destination()) != null
        && relay.notices().checkStream(stream) == null;
  }

  private boolean isExpired(Copy copy) {
    return relay.receipts().hasExpired(copy);
  }

  /** Returns whether an incoming note fits. If not, files give way at the end of this step. */
  public boolean hasInboxSpace() {
    boolean fits = kernel.getTransaction().getFreeBytes() >= inboxReserveBytes;
    if (!fits) {
      kernel.requestFlash();
    }
    return fits;
  }
}
