package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.WithdrawalTimes;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.SenderStatus;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.StreamId;

/** Marks, accepts and deletes inbox entries, for an app or for another member of a facility. */
public final class InboxEditor {
  /** The age clock and the date drift apart by less than 1/500 of the time that they measure. */
  private static final long DRIFT_DIVISOR = 500;

  /** Allows for the time that a cutoff's age spent in pushes and frames, which nothing counts. */
  private static final long TRANSFER_DELAY_MICROS = 10 * Micros.SECOND;

  private final Kernel kernel;
  private final InboxRows rows;
  private final InboxContents contents;
  private final InboxView view;
  private final Membership membership;
  private final Forwarders forwarders;
  private final List<Consumer<InboxEntry>> deletionListeners = new ArrayList<>();
  private final List<Consumer<InboxRow>> erasureListeners = new ArrayList<>();

  InboxEditor(
      Kernel kernel,
      Membership membership,
      InboxRows rows,
      InboxContents contents,
      InboxView view,
      Forwarders forwarders) {
    this.membership = membership;
    this.forwarders = forwarders;
    this.kernel = kernel;
    this.rows = rows;
    this.contents = contents;
    this.view = view;
  }

  /** Changes the marks of entry {@code index}, unless it is deleted, and returns the entry. */
  public InboxEntry markEntry(long index, InboxMarks.Update update) {
    String reason = update.setAsideReason();
    if (reason != null && reason.length() > InboxMarks.MAX_REASON_LENGTH) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.INVALID,
          "reason has "
              + reason.length()
              + " characters, over the limit of "
              + InboxMarks.MAX_REASON_LENGTH);
    }
    InboxRow row = rows.findLatest(rows.requireRow(index));
    boolean lost = contents.isLost(row.entry());
    if (lost) {
      MarkState gapMarks =
          row.gapMarks()
              .applyUpdate(new InboxMarks.Update(update.read(), update.answered(), null, null));
      row = gapMarks.equals(row.gapMarks()) ? row : rows.setGapMarks(row, gapMarks);
    }
    // A person or a records system that got the gap of a damaged note does not have the note.
    InboxMarks.Update applied =
        lost || rows.requireRow(index).isReplacedByRepair()
            ? new InboxMarks.Update(
                omitIfTrue(update.read()),
                omitIfTrue(update.answered()),
                omitIfTrue(update.forwarded()),
                reason)
            : update;
    MarkState marks = row.entry().marks().applyUpdate(applied);
    boolean handled = Boolean.TRUE.equals(applied.forwarded()) || reason != null;
    mergeMarks(row, handled ? marks.mergeWith(forwarders.createOwnMark(row.entry())) : marks);
    return view.getEntry(index);
  }

  private static @Nullable Boolean omitIfTrue(@Nullable Boolean value) {
    return Boolean.TRUE.equals(value) ? null : value;
  }

  /**
   * Appends a quarantined or set-aside entry again, unless that has been done, and returns that.
   */
  public InboxEntry acceptEntry(long index) {
    InboxRow row = rows.requireRow(index);
    InboxRow latest = rows.findLatest(row);
    if (latest.index() == index) {
      if (!row.entry().needsAcceptance()) {
        throw new RequestRejectedException(
            RequestRejectedException.Reason.CONFLICT,
            "inbox entry " + index + " is not quarantined or set aside");
      }
      latest = mergeMarks(row, row.entry().marks().withAcceptance(row.entry().isQuarantined()));
    }
    return view.createEntry(latest);
  }

  /** A retraction here either applies or is quarantined, so only a repeated acceptance succeeds. */
  public InboxEntry decideDispute(long index, boolean accepted) {
    if (accepted && contents.findRetractionId(rows.requireRow(index).entry()) != null) {
      return view.getEntry(index);
    }
    throw new RequestRejectedException(
        RequestRejectedException.Reason.CONFLICT,
        "inbox entry "
            + rows.requireRow(index).index()
            + " has no disputed retraction to "
            + (accepted ? "accept" : "reject"));
  }

  /** As {@link #acceptEntry}, but rejects a quarantined entry. */
  public InboxEntry retryEntry(long index) {
    if (rows.findLatest(rows.requireRow(index)).entry().isQuarantined()) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "inbox entry " + index + " is quarantined; check with its sender, then accept it");
    }
    return acceptEntry(index);
  }

  /**
   * Erases every entry of the note with {@code index}, here and, if this device is a member and its
   * copy is not damaged, on the others.
   */
  public void deleteEntry(long index) {
    InboxRow row = rows.findLatest(rows.requireRow(index));
    boolean damaged = contents.isLost(row.entry());
    if (rows.requireRow(index).isReplacedByRepair() && row.entry().isNote() && !damaged) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "damaged inbox entry "
              + index
              + " was repaired as entry "
              + row.index()
              + "; delete that to erase the note");
    }
    int selfIndex = membership.getSelf().index();
    int destination = row.source().stream().destination();
    // A retried request must not share a deletion that was local.
    boolean localOnly = damaged || row.entry().marks().deletedByFormerMember();
    if (destination == selfIndex
        || (membership.isRecipient(selfIndex, destination) && !localOnly)) {
      mergeMarks(row, MarkState.DELETED);
    } else if (!row.entry().erased()) {
      kernel.getTransaction().requireErasure();
      eraseRow(row, MarkState.DELETED_BY_FORMER_MEMBER.mergeWith(row.entry().marks()));
    }
  }

  /** Returns entry {@code index}. If it is damaged, its repair will append the note again. */
  public InboxEntry recordDamagedListing(long index) {
    InboxRow row = rows.requireRow(index);
    boolean changed = contents.isLost(row.entry()) && !row.listedAsDamaged();
    return view.createEntry(changed ? rows.setListedAsDamaged(row) : row);
  }

  /**
   * Appends a note whose content was restored again if a cursor may have passed its gap, unless a
   * forwarder of this device has posted the note.
   */
  void appendRepairedNote(long messageId) {
    InboxRow row = rows.findByIdentity(MessageTables.encodeKey(messageId));
    if (row != null
        && !row.entry().needsAcceptance()
        && (forwarders.isAwaitedLocally(row.entry())
            || (row.listedAsDamaged() && !forwarders.isForwardedLocally(row.entry())))) {
      appendSuccessor(row, row.entry());
    } else if (row != null) {
      rows.setRepairedInPlace(row);
    }
  }

  /**
   * Quarantines the unread and unforwarded notes of {@code handset} that arrived after {@code
   * revokedMillis}. That date may be too late, which the age of {@code cutoff} reveals, or too
   * early. A quarantined retraction ceases to apply until it is accepted. A retraction in force
   * hides a referral, so it is exempt only if it arrived before a measured {@code cutoff}.
   */
  void quarantineUnhandledNotes(Member handset, long revokedMillis, WithdrawalTimes.Cutoff cutoff) {
    for (long index = 1; index <= rows.getCount(); index++) {
      int summary = rows.getSummaries().getSummary(index);
      InboxRow row =
          InboxSummaries.getSender(summary) == handset.index()
                  && (summary & (InboxSummaries.LISTED | InboxSummaries.FORWARDED))
                      == InboxSummaries.LISTED
              ? rows.findRow(index)
              : null;
      if (row != null
          && row.entry().isNote()
          && !row.entry().marks().toMarks().read()
          && row.entry().marks().countQuarantineAcceptances() == 0
          && !isProvablyOlderThanCutoff(row)
          && (row.origin().wallMillis() > revokedMillis
              || isYoungerThanCutoff(row)
              || (!cutoff.measured() && isRetractionDatedAfter(row.entry(), revokedMillis)))
          && Member.getGenerationOf(row.source().stream().senderIncarnation())
              == handset.generation()) {
        Long retractedId = contents.findRetractedId(row.entry());
        if (retractedId != null
            && cutoff.measured()
            && row.origin().wallMillis() <= cutoff.wallMillis()
            && !isYoungerThanCutoff(row)) {
          continue;
        }
        quarantineRows(row);
        if (retractedId != null && contents.deleteRetraction(row.entry(), retractedId)) {
          recordOtherRetractions(handset.index(), retractedId);
        }
      }
    }
  }

  /** A thief controls the sender's date, so it can only be evidence against {@code note}. */
  private boolean isRetractionDatedAfter(InboxReplica note, long revokedMillis) {
    NoteEnvelope envelope =
        contents.findRetractedId(note) == null
            ? null
            : contents.findEnvelope(note.encodeContentKey());
    return envelope != null && envelope.sentWallMillis() > revokedMillis;
  }

  /**
   * Returns whether {@code row} arrived after its handset's cutoff, by this device's clocks alone.
   * The age clock omits drift and short suspends, so the date must agree, unless it has jumped.
   */
  boolean isYoungerThanCutoff(InboxRow row) {
    WithdrawalTimes.Cutoff cutoff = findCutoff(row);
    DeviceClock clock = kernel.getClock();
    long elapsedMillis = clock.getReading().wallMillis() - row.origin().wallMillis();
    long ageMicros = clock.getAgeSince(row.origin().ageMicros()).estimateMicros();
    long excessMicros = Math.max(0, elapsedMillis * Micros.MILLISECOND - ageMicros);
    // After a reboot that lost the date, the excess is that reboot's uncounted downtime, unless it
    // exceeds the longest plausible outage.
    boolean dateJumped =
        excessMicros > Micros.MINUTE + ageMicros / DRIFT_DIVISOR
            && (!clock.hasDateLossSince(row.origin().ageMicros())
                || excessMicros > Age.MAX_OUTAGE_MILLIS * Micros.MILLISECOND);
    return cutoff != null
        && ageMicros + (dateJumped ? 0 : excessMicros) < cutoff.age().minimumMicros();
  }

  /** Returns whether age clocks prove that {@code row} preceded the signing, whatever the dates. */
  boolean isProvablyOlderThanCutoff(InboxRow row) {
    WithdrawalTimes.Cutoff cutoff = findCutoff(row);
    long stampMicros = row.origin().ageMicros();
    // An entry from release 0.3.0 has no stamp, and neither has a tombstone without a retracted id.
    if (cutoff == null || !cutoff.measured() || stampMicros == 0) {
      return false;
    }
    long cutoffMicros = cutoff.age().estimateMicros();
    return kernel.getClock().getAgeSince(stampMicros).minimumMicros()
        > cutoffMicros + cutoffMicros / DRIFT_DIVISOR + TRANSFER_DELAY_MICROS;
  }

  private WithdrawalTimes.@Nullable Cutoff findCutoff(InboxRow row) {
    StreamId stream = row.source().stream();
    return membership.findCutoff(stream.sender(), stream.senderIncarnation());
  }

  private void quarantineRows(InboxRow latest) {
    for (InboxRow row = latest; row != null; row = rows.findRow(row.origin().acceptedFromIndex())) {
      rows.updateRow(row, row.entry().withQuarantine(true), row.successorIndex());
    }
  }

  /** A colleague's retry for a records system lifts no quarantine. */
  private static boolean isAcceptedBy(InboxReplica entry, MarkState merged) {
    return entry.isQuarantined()
        ? merged.countQuarantineAcceptances() > entry.marks().countQuarantineAcceptances()
        : entry.needsAcceptance() && merged.acceptCount() > entry.marks().acceptCount();
  }

  /** The index names only the latest retraction of a note. */
  private void recordOtherRetractions(int senderIndex, long retractedId) {
    for (long index = 1; index <= rows.getCount(); index++) {
      InboxRow row =
          InboxSummaries.getSender(rows.getSummaries().getSummary(index)) == senderIndex
              ? rows.findRow(index)
              : null;
      if (row != null
          && !row.entry().isGap()
          && Objects.equals(contents.findRetractedId(row.entry()), retractedId)) {
        contents.recordRetraction(row.entry());
      }
    }
  }

  /** Returns false if the handset is not revoked, or its revocation has no date. */
  boolean hasArrivedBeforeRevocation(InboxRow row) {
    StreamId stream = row.source().stream();
    Member handset = membership.findHandset(stream.sender(), stream.senderIncarnation());
    if (handset == null || !handset.revoked()) {
      return false;
    }
    long revokedMillis = membership.getRoster().getSignedEntry(handset).getSigningWallMillis();
    return isProvablyOlderThanCutoff(row)
        || (revokedMillis != Long.MAX_VALUE
            && row.origin().wallMillis() < revokedMillis
            && !isYoungerThanCutoff(row));
  }

  void addDeletionListener(Consumer<InboxEntry> listener) {
    deletionListeners.add(listener);
  }

  /** Passes each erased row, of a note or a gap, to {@code listener}. */
  void addErasureListener(Consumer<InboxRow> listener) {
    erasureListeners.add(listener);
  }

  void notifyDeletionListeners(InboxRow row) {
    InboxEntry entry = view.createEntry(row);
    deletionListeners.forEach(listener -> listener.accept(entry));
  }

  /** Merges {@code received} into the latest {@code row} of a note, and returns the new latest. */
  InboxRow mergeMarks(InboxRow row, MarkState received) {
    MarkState previous = row.entry().marks();
    MarkState merged = previous.mergeWith(received);
    if (row.entry().erased()) {
      // Other members may still have a note that retention erased here.
      return row.entry().isTombstone() && merged.deleted() && !previous.deleted()
          ? rows.updateRow(row, row.entry().withMarks(merged), row.successorIndex())
          : row;
    } else if (merged.deleted()) {
      kernel.getTransaction().requireErasure();
      return eraseRow(row, merged);
    } else if (isAcceptedBy(row.entry(), merged)) {
      return appendSuccessor(row, row.entry().withMarks(merged));
    }
    return merged.equals(previous)
        ? row
        : rows.updateRow(row, row.entry().withMarks(merged), row.successorIndex());
  }

  /**
   * Erases {@code row} for retention. A colleague would refuse the note after a damaged one's
   * tombstone.
   */
  void eraseExpiredRow(InboxRow row) {
    MarkState marks = row.entry().marks();
    eraseRow(
        row,
        contents.isLost(row.entry()) ? MarkState.DELETED_BY_FORMER_MEMBER.mergeWith(marks) : marks);
  }

  /** Replaces the latest row of a note, and those that it was accepted from, by tombstones. */
  private InboxRow eraseRow(InboxRow latest, MarkState marks) {
    Long retractedId = null;
    if (latest.entry().isNote()) {
      retractedId = contents.findRetractedId(latest.entry());
      notifyDeletionListeners(latest);
      contents.eraseContent(latest.entry());
    }
    for (InboxRow row = latest; row != null; row = rows.findRow(row.origin().acceptedFromIndex())) {
      rows.updateRow(
          row, row.entry().withMarks(marks).toTombstone(retractedId), row.successorIndex());
    }
    erasureListeners.forEach(listener -> listener.accept(latest));
    return rows.requireRow(latest.index());
  }

  /** Appends {@code entry}, unquarantined, as the successor of the latest {@code row} of a note. */
  InboxRow appendSuccessor(InboxRow row, InboxReplica entry) {
    InboxRow.Origin first = row.origin();
    rows.updateRow(row, entry, rows.getCount() + 1);
    kernel.getTransaction().audit(new NoteEvent.EntryAccepted(rows.getCount() + 1));
    contents.recordRetraction(entry.withQuarantine(false));
    return rows.appendRow(
        entry.withQuarantine(false),
        new InboxRow.Origin(
            kernel.getIncarnation(),
            kernel.getEpoch(),
            first.wallMillis(),
            first.ageMicros(),
            first.outOfOrder(),
            row.index()));
  }

  /**
   * Returns whether {@code row} reached no member before its revocation, and was never accepted.
   */
  boolean isTombstoneAfterRevocation(InboxRow row) {
    InboxReplica entry = row.entry();
    StreamId stream = row.source().stream();
    if (!entry.isTombstone()
        || entry.isBeforeRevocation()
        || entry.marks().countQuarantineAcceptances() > 0
        || view.getSenderStatus(stream) != SenderStatus.REVOKED) {
      return false;
    }
    WithdrawalTimes.Cutoff cutoff =
        membership.findCutoff(stream.sender(), stream.senderIncarnation());
    return cutoff != null
        && !isProvablyOlderThanCutoff(row)
        && (row.origin().wallMillis() > cutoff.wallMillis() || isYoungerThanCutoff(row));
  }
}
