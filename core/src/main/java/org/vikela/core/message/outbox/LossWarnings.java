package org.vikela.core.message.outbox;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.attachment.SentAttachments;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.GracePeriod;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.message.outbox.ReplicationRow.Level;
import org.vikela.core.message.outbox.ReplicationRow.Part;

/**
 * Computes {@code loss_suspected}: no surviving disk is known to have a delivered note, or one of
 * its attachments. It follows from the receipts' holders and coverage, the roster and the known
 * incarnations (journal/receipt-holders.md), and stores nothing.
 */
record LossWarnings(
    Membership membership,
    Incarnations incarnations,
    HolderLog holders,
    OutboxLog log,
    SentAttachments attachments) {

  /** Returns whether the facility may no longer have {@code note}, or one of its attachments. */
  boolean mayBeLost(SentNote note, OutboxEntry entry, ReplicationRow row) {
    Predicate<Holder> isLost = createLossFilter(note.header().stream().destination());
    if (hasSurvivingSoleHolder(note, row)) {
      return false;
    }
    List<Holder> textHolders = listTextHolders(row);
    boolean textLost =
        row.level() == Level.CONFIRMED
            ? areBothDisksLost(note, textHolders)
            : textHolders.isEmpty()
                ? row.listHolders(Part.PRESUMED_TEXT).stream().anyMatch(isLost)
                : textHolders.stream().allMatch(isLost);
    boolean fragmentLost =
        row.listHolders(Part.FRAGMENT).stream().anyMatch(isLost)
            && (row.level() == Level.SINGLE_MEMBER
                || attachments.lacksSecondReceipt(entry.messageId(), entry.isRecalled()));
    return isUncovered(note, textLost, fragmentLost || isReplicatedAttachmentLost(note, row));
  }

  private boolean hasSurvivingSoleHolder(SentNote note, ReplicationRow row) {
    return row.level() == Level.SINGLE_MEMBER
        && !row.listHolders(Part.WHOLE).stream()
            .allMatch(createLossFilter(note.header().stream().destination()));
  }

  private static List<Holder> listTextHolders(ReplicationRow row) {
    List<Holder> named = row.listHolders(Part.TEXT);
    named.addAll(row.listHolders(Part.WHOLE));
    return named;
  }

  /**
   * Returns whether the one device that received {@code note} may no longer have it. A retired
   * device that has no successor keeps its notes, and nobody else is their addressee.
   */
  boolean mayBeLostByDevice(SentNote note) {
    StreamId stream = note.header().stream();
    Holder holder = new Holder(stream.destination(), stream.destinationIncarnation());
    return isUncovered(note, createLossFilter(stream.destination()).test(holder), false);
  }

  /** Returns the test for the disks that {@code destination} has lost. */
  Predicate<Holder> createLossFilter(int destination) {
    return holder ->
        holders.getIncarnation(holder.deviceIndex()) > holder.incarnation()
            || incarnations.isLost(holder, destination);
  }

  /**
   * Returns whether a member may have been fenced, removed, revoked or replaced since {@code note}
   * was saved.
   */
  boolean mayHaveLostMemberSince(SentNote note) {
    return !listPossiblyLostMembers(note).isEmpty();
  }

  /** A disk's coverage includes only the attachments that the note itself lists. */
  private boolean isUncovered(SentNote note, boolean textLost, boolean attachmentLost) {
    if (!textLost && !attachmentLost) {
      return false;
    }
    NoteHeader header = note.header();
    return !holders.isCovered(header, createLossFilter(header.stream().destination()))
        || (attachmentLost && hasAddedAttachment(note));
  }

  private boolean hasAddedAttachment(SentNote note) {
    NoteContent content = log.readContent(note);
    return content != null
        && attachments.listDescriptors(note.getMessageId()).size() > content.attachments().size();
  }

  private boolean isReplicatedAttachmentLost(SentNote note, ReplicationRow row) {
    Set<Integer> positions = row.listAttachmentPositions();
    positions.addAll(attachments.listReplicatedPositions(note.getMessageId()));
    return positions.stream()
        .anyMatch(position -> areBothDisksLost(note, row.listAttachmentHolders(position)));
  }

  /**
   * Returns whether every disk may be lost that has had a part of {@code note} with a second
   * receipt. If fewer than two devices are {@code named}, any lost member may be the other.
   */
  private boolean areBothDisksLost(SentNote note, List<Holder> named) {
    if (!named.stream().allMatch(createLossFilter(note.header().stream().destination()))) {
      return false;
    }
    Set<Integer> lostDevices = named.stream().map(Holder::deviceIndex).collect(Collectors.toSet());
    if (lostDevices.size() < 2) {
      lostDevices.addAll(listPossiblyLostMembers(note));
    }
    return lostDevices.size() >= 2;
  }

  private Set<Integer> listPossiblyLostMembers(SentNote note) {
    int facility = note.header().stream().destination();
    Set<Integer> indexes =
        membership.getRoster().listLostMembers(facility, note.submission().destinationVersion());
    for (int index : membership.listRecipients(facility)) {
      if (incarnations.mayBeFencedSince(index, note.getSavedMicros())) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  /**
   * A phone that never returns announces nothing, so a second receipt that has provably had the
   * note's lifetime once more is evidence too. An unnamed holder is any member. Later receipts of
   * two surviving members that cover the note replace its second receipt.
   */
  boolean isSecondReceiptMissing(SentNote note, OutboxEntry entry, ReplicationRow row) {
    boolean unnamed =
        (row.level() == Level.CONFIRMED ? row.listHolders(Part.FRAGMENT) : listTextHolders(row))
            .isEmpty();
    long timeoutMicros = entry.ttlMicros() + GracePeriod.computeMicros(entry.ttlMicros());
    boolean severalMembers = membership.listRecipients(entry.destination().index()).size() > 1;
    return entry.destination().revoked()
        || (((severalMembers && entry.age().minimumMicros() >= timeoutMicros)
                || (unnamed && (!severalMembers || mayHaveLostMemberSince(note))))
            && !isCoveredTwice(note));
  }

  private boolean isCoveredTwice(SentNote note) {
    NoteHeader header = note.header();
    return holders.countCoveringDevices(header, createLossFilter(header.stream().destination()))
            >= 2
        && !hasAddedAttachment(note);
  }
}
