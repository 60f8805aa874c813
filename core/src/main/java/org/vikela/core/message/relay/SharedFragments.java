package org.vikela.core.message.relay;

import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.AttachmentId;
import org.vikela.core.message.attachment.FragmentOutcome;
import org.vikela.core.message.attachment.ReceivedAttachments;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.cursor.RecencyMaps;
import org.vikela.core.message.facility.AttachmentReceipt;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.facility.FeedReader;
import org.vikela.core.message.facility.SecondReceipt;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.note.Fragment;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.IdPrefix;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;

/**
 * The attachment fragments of facilities, as their members copy them. A key is a fragment's key in
 * the store, then its receipt if it is addressed to the facility. An attachment gets one second
 * receipt, when a member with all of it, or its note's tombstone, learns that another has had all.
 */
final class SharedFragments implements SharedItems {
  private static final int MAX_RECEIPTS = 32_768;
  private static final int MAX_REJECTED_IDS = 4_096;

  /**
   * What a member states about one fragment.
   *
   * @param complete whether it has the whole attachment, or had it when the note was deleted for
   *     all
   * @param recent whether the sender may still wait for a second receipt
   */
  private record Summary(boolean complete, boolean recent, byte[] fragmentKey, byte[] receipt) {
    static Summary read(ByteReader reader) {
      return new Summary(
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readRaw(ReceivedAttachments.KEY_BYTES),
          reader.readRaw(reader.hasRemaining() ? ReceiptHash.RECEIPT_BYTES : 0));
    }

    boolean isOfSharedCopy() {
      return receipt.length == 0;
    }
  }

  private final Transaction transaction;
  private final Membership membership;
  private final ReceivedAttachments fragments;
  private final ChangeLog changeLog;
  private final SecondReceipts secondReceipts;
  private final CompletionReceipts completions;

  /** What a member answers offers from. Once it drops a receipt, it takes that fragment again. */
  private final RumorLog storedReceipts;

  /** The sealed ids of recently rejected fragments, which need not be sent again. Soft state. */
  private final Map<Long, Boolean> rejectedIds = new LinkedHashMap<>();

  SharedFragments(
      Kernel kernel,
      Membership membership,
      ReceivedAttachments fragments,
      ChangeLog changeLog,
      SecondReceipts secondReceipts,
      CompletionReceipts completions) {
    this.membership = membership;
    this.fragments = fragments;
    this.changeLog = changeLog;
    this.secondReceipts = secondReceipts;
    this.completions = completions;
    transaction = kernel.getTransaction();
    storedReceipts = new RumorLog(kernel, MessageTables.STORED_FRAGMENT_RECEIPT, MAX_RECEIPTS);
    membership
        .listFacilities(membership.getSelf().index())
        .forEach(facility -> shareOwnFragments(facility.index()));
  }

  /**
   * Release 0.4.0 left out of the feed what a member had sent before she joined, and signed no
   * completion receipts. A checkpoint under her own index records that these have been added. All
   * join the next commit and cause none, so that a store that refuses commits still loads.
   */
  private void shareOwnFragments(int facility) {
    int selfIndex = membership.getSelf().index();
    Feed feed = new Feed(facility, FRAGMENT_CODE);
    if (changeLog.readCheckpoint(feed, selfIndex).length == 0
        && transaction.getFreeBytes() >= CopyBuffer.FRAGMENT_RESERVE_BYTES) {
      transaction.callDeferred(
          () -> {
            fragments.listOwnKeys(facility).forEach(key -> changeLog.appendChange(feed, key));
            confirmStoredAttachments(feed);
            return feed;
          });
      changeLog.saveCheckpoint(feed, selfIndex, new byte[1]);
    }
  }

  /** Signs for the whole attachments of {@code feed} whose senders may still wait for a receipt. */
  private void confirmStoredAttachments(Feed feed) {
    Set<AttachmentId> visitedIds = new HashSet<>();
    for (long number = 1; number <= changeLog.getChangeCount(feed); number++) {
      byte[] key = changeLog.getChange(feed, number).key();
      if (key.length <= ReceivedAttachments.KEY_BYTES) {
        continue;
      }
      AttachmentId id = ReceivedAttachments.decodeKey(key);
      byte[] receipt = Arrays.copyOfRange(key, ReceivedAttachments.KEY_BYTES, key.length);
      if (visitedIds.add(id)
          && isRecent(getFragmentKey(key))
          && !secondReceipts.hasMemberSigned(createAttachmentReceipt(id, receipt).encode())) {
        confirmIfWhole(feed.facility(), getFragmentKey(key), receipt);
      }
    }
  }

  /**
   * Stores the authenticated {@code fragment} of {@code sealed}, and shares it if it is a
   * facility's or a shared reply's. Returns whether its {@code receipt} may be issued.
   */
  boolean storeFragment(SealedNote sealed, Fragment fragment, byte[] receipt) {
    StreamId stream = sealed.header().stream();
    boolean personal = stream.destination() == membership.getSelf().index();
    FragmentOutcome outcome = fragments.storeFragment(stream, fragment);
    if (outcome == FragmentOutcome.REJECTED || outcome == FragmentOutcome.NOTE_DELETED) {
      RecencyMaps.putNewest(rejectedIds, sealed.getMessageId(), true, MAX_REJECTED_IDS);
      return false;
    }
    byte[] key = ReceivedAttachments.encodeKey(stream, fragment);
    boolean added = outcome == FragmentOutcome.STORED;
    if (!personal) {
      recordFragment(stream.destination(), key, receipt, added);
      confirmIfWhole(stream.destination(), key, receipt);
      return true;
    }
    ReplyCopy reply = new ReplyRows(transaction).findReply(fragment.messageId());
    if (reply != null && reply.hasBody() && reply.sender() == stream.sender()) {
      recordFragment(reply.facility(), key, new byte[0], added);
    }
    return true;
  }

  boolean isRejected(long sealedId) {
    return rejectedIds.containsKey(sealedId);
  }

  /**
   * Returns the second receipts with the key tag of the fragment with {@code sealedId}. This member
   * renews only those of the attachments that it has.
   */
  List<Rumor> listSecondReceipts(long sealedId) {
    List<Rumor> rumors = secondReceipts.listAttachmentRumors(IdIndex.getPrefix(sealedId));
    rumors.replaceAll(rumor -> hasAttachment(rumor) ? secondReceipts.renewReceipt(rumor) : rumor);
    return rumors;
  }

  private boolean hasAttachment(Rumor second) {
    AttachmentReceipt receipt =
        Objects.requireNonNull(AttachmentReceipt.decode(second.getContent()));
    return fragments.isComplete(
        new AttachmentId(second.getTarget(), receipt.messageId(), receipt.position()));
  }

  /**
   * Returns the receipt of the facility fragment with {@code sealedId}, if this member has stored
   * it.
   */
  @Nullable Rumor findReceipt(long sealedId) {
    return storedReceipts.find(sealedId);
  }

  void dropExpiredReceipts() {
    storedReceipts.dropExpired();
  }

  @Override
  public int getCode() {
    return FRAGMENT_CODE;
  }

  @Override
  public byte[] summarizeItem(byte[] key) {
    byte[] fragmentKey = getFragmentKey(key);
    return new ByteWriter()
        .writeBoolean(fragments.isHolderOf(ReceivedAttachments.decodeKey(fragmentKey)))
        .writeBoolean(isRecent(fragmentKey))
        .writeRaw(key)
        .toByteArray();
  }

  @Override
  public boolean mergeSummary(int facility, byte[] encoded) {
    Summary summary = Summary.read(new ByteReader(encoded));
    confirmIfReplicated(facility, summary);
    AttachmentId id = ReceivedAttachments.decodeKey(summary.fragmentKey);
    // A sender that has joined the facility has its fragments without ever importing them.
    // So has a member with another facility's shared copy of the note.
    if ((id.senderIndex() == membership.getSelf().index()
            || new ReplyRows(transaction).findReply(id.messageId()) != null)
        && fragments.isStoredFor(facility, summary.fragmentKey)) {
      recordFragment(facility, summary.fragmentKey, summary.receipt, false);
    }
    return fragments.isNeeded(summary.fragmentKey, summary.isOfSharedCopy());
  }

  @Override
  public void onFeedCompleted(int facility, int memberIndex) {
    fragments.recordSync(facility, memberIndex);
  }

  @Override
  public byte @Nullable [] exportItem(byte[] key) {
    byte[] fragment = fragments.exportFragment(getFragmentKey(key));
    return fragment == null
        ? null
        : new ByteWriter().writeBytes(summarizeItem(key)).writeBytes(fragment).toByteArray();
  }

  @Override
  public FeedReader findRecoveryReader() {
    return new FeedReader() {
      @Override
      public boolean mergeSummary(int facility, byte[] encoded) {
        Summary summary = Summary.read(new ByteReader(encoded));
        return !summary.isOfSharedCopy() && fragments.isNeeded(summary.fragmentKey, false);
      }

      @Override
      public boolean importItem(int facility, byte[] item) {
        return importFragment(facility, item, false);
      }
    };
  }

  @Override
  public boolean importItem(int facility, byte[] item) {
    return importFragment(facility, item, true);
  }

  private boolean importFragment(int facility, byte[] item, boolean isFromMember) {
    if (transaction.getFreeBytes() < CopyBuffer.FRAGMENT_RESERVE_BYTES) {
      return false;
    }
    ByteReader reader = new ByteReader(item);
    Summary summary = Summary.read(new ByteReader(reader.readBytes()));
    Fragment fragment = Fragment.decode(new FieldReader(reader.readBytes()));
    int sender = ReceivedAttachments.decodeKey(summary.fragmentKey).senderIndex();
    if (fragments.isSignerUnknown(sender, fragment)) {
      return false;
    }
    byte[] fragmentKey =
        fragments.importFragment(sender, facility, summary.isOfSharedCopy(), fragment);
    if (fragmentKey != null) {
      recordFragment(facility, fragmentKey, summary.receipt, true);
      if (summary.isOfSharedCopy()) {
        // The reply itself may be addressed to another facility of this member.
        membership.listFacilities(membership.getSelf().index()).stream()
            .filter(
                other ->
                    other.index() != facility && fragments.isStoredFor(other.index(), fragmentKey))
            .forEach(other -> recordFragment(other.index(), fragmentKey, summary.receipt, true));
      }
      // If the other member has all of it, a second receipt follows instead.
      if (!(isFromMember && summary.complete) && summary.receipt.length > 0) {
        confirmIfWhole(facility, fragmentKey, summary.receipt);
      }
    }
    if (isFromMember) {
      confirmIfReplicated(facility, summary);
    }
    return true;
  }

  /**
   * A fragment is not {@code added} if this member wrote or deleted its note, which the others must
   * also learn.
   */
  private void recordFragment(int facility, byte[] fragmentKey, byte[] receipt, boolean added) {
    int sender = ReceivedAttachments.decodeKey(fragmentKey).senderIndex();
    boolean receiptAdded =
        receipt.length > 0 && storedReceipts.add(new Rumor(receipt, sender, false));
    if (added || receiptAdded) {
      changeLog.appendChange(
          new Feed(facility, FRAGMENT_CODE),
          new ByteWriter().writeRaw(fragmentKey).writeRaw(receipt).toByteArray());
    }
  }

  /**
   * The receipt travels as an urgent one: its note may be urgent, and it is small beside the
   * attachment.
   */
  private void confirmIfReplicated(int facility, Summary summary) {
    AttachmentId id = ReceivedAttachments.decodeKey(summary.fragmentKey);
    if (summary.receipt.length > 0
        && summary.complete
        && fragments.isComplete(id)
        && (summary.recent || isRecent(summary.fragmentKey))) {
      byte[] receipt = createAttachmentReceipt(id, summary.receipt).encode();
      if (!secondReceipts.hasMemberSigned(receipt)) {
        secondReceipts.issueReceipt(id.senderIndex(), facility, receipt, true);
      }
    }
  }

  private void confirmIfWhole(int facility, byte[] fragmentKey, byte[] fragmentReceipt) {
    AttachmentId id = ReceivedAttachments.decodeKey(fragmentKey);
    if (fragments.wasWhole(id)) {
      completions.issueReceipt(
          id.senderIndex(), facility, createAttachmentReceipt(id, fragmentReceipt));
    }
  }

  private static AttachmentReceipt createAttachmentReceipt(
      AttachmentId id, byte[] fragmentReceipt) {
    int keyTag = IdPrefix.getKeyTag(new ByteReader(fragmentReceipt).readInt());
    return new AttachmentReceipt(keyTag, id.messageId(), id.position());
  }

  private boolean isRecent(byte[] fragmentKey) {
    return fragments.isLiveWithin(fragmentKey, SecondReceipt.GRACE_MICROS);
  }

  private static byte[] getFragmentKey(byte[] key) {
    return Arrays.copyOf(key, ReceivedAttachments.KEY_BYTES);
  }
}
