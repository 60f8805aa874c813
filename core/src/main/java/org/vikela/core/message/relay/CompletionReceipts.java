package org.vikela.core.message.relay;

import java.util.List;
import java.util.Objects;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.facility.AttachmentReceipt;
import org.vikela.core.message.facility.SecondReceipt;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.note.IdPrefix;
import org.vikela.core.message.outbox.FacilityOutbox;
import org.vikela.core.platform.Table;
import org.vikela.core.routing.PeerRoute;

/**
 * Spreads completion receipts as first receipts spread. Each is a member's signed statement that it
 * has had a whole attachment, which the receipts of the fragments do not prove: they can be from
 * different disks. It has the encoding of a {@link SecondReceipt}, and purges no copy.
 */
public final class CompletionReceipts implements Topic {
  private static final Table TABLE = new Table(52, "completion_receipt");
  private static final int MAX_RECEIPTS = 16_384;

  private final RumorLog log;
  private final Membership membership;
  private final Receipts receipts;
  private final FacilityOutbox outbox;
  private final ChangeQueue changes;

  CompletionReceipts(
      Kernel kernel,
      Membership membership,
      Receipts receipts,
      FacilityOutbox outbox,
      ChangeQueue changes) {
    log = new RumorLog(kernel, TABLE, MAX_RECEIPTS);
    this.membership = membership;
    this.receipts = receipts;
    this.outbox = outbox;
    this.changes = changes;
  }

  /** Returns the attachment that a {@code rumor} of this topic's log names. */
  static AttachmentReceipt decodeAttachment(Rumor rumor) {
    return Objects.requireNonNull(AttachmentReceipt.decode(rumor.getContent()));
  }

  @Override
  public int getCode() {
    return 5;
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
    SecondReceipt signed = SecondReceipt.decode(rumor.getContent());
    if (AttachmentReceipt.decode(signed.receipt()) != null
        && signed.isValidAsCompletion(membership)) {
      applyReceipt(signed.facility(), rumor);
    }
  }

  /** Returns the receipts of all attachments with the key tag of the fragment {@code idPrefix}. */
  public List<Rumor> listRumors(int idPrefix) {
    return log.listByPrefix(IdPrefix.createForKey(IdPrefix.getKeyTag(idPrefix)));
  }

  /** Signs for a whole {@code attachment} from {@code sender}, unless this member has done so. */
  void issueReceipt(int sender, int facility, AttachmentReceipt attachment) {
    for (Rumor known : listRumors(IdPrefix.createForKey(attachment.keyTag()))) {
      if (decodeAttachment(known).equals(attachment)
          && SecondReceipt.decode(known.getContent()).signer() == membership.getSelf().index()) {
        return;
      }
    }
    SecondReceipt signed = SecondReceipt.signAsCompletion(membership, facility, attachment);
    Rumor rumor = new Rumor(signed.encode(), sender, true);
    rumor.addTokens(Receipts.getInitialTokenCount(rumor));
    applyReceipt(facility, rumor);
  }

  private void applyReceipt(int facility, Rumor rumor) {
    if (rumor.getTarget() == membership.getSelf().index()) {
      outbox.reportComplete(decodeAttachment(rumor), facility);
      rumor.markArrived();
    }
    if (log.add(rumor)) {
      changes.addRumor(rumor);
    }
  }
}
