package org.vikela.core.message.relay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.facility.AttachmentReceipt;
import org.vikela.core.message.facility.SecondReceipt;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.Holding;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.IdPrefix;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.outbox.FacilityOutbox;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.wire.ByteReader;

/**
 * Spreads {@link SecondReceipt}s as first receipts spread. They purge the copies that those leave.
 */
public final class SecondReceipts implements Topic {
  private static final int MAX_RECEIPTS = 16_384;

  private final RumorLog log;
  private final Membership membership;
  private final Incarnations incarnations;
  private final Receipts receipts;
  private final CopyBuffer buffer;
  private final FacilityOutbox outbox;
  private final ChangeQueue changes;

  SecondReceipts(
      Kernel kernel,
      Membership membership,
      Incarnations incarnations,
      Receipts receipts,
      CopyBuffer buffer,
      FacilityOutbox outbox,
      ChangeQueue changes) {
    log = new RumorLog(kernel, MessageTables.SECOND_RECEIPT, MAX_RECEIPTS);
    this.membership = membership;
    this.incarnations = incarnations;
    this.receipts = receipts;
    this.buffer = buffer;
    this.outbox = outbox;
    this.changes = changes;
  }

  @Override
  public int getCode() {
    return 3;
  }

  @Override
  public RumorLog getLog() {
    return log;
  }

  @Override
  public boolean isSpreading(Rumor rumor) {
    return receipts.isSpreading(rumor);
  }

  @Override
  public boolean shouldForward(Rumor rumor, Member peer, PeerRoute route) {
    return receipts.shouldForward(rumor, peer, route);
  }

  @Override
  public void accept(Rumor rumor, int ageSeconds) {
    if (isValid(rumor)) {
      applyReceipt(SecondReceipt.decode(rumor.getContent()), rumor);
    }
  }

  /** A sole or renewed receipt has the id prefix of its note's earlier second receipt. */
  @Override
  public boolean mayHaveSuccessor(Rumor known) {
    SecondReceipt second = SecondReceipt.decode(known.getContent());
    Member signer = membership.findMember(second.signer());
    if (signer != null
        && (signer.generation() > 0 || !membership.isRecipient(second.signer(), second.facility()))
        && listRumors(second.receipt()).stream().noneMatch(this::isValid)) {
      return true;
    }
    return membership.listRecipients(second.facility()).size() == 1
        && AttachmentReceipt.decode(second.receipt()) == null
        && listRumors(second.receipt()).stream()
            .noneMatch(rumor -> isValidAsSole(SecondReceipt.decode(rumor.getContent())));
  }

  /**
   * Returns the second receipt that contains the first {@code receipt}; of several, a valid one.
   */
  public @Nullable Rumor findRumor(byte[] receipt) {
    List<Rumor> rumors = listRumors(receipt);
    rumors.removeIf(rumor -> isOfLostDisk(SecondReceipt.decode(rumor.getContent())));
    if (rumors.size() > 1) {
      rumors.removeIf(rumor -> !isValid(rumor));
    }
    return rumors.isEmpty() ? null : rumors.get(0);
  }

  /** Returns whether a known second receipt of {@code copy} is one that its sender would accept. */
  boolean hasValidRumor(Copy copy, byte[] receipt) {
    return listRumors(receipt).stream().anyMatch(this::isValid)
        || (copy.isFragment()
            && listAttachmentRumors(IdIndex.getPrefix(copy.getMessageId())).stream()
                .anyMatch(rumor -> rumor.getTarget() == copy.getSender() && isValid(rumor)));
  }

  private boolean isValid(Rumor rumor) {
    SecondReceipt second = SecondReceipt.decode(rumor.getContent());
    return second.isValid(membership) || isValidAsSole(second);
  }

  private boolean isOfLostDisk(SecondReceipt second) {
    return membership.listRecipients(second.facility()).size() == 1
        && !isValidAsSole(second)
        && !second.isValid(membership);
  }

  private boolean isValidAsSole(SecondReceipt second) {
    Member signer = membership.findMember(second.signer());
    return signer != null && second.isValidAsSole(membership, incarnations.getIncarnation(signer));
  }

  /**
   * Returns the disk that signed {@code second}, if that is a valid sole receipt. The signature
   * does not cover the membership, which the {@code rumor} names unless release 0.5.0 relayed it.
   */
  private @Nullable Holder findSoleHolder(SecondReceipt second, Rumor rumor) {
    if (!isValidAsSole(second)) {
      return null;
    }
    Member signer = Objects.requireNonNull(membership.findMember(second.signer()));
    Holder present = incarnations.getHolder(signer, second.facility());
    Holder named = Objects.requireNonNullElse(rumor.getHolding(), new Holding(present)).holder();
    return new Holder(signer.index(), present.incarnation(), named.joinedGeneration());
  }

  /**
   * Returns whether a known second receipt with {@code receipt} names a present member as signer.
   */
  boolean hasMemberSigned(byte[] receipt) {
    return listRumors(receipt).stream()
        .map(rumor -> SecondReceipt.decode(rumor.getContent()))
        .anyMatch(second -> membership.isRecipient(second.signer(), second.facility()));
  }

  private List<Rumor> listRumors(byte[] receipt) {
    List<Rumor> rumors = log.listByPrefix(new ByteReader(receipt).readInt());
    rumors.removeIf(
        rumor -> !Arrays.equals(Arrays.copyOf(rumor.getContent(), receipt.length), receipt));
    return rumors;
  }

  /**
   * Returns the second receipts of all attachments with the key tag of the fragment with {@code
   * idPrefix}. Only the fragment's sender can tell which one is its own.
   */
  public List<Rumor> listAttachmentRumors(int idPrefix) {
    return log.listByPrefix(IdPrefix.createForKey(IdPrefix.getKeyTag(idPrefix)));
  }

  /** Returns whether a known attachment receipt has the sender and the key tag of a fragment. */
  boolean hasAttachmentRumor(int sender, long sealedId) {
    return listAttachmentRumors(IdIndex.getPrefix(sealedId)).stream()
        .anyMatch(rumor -> rumor.getTarget() == sender);
  }

  /**
   * Discards {@code copy} if it is a relayed fragment with both receipts. Key tags collide, so the
   * second alone does not prove that it has arrived.
   */
  void discardIfReplicated(Copy copy) {
    if (copy.isFragment()
        && copy.getTokenCount() > 0
        && !buffer.isOwn(copy)
        && receipts.isDelivered(copy)
        && hasAttachmentRumor(copy.getSender(), copy.getMessageId())) {
      buffer.discardCopy(copy);
    }
  }

  /** Signs {@code known} again if its signer has left a facility of this device. */
  Rumor renewReceipt(Rumor known) {
    SecondReceipt second = SecondReceipt.decode(known.getContent());
    return membership.isRecipient(membership.getSelf().index(), second.facility())
        ? issueReceipt(known.getTarget(), second.facility(), second.receipt(), known.isUrgent())
        : known;
  }

  void issueAsHolder(NoteHeader header, byte[] receipt) {
    issueReceipt(header, receipt, true);
  }

  /** Returns a valid second receipt for a note. It names this disk if {@code isHolder}. */
  Rumor issueReceipt(NoteHeader header, byte[] receipt, boolean isHolder) {
    return issueReceipt(
        header.stream().sender(),
        header.stream().destination(),
        receipt,
        header.priority() == Priority.URGENT,
        isHolder ? receipts.getHoldings().createHolding(header) : null);
  }

  /** Returns a valid second receipt for an attachment that this member and another have. */
  Rumor issueReceipt(int sender, int facility, byte[] receipt, boolean urgent) {
    return issueReceipt(
        sender, facility, receipt, urgent, receipts.getHoldings().createHolding(facility));
  }

  private Rumor issueReceipt(
      int sender, int facility, byte[] receipt, boolean urgent, @Nullable Holding holding) {
    for (Rumor known : listRumors(receipt)) {
      if (SecondReceipt.decode(known.getContent()).isValid(membership)) {
        return known;
      }
    }
    return startRumor(SecondReceipt.sign(membership, facility, receipt), sender, urgent, holding);
  }

  /** Returns a sole receipt for a note that this device has as its facility's only member. */
  Rumor issueSoleReceipt(NoteHeader header, byte[] receipt) {
    return startRumor(
        SecondReceipt.signAsSole(
            membership,
            incarnations.getIncarnation(membership.getSelf()),
            header.stream().destination(),
            receipt),
        header.stream().sender(),
        header.priority() == Priority.URGENT,
        receipts.getHoldings().createHolding(header));
  }

  private Rumor startRumor(
      SecondReceipt second, int sender, boolean urgent, @Nullable Holding holding) {
    Rumor rumor = new Rumor(second.encode(), sender, urgent).setHolding(holding);
    rumor.addTokens(Receipts.getInitialTokenCount(rumor));
    applyReceipt(second, rumor);
    return rumor;
  }

  private void applyReceipt(SecondReceipt second, Rumor rumor) {
    AttachmentReceipt attachment = AttachmentReceipt.decode(second.receipt());
    if (attachment == null) {
      applyNoteReceipt(second, rumor);
    } else if (rumor.getTarget() == membership.getSelf().index()) {
      outbox.reportReplicated(attachment, second.facility(), rumor.getHolding());
      rumor.markArrived();
    }
    if (log.add(rumor)) {
      changes.addRumor(rumor);
    }
    if (attachment != null) {
      for (Copy copy : new ArrayList<>(buffer.getFragments(second.facility(), rumor.getTarget()))) {
        if (attachment.coversCopy(copy)) {
          discardIfReplicated(copy);
        }
      }
    }
  }

  private void applyNoteReceipt(SecondReceipt second, Rumor rumor) {
    // The second receipt carries the first, which therefore need not travel too.
    Rumor first = new Rumor(second.receipt(), rumor.getTarget(), rumor.isUrgent());
    first.setHolding(rumor.getHolding()).markArrived();
    receipts.accept(first, 0);
    Copy copy = buffer.findCopy(first.getId());
    if (copy == null ? rumor.getTarget() == membership.getSelf().index() : buffer.isOwn(copy)) {

      outbox.reportReplicated(first.getHash(), second.facility(), findSoleHolder(second, rumor));
      rumor.markArrived();
    } else if (copy != null
        && copy.getDestination() == second.facility()
        && copy.getHash().equals(first.getHash())) {
      buffer.discardCopy(copy);
    }
  }
}
