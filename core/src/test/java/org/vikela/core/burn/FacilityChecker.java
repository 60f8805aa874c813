package org.vikela.core.burn;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.Internals;
import org.vikela.core.Services;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.FacilityEvent;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.api.StoredCopy;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestDevice;

/** Checks the promises about a facility's notes after every commit. */
final class FacilityChecker implements NetworkObserver {
  private static final long MAX_GRACE_MICROS = 3 * Micros.DAY;

  /** A carrier sweeps every 4 hours, and commits the result within 8 more. */
  static final long CLEANUP_MICROS = 12 * Micros.HOUR;

  final FacilityAttachmentChecker attachments;
  final LossWarningChecker warnings;
  private final World world;
  private final List<FacilityNote> notes;
  private final Set<TestDevice> pastMembers;
  private final ProgramAuthority authority;
  private final CopyChecker copies;
  private final Map<Long, FacilityNote> notesById = new HashMap<>();
  private final Map<Long, FacilityNote> notesByCopyId = new HashMap<>();
  private final Set<Long> secondReceiptIds = new HashSet<>();
  private final Set<TestDevice> changed = new HashSet<>();

  final RestoredNoteChecker restoredNotes;

  FacilityChecker(
      World world,
      List<FacilityNote> notes,
      Set<TestDevice> pastMembers,
      FacilityAttachmentChecker attachments,
      ProgramAuthority authority) {
    this.authority = authority;
    this.world = world;
    this.attachments = attachments;
    this.notes = notes;
    this.pastMembers = pastMembers;
    copies = new CopyChecker(world);
    warnings = new LossWarningChecker(world);
    restoredNotes = new RestoredNoteChecker(world);
  }

  FacilityNote getNote(long messageId) {
    return Objects.requireNonNull(notesById.get(messageId));
  }

  @Override
  public void onCommit(TestDevice device, WriteBatch batch) {
    copies.checkCommit(device, batch, world.unloaded.remove(device));
    changed.add(device);
    warnings.recordCommit(device, batch);
    Cancellation.recordCommit(
        world,
        device,
        batch,
        (messageId, cancellation) -> getNote(messageId).cancellation = cancellation);
    if (pastMembers.contains(device)) {
      restoredNotes.recordCommit(device, batch);
    }
    FacilityNote savedNote = null;
    for (AuditEvent event : batch.events()) {
      if (event instanceof NoteEvent.NoteSaved saved) {
        FacilityNote note = notes.get(notes.size() - 1);
        note.messageId = saved.messageId();
        note.incarnation = saved.incarnation();
        note.sequence = saved.sequence();
        note.saveCommit = world.disks.getHead(device);
        notesById.put(saved.messageId(), note);
        savedNote = note;
      } else if (savedNote != null
          && event instanceof NoteEvent.CopyHeld held
          && held.cause() == NoteEvent.CopyHeld.Cause.CREATED) {
        notesByCopyId.put(held.messageId(), savedNote);
      } else if (event instanceof FacilityEvent.NoteAppended appended) {
        FacilityNote note = getNote(appended.entry().messageId());
        checkShowing(device, note);
        if (!appended.copied() && isExpired(note)) {
          restoredNotes.recordExpiredAppend(device, note);
        }
        world.countEvent(appended.copied() ? "note copied" : "note received");
        world.countEvent(appended.recovered() ? "note recovered" : "note in order");
      } else if (event instanceof FacilityEvent.RangeAppended range) {
        checkRange(device, range);
      } else if (event instanceof FacilityEvent.Replicated replicated) {
        secondReceiptIds.add(replicated.messageId());
      }
    }
    if (pastMembers.contains(device)) {
      notes.forEach(note -> attachments.recordHolders(pastMembers, note));
      // A fragment has no audit event, so any member may have issued its receipt.
      notes.stream()
          .filter(note -> !note.request.attachments().isEmpty())
          .forEach(note -> warnings.recordFragmentHolder(note, device));
    }
  }

  @Override
  public void onStepCompleted(TestDevice device) {
    if (!world.disks.canLoad(device)) {
      return;
    }
    if (world.unloaded.remove(device)) {
      copies.checkSwappedStore(device);
      notes.forEach(note -> attachments.recordHolders(pastMembers, note));
      changed.add(device);
    }
    if (changed.remove(device)) {
      device.read(
          services -> {
            notes.forEach(this::recordReplication);
            List<InboxEntry> entries = services.messages().readInbox(0, Integer.MAX_VALUE);
            checkInbox(device, entries, services.messages());
            for (OutboxEntry entry : services.messages().listOutbox(0, Integer.MAX_VALUE)) {
              checkOutboxEntry(entry, services.messages().findReplication(entry), services);
            }
            return services;
          });
    }
  }

  private void checkShowing(TestDevice device, FacilityNote note) {
    world.assertTrue(
        pastMembers.contains(device),
        "a device that never was a member showed a note",
        device,
        note);
    for (FacilityNote ancestor : note.listAncestors()) {
      world.assertTrue(
          !ancestor.holders.isEmpty() || isExpired(ancestor),
          "a note was shown before a live predecessor",
          device,
          note,
          ancestor);
    }
    world.assertTrue(
        note.cancellation == null || note.cancellationUndone, "a cancelled note was shown", note);
    recordHolder(device, note);
  }

  private void recordHolder(TestDevice device, FacilityNote note) {
    note.holders.add(device);
    warnings.recordHolder(note, device);
    note.appendCommits.add(world.disks.getHead(device));
    recordReplication(note);
  }

  private void recordReplication(FacilityNote note) {
    note.replicated =
        note.replicated
            || note.holders.stream().filter(holder -> hasAppendCommit(holder, note)).count() >= 2;
  }

  /**
   * Returns whether {@code note} has its second receipt, and {@code members} have deleted it with
   * an attachment that none of them had, so that none may sign for that.
   */
  boolean awaitsDeletedAttachment(FacilityNote note, List<TestDevice> members) {
    return secondReceiptIds.contains(note.messageId)
        && !copies.isHeld(note.sender, note.messageId)
        && note.tombstoneHolders.containsAll(members)
        && attachments.hasUnreceivedAttachment(note, members);
  }

  /**
   * Returns whether {@code device} may still hold {@code copy}, a note or fragment, after {@code
   * idleMicros} without a fault or a new note. Faults stop age clocks, so the copy's stored expiry
   * gives the exact limit, and {@code idleMicros} bounds it in true time.
   */
  boolean isInGracePeriod(TestDevice device, StoredCopy copy, long idleMicros) {
    if (StatusWorkload.isUnexpiredStatus(device, copy)) {
      return true;
    }
    FacilityNote note = notesByCopyId.get(copy.messageId());
    if (note == null
        || !(hasGracePeriod(device, note) || isReceiptedFragment(device, copy, note))) {
      return false;
    }
    long ttlMicros = note.request.ttlMicros();
    long allowanceMicros = Math.min(ttlMicros, MAX_GRACE_MICROS) + CLEANUP_MICROS;
    long ageMicros =
        device.read(services -> Internals.getKernel(services).getClock().getAgeMicros());
    return idleMicros < ttlMicros + allowanceMicros
        && CopyBuffer.readCopies(device.getStore()).stream()
            .anyMatch(
                stored ->
                    stored.getMessageId() == copy.messageId()
                        && ageMicros < stored.getExpiryMicros() + allowanceMicros);
  }

  /** A carrier cannot know that no member has shown the note of a fragment that one has. */
  private boolean isReceiptedFragment(TestDevice device, StoredCopy copy, FacilityNote note) {
    return !device.equals(note.sender)
        && copy.messageId() != note.messageId
        && device.read(
            services ->
                new RumorLog(Internals.getKernel(services), MessageTables.RECEIPT, 1)
                        .find(copy.messageId())
                    != null);
  }

  /** An enrolled sender has met the members, so only a revoked one can retain an unshown note. */
  boolean hasGracePeriod(TestDevice device, FacilityNote note) {
    if (!device.equals(note.sender)) {
      return !note.holders.isEmpty();
    }
    return (!note.holders.isEmpty() || world.revoked.contains(device))
        && device.read(
            services ->
                services.messages().listOutbox(0, Integer.MAX_VALUE).stream()
                    .filter(entry -> entry.messageId() == note.messageId)
                    .noneMatch(
                        entry ->
                            services.messages().findReplication(entry) == Replication.CONFIRMED));
  }

  boolean hasAppendCommit(TestDevice device, FacilityNote note) {
    return note.appendCommits.stream().anyMatch(commit -> world.disks.hasCommit(device, commit));
  }

  /** A restored sender repeats sequences, so one of the notes with each must justify the entry. */
  private void checkRange(TestDevice device, FacilityEvent.RangeAppended range) {
    world.countEvent("inbox " + range.kind());
    NoteEvent.GapAppended entry = range.entry();
    Set<Long> justified = new HashSet<>();
    for (FacilityNote note : notes) {
      boolean truthful =
          switch (range.kind()) {
            case GAP -> isExpired(note);
            // Members may have skipped the note as cancelled before its sender forgot that.
            case ELSEWHERE ->
                note.gapAppended
                    || (note.cancellationUndone && isExpired(note))
                    || !note.holders.isEmpty();
            case DELETED -> !note.holders.isEmpty();
          };
      if (note.sender.getIndex() == entry.sender()
          && note.incarnation == entry.incarnation()
          && entry.sequence() <= note.sequence
          && note.sequence <= entry.lastSequence()
          && truthful
          && (note.cancellation == null || note.cancellationUndone)) {
        justified.add(note.sequence);
        note.gapAppended |= range.kind() == FacilityEvent.RangeAppended.Kind.GAP;
      }
    }
    world.assertTrue(
        LongStream.rangeClosed(entry.sequence(), entry.lastSequence())
            .allMatch(justified::contains),
        "an entry stands for a cancelled note, a live one that no member has shown, or an expired one with no gap",
        device,
        range);
  }

  void checkInbox(TestDevice device, List<InboxEntry> entries, Messages messages) {
    Set<FacilityNote> shown = new HashSet<>();
    Set<FacilityNote> overtaken = new HashSet<>();
    for (InboxEntry entry : entries) {
      if (entry.messageId() == null) {
        continue;
      }
      FacilityNote note = getNote(entry.messageId());
      if (entry.message() == null) {
        // The event of a copied tombstone has no id, and a restored sender repeats sequences.
        world.assertTrue(!note.holders.isEmpty(), "a note that no member showed is deleted", note);
        if (note.tombstoneHolders.add(device)) {
          attachments.recordHolders(pastMembers, note);
        }
        if (!hasAppendCommit(device, note)) {
          recordHolder(device, note);
        }
      }
      attachments.checkEntry(device, note, entry, messages);
      restoredNotes.recordEntry(device, entry);
      boolean released = restoredNotes.isRelease(device, note, entry, entries);
      if (released) {
        world.countEvent("restored note released");
      }
      world.assertTrue(shown.add(note) || released, "a member showed a note twice", device, note);
      world.assertTrue(
          entry.outOfOrder() || !overtaken.contains(note) || released,
          "a late note is not marked",
          device,
          note);
      world.assertTrue(
          entry.message() == null
              || Arrays.equals(entry.message().content().body(), note.request.body()),
          "the message differs from what was sent",
          device,
          note);
      for (FacilityNote ancestor : note.listAncestors()) {
        world.assertTrue(
            !overtaken.add(ancestor)
                // No header of a later note names one that its sender has lost.
                || (entry.outOfOrder() && world.disks.wasErased(ancestor.saveCommit))
                || entries.stream().limit(entry.index()).anyMatch(ancestor::isCoveredBy),
            "a note was skipped without an entry",
            device,
            note,
            ancestor);
      }
    }
    for (FacilityNote note : notes) {
      world.assertTrue(
          shown.contains(note) || !hasAppendCommit(device, note),
          "a member lost a note that no fault erased",
          device,
          note);
    }
  }

  void checkOutboxEntry(OutboxEntry entry, @Nullable Replication replication, Services services) {
    FacilityNote note = getNote(entry.messageId());
    if (note.cancellation != null
        && !note.cancellationUndone
        && entry.state() != OutboxState.CANCELLED) {
      world.assertTrue(
          note.cancellation.mayBeUndone(world, note.sender), "a cancellation was lost", note);
      world.countEvent("cancelled note restored");
      note.cancellationUndone = true;
    }
    boolean held = copies.isHeld(note.sender, note.messageId);
    boolean withdrawn = world.isWithdrawn(note.sender, Member.getGenerationOf(note.incarnation));
    int rosterVersion = services.membership().getVersion();
    if (replication != Replication.SINGLE_MEMBER) {
      note.rosterVersion = rosterVersion;
    } else if (!note.singleMemberVerified) {
      note.singleMemberVerified =
          hadSingleMember(entry.destination().index(), note.rosterVersion, services.membership());
    }
    boolean truthful =
        switch (entry.state()) {
          case SAVED -> held;
          case CANCELLED ->
              Objects.requireNonNull(note.cancellation).mayBeUndone(world, note.sender)
                  || (!held && note.holders.isEmpty());
          case DELIVERED ->
              !note.holders.isEmpty()
                  && switch (Objects.requireNonNull(replication)) {
                    case PENDING ->
                        held || (note.replicated && !note.request.attachments().isEmpty());
                    case CONFIRMED -> note.replicated;
                    case UNCONFIRMED -> isExpired(note) || withdrawn;
                    case SINGLE_MEMBER -> note.singleMemberVerified;
                  };
          case EXPIRED_UNCONFIRMED ->
              entry.reason() == UndeliverableReason.SENDER_REVOKED ? withdrawn : isExpired(note);
          case UNDELIVERABLE ->
              entry.reason() == UndeliverableReason.SENDER_REVOKED
                  && withdrawn
                  && note.holders.isEmpty();
        };
    world.assertTrue(
        truthful, "the outbox state is wrong", note, entry.state(), String.valueOf(replication));
    if (!note.request.attachments().isEmpty()) {
      attachments.checkSent(note, replication == Replication.CONFIRMED, services.messages());
    }
    warnings.checkCause(note, entry, services.messages());
    world.countEvent("replication " + replication);
  }

  /**
   * Returns whether {@code facility} had fewer than two members in a roster from {@code
   * firstVersion} to that of {@code membership}. One step can pass through all of them.
   */
  private boolean hadSingleMember(int facility, int firstVersion, Membership membership) {
    for (int version = Objects.requireNonNull(membership.findFacility(facility)).version();
        version > 0;
        version--) {
      Member entry = authority.getRoster().getLog().readMember(version - 1);
      if (entry.index() == facility) {
        boolean single = Objects.requireNonNull(entry.facility()).memberIndexes().size() < 2;
        if (single || version <= firstVersion) {
          return single;
        }
      }
    }
    return false;
  }

  private boolean isExpired(FacilityNote note) {
    return note.expiryMicros <= world.network.getNowMicros();
  }
}
