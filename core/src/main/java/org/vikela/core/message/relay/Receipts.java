package org.vikela.core.message.relay;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.Holding;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.outbox.Outbox;
import org.vikela.core.platform.ReceiptObserver;
import org.vikela.core.routing.PeerRoute;

/**
 * Receipts purge copies and tell senders. They reach a carrier as the answer to its offer, and are
 * pushed only toward the sender, with a few tokens. An urgent one also floods the sender's village
 * (journal/receipts.md). The copies of a note to a facility with several members stay until {@link
 * SecondReceipts} purges them.
 */
public final class Receipts implements Topic, Inbox.ReceiptStore {
  /** The tokens of a routine receipt at the destination, and at each carrier that got it there. */
  private static final int ROUTINE_TOKEN_COUNT = 2;

  private static final int URGENT_TOKEN_COUNT = 32;

  /** A fellow villager of the sender passes an urgent receipt on for this long. */
  private static final long FLOOD_MICROS = 18 * Micros.HOUR;

  private static final int MAX_RECEIPTS = 65_536;

  private final RumorLog log;
  private final DeviceClock clock;
  private final Membership membership;
  private final Incarnations incarnations;
  private final OwnHoldings holdings;
  private final int selfIndex;
  private final CopyBuffer buffer;
  private final Outbox outbox;
  private final ChangeQueue changes;
  private final ReceiptObserver observer;
  private IntConsumer arrivalListener = sender -> {};

  Receipts(
      Kernel kernel,
      Membership membership,
      Incarnations incarnations,
      CopyBuffer buffer,
      Outbox outbox,
      ChangeQueue changes) {
    log = new RumorLog(kernel, MessageTables.RECEIPT, MAX_RECEIPTS);
    log.setRetentionTest(receipt -> buffer.findCopy(receipt.getId()) != null);
    clock = kernel.getClock();
    this.membership = membership;
    this.incarnations = incarnations;
    holdings = new OwnHoldings(membership, incarnations);
    selfIndex = membership.getSelf().index();
    this.buffer = buffer;
    this.outbox = outbox;
    this.changes = changes;
    observer = kernel.getReceiptObserver();
    buffer.getSpace().setDeliveryTest(this::isDelivered);
    buffer.listCopies(this::isDelivered).stream()
        .sorted(Comparator.comparingLong(Copy::getCreatedMicros))
        .forEach(this::releaseCharge);
  }

  @Override
  public int getCode() {
    return 0;
  }

  @Override
  public RumorLog getLog() {
    return log;
  }

  @Override
  public boolean isSpreading(Rumor receipt) {
    return receipt.getPeerTokenCount() > 0
        || (floodsVillage(receipt, membership.getSelf())
            && log.getAgeMicros(receipt) < FLOOD_MICROS);
  }

  @Override
  public boolean shouldForward(Rumor receipt, Member peer, PeerRoute route) {
    return floodsVillage(receipt, peer)
        || (receipt.getPeerTokenCount() > 0 && route.isCloserTo(receipt.getTarget()));
  }

  private boolean floodsVillage(Rumor receipt, Member resident) {
    Member sender =
        receipt.isUrgent() && !receipt.hasArrived()
            ? membership.findMember(receipt.getTarget())
            : null;
    return sender != null && sender.villageIndex() == resident.villageIndex();
  }

  @Override
  public void accept(Rumor receipt, int ageSeconds) {
    accept(receipt);
    arrivalListener.accept(receipt.getTarget());
  }

  /** Keeps the receipts of the held copies, which {@link #hasExpired} and their takers need. */
  @Override
  public void dropExpired() {
    List<Rumor> neededReceipts =
        buffer.listCopies(this::isDelivered).stream()
            .map(copy -> Objects.requireNonNull(findReceipt(copy.getHash())))
            .collect(Collectors.toList());
    log.dropExpired();
    for (Rumor needed : neededReceipts) {
      Rumor renewed = needed.createRenewed();
      if (needed.hasArrived()) {
        renewed.markArrived();
      }
      log.add(renewed);
    }
  }

  /** Passes the note's sender to {@code listener} for each receipt from another device. */
  void setArrivalListener(IntConsumer listener) {
    arrivalListener = listener;
  }

  /**
   * Returns whether {@code copy} is delivered, and stays only for a second member of its facility.
   */
  public boolean isDelivered(Copy copy) {
    return membership.findFacility(copy.getDestination()) != null
        && findReceipt(copy.getHash()) != null;
  }

  /**
   * Returns whether the facility may have lost the disk that showed the delivered {@code copy}. A
   * session may ask of a copy that the buffer has discarded since.
   */
  public boolean mayBeLost(Copy copy) {
    int facility = copy.getDestination();
    Holder holder = findHolder(copy);
    if (incarnations.mayHaveFencedMemberSince(facility, copy.getCreatedMicros())) {
      return true;
    } else if (holder != null) {
      return incarnations.isLost(holder, facility);
    }
    return buffer.findCopy(copy.getMessageId()) != null
        && outbox.getFacilities().isSealedForEarlierKey(facility, () -> buffer.readHeader(copy));
  }

  /** Returns whether {@code copy} is delivered, and nothing suggests that its holder is lost. */
  public boolean isHeld(Copy copy) {
    return isDelivered(copy) && !mayBeLost(copy);
  }

  /** Returns the device that the receipt of {@code copy} names, or {@link Rumor#NO_PEER}. */
  public int findHolderIndex(Copy copy) {
    Holder holder = findHolder(copy);
    return holder == null ? Rumor.NO_PEER : holder.deviceIndex();
  }

  /** Returns whether the receipt of {@code copy} names a device other than {@code deviceIndex}. */
  public boolean namesOtherHolder(Copy copy, int deviceIndex) {
    Holder holder = findHolder(copy);
    return holder != null && holder.deviceIndex() != deviceIndex;
  }

  private @Nullable Holder findHolder(Copy copy) {
    Rumor receipt = findReceipt(copy.getHash());
    Holding holding = receipt == null ? null : receipt.getHolding();
    return holding == null ? null : holding.holder();
  }

  /**
   * Returns whether {@code copy} may no longer travel. A delivered one has a grace period: it can
   * arrive just before its expiry, and the only member that has it can be lost later.
   */
  public boolean hasExpired(Copy copy) {
    long nowMicros = clock.getAgeMicros();
    return copy.getExpiryMicros() <= nowMicros
        && (copy.getGraceEndMicros() <= nowMicros || !isDelivered(copy));
  }

  /** Returns the tokens that take a receipt from its origin to the sender. */
  public static int getInitialTokenCount(Rumor receipt) {
    return receipt.isUrgent() ? URGENT_TOKEN_COUNT : ROUTINE_TOKEN_COUNT;
  }

  private void accept(Rumor receipt) {
    if (receipt.getContent().length != ReceiptHash.RECEIPT_BYTES) {
      return;
    }
    Copy copy = buffer.findCopy(receipt.getId());
    if (copy == null ? receipt.getTarget() == selfIndex : buffer.isOwn(copy)) {
      outbox.reportDelivered(receipt.getHash(), receipt.getHolding());
      receipt.markArrived();
    } else if (copy != null
        && receipt.getHash().equals(copy.getHash())
        && !outbox.getFacilities().needsSecondReceipt(copy)) {
      buffer.discardCopy(copy);
    }
    Rumor known = findReceipt(receipt.getHash());
    if (known != null && known.getHolding() == null) {
      known.setHolding(receipt.getHolding());
    }
    if (log.add(receipt)) {
      changes.addRumor(receipt);
      if (copy != null && isDelivered(copy)) {
        releaseCharge(copy);
      }
      if (copy != null && copy.isRetained() && copy.getTokenCount() > 0) {
        buffer.requeueCopy(copy);
      }
      if (receipt.getInformedPeer() != Rumor.NO_PEER) {
        observer.onReceipt(receipt.getId(), receipt.getInformedPeer());
      }
    }
  }

  private void releaseCharge(Copy delivered) {
    if (delivered.getTokenCount() > 0 && !buffer.isOwn(delivered)) {
      buffer.getSpace().markDelivered(delivered);
    }
  }

  /** Accepts the receipt in a peer's {@code reply}. Returns false if it is not for {@code copy}. */
  boolean acceptReply(Copy copy, Reply reply, int peerIndex) {
    byte[] content =
        ReceiptHash.createReceipt(IdIndex.getPrefix(copy.getMessageId()), reply.secret());
    Rumor receipt = new Rumor(content, copy.getSender(), copy.wasSentUrgent());
    if (!receipt.getHash().equals(copy.getHash())) {
      return false;
    }
    receipt.setHolding(reply.holding()).markKnownBy(peerIndex);
    if (reply.kind() == Reply.Kind.RETURNED_RECEIPT) {
      receipt.markArrived();
    }
    if (membership.isRecipient(peerIndex, copy.getDestination())) {
      acceptFromDestination(receipt);
    } else {
      accept(receipt);
    }
    return true;
  }

  /**
   * Accepts a receipt at its origin, where it gets the tokens that take it to the sender. Its
   * holder is the latest, and replaces an earlier one.
   */
  private void acceptFromDestination(Rumor receipt) {
    receipt.addTokens(getInitialTokenCount(receipt));
    accept(receipt);
    Rumor known = findReceipt(receipt.getHash());
    if (known != null && receipt.getHolding() != null) {
      known.setHolding(receipt.getHolding());
    }
  }

  /** Returns the known receipt of the note with {@code hash}. */
  @Nullable Rumor findReceipt(ReceiptHash hash) {
    Rumor receipt = log.find(hash.messageId());
    return receipt != null && receipt.getHash().equals(hash) ? receipt : null;
  }

  @Override
  public boolean hasReceipt(long sealedId) {
    return log.find(sealedId) != null;
  }

  @Override
  public void issueReceipt(NoteHeader header, byte[] receipt, boolean isHolder) {
    Rumor rumor =
        new Rumor(receipt, header.stream().sender(), header.priority() == Priority.URGENT);
    acceptFromDestination(rumor.setHolding(isHolder ? holdings.findFirstHolding(header) : null));
  }

  public OwnHoldings getHoldings() {
    return holdings;
  }
}
