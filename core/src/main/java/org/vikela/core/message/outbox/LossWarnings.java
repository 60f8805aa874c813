package org.vikela.core.message.outbox;

import java.util.List;
import java.util.function.Predicate;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.attachment.SentAttachments;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.GracePeriod;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.outbox.ReplicationRow.Level;
import org.vikela.core.message.outbox.ReplicationRow.Part;

/**
 * Computes {@code loss_suspected} from the holders that a note's receipts name, the roster and the
 * known incarnations (journal/receipt-holders.md). It stores nothing.
 */
record LossWarnings(
    Membership membership,
    Incarnations incarnations,
    HolderLog holders,
    SentAttachments attachments) {
  /** A holder that receipts a note saved this much later has had time to act on the earlier one. */
  private static final long WINDOW_MICROS = 10 * Micros.DAY;

  /** Returns whether the facility may no longer have {@code note}, or one of its attachments. */
  boolean isLossSuspected(
      SentNote note, OutboxEntry entry, ReplicationRow row, Replication replication) {
    Predicate<Holder> isLost = holder -> isLostWith(note, holder);
    List<Holder> wholeHolders = row.listHolders(Part.WHOLE);
    if (replication == Replication.CONFIRMED
        || entry.retractionId() != null
        || (row.level() == Level.SINGLE_MEMBER && !wholeHolders.stream().allMatch(isLost))) {
      return false;
    }
    List<Holder> textHolders = row.listHolders(Part.TEXT);
    textHolders.addAll(wholeHolders);
    boolean textLost =
        textHolders.isEmpty()
            ? row.listHolders(Part.PRESUMED_TEXT).stream().anyMatch(isLost)
            : textHolders.stream().allMatch(isLost);
    List<Holder> fragmentHolders = row.listHolders(Part.FRAGMENT);
    boolean fragmentLost =
        fragmentHolders.stream().anyMatch(isLost)
            && (row.level() == Level.SINGLE_MEMBER
                || attachments.lacksSecondReceipt(entry.messageId(), entry.isRecalled()));
    boolean textConfirmed = row.level() == Level.CONFIRMED;
    return (textLost && !textConfirmed)
        || fragmentLost
        || (replication == Replication.UNCONFIRMED
            && isSecondReceiptMissing(
                note, entry, (textConfirmed ? fragmentHolders : textHolders).isEmpty()));
  }

  /**
   * Returns whether a member may have been fenced, removed, revoked or replaced since {@code note}
   * was saved.
   */
  boolean mayHaveLostMemberSince(SentNote note) {
    int facility = note.header().stream().destination();
    return membership
            .getRoster()
            .hasLostMemberSince(facility, note.submission().destinationVersion())
        || incarnations.mayHaveFencedMemberSince(facility, note.getSavedMicros());
  }

  /**
   * A phone that never returns announces nothing, so a second receipt that has provably had the
   * note's lifetime once more is evidence too. An {@code unnamed} holder is any member.
   */
  private boolean isSecondReceiptMissing(SentNote note, OutboxEntry entry, boolean unnamed) {
    long timeoutMicros = entry.ttlMicros() + GracePeriod.computeMicros(entry.ttlMicros());
    boolean severalMembers = membership.listRecipients(entry.destination().index()).size() > 1;
    return entry.destination().revoked()
        || (severalMembers && entry.age().minimumMicros() >= timeoutMicros)
        || (unnamed && (!severalMembers || mayHaveLostMemberSince(note)));
  }

  /** Returns whether {@code holder} is lost, and is not known to have outlived the window. */
  private boolean isLostWith(SentNote note, Holder holder) {
    return (incarnations.isLost(holder, note.header().stream().destination())
            || holders.getIncarnation(holder.deviceIndex()) > holder.incarnation())
        && getLastSavedMicros(holder) - note.getSavedMicros() < WINDOW_MICROS;
  }

  /** A receipt that was only presumed to be from {@code holder} cannot follow its fence. */
  private long getLastSavedMicros(Holder holder) {
    return Math.max(
        holders.getLastSavedMicros(holder, false),
        Math.min(holders.getLastSavedMicros(holder, true), incarnations.getEndMicros(holder)));
  }
}
