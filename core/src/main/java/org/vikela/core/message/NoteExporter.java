package org.vikela.core.message;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.exchange.HandoverScheduler;
import org.vikela.core.message.note.FacilityFields;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteFileCipher;
import org.vikela.core.message.note.Placeholder;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.outbox.Outbox;
import org.vikela.core.message.relay.OwnCopies;
import org.vikela.core.wire.ByteWriter;

/**
 * Writes a pending note, its pending predecessors, and their retractions and attachments as the
 * blocks of a file.
 */
public final class NoteExporter {
  /** A content block ends with the note that reaches this size. */
  private static final int BLOCK_BYTES = 512 << 10;

  /** One rendering of a file, under its own key. It is immutable, and valid across device calls. */
  public static final class Export {
    private final NoteFileCipher cipher;
    private final NoteFileManifest manifest;
    private final List<List<Long>> sealedIdsByBlock;
    private final int noteCount;
    private final boolean attachmentsComplete;

    private Export(
        NoteFileCipher cipher,
        NoteFileManifest manifest,
        List<List<Long>> sealedIdsByBlock,
        int noteCount,
        boolean attachmentsComplete) {
      this.noteCount = noteCount;
      this.cipher = cipher;
      this.manifest = manifest;
      this.sealedIdsByBlock = sealedIdsByBlock;
      this.attachmentsComplete = attachmentsComplete;
    }

    public int getBlockCount() {
      return manifest.blockCount();
    }

    public int getNoteCount() {
      return noteCount;
    }

    /** Returns false if a fragment is omitted because it had no spare token. */
    public boolean areAttachmentsComplete() {
      return attachmentsComplete;
    }
  }

  private final Kernel kernel;
  private final Membership membership;
  private final CopyBuffer buffer;
  private final Outbox outbox;
  private final OwnCopies ownCopies;
  private final HandoverScheduler handovers;

  NoteExporter(
      Kernel kernel,
      Membership membership,
      CopyBuffer buffer,
      Outbox outbox,
      OwnCopies ownCopies,
      HandoverScheduler handovers) {
    this.handovers = handovers;
    this.kernel = kernel;
    this.membership = membership;
    this.buffer = buffer;
    this.outbox = outbox;
    this.ownCopies = ownCopies;
  }

  /**
   * Spends one token of each note and fragment of the file that no earlier export has included.
   *
   * @throws RequestRejectedException if the note is not pending, or a note has no spare token
   */
  public Export exportNote(long messageId) {
    List<Copy> notes = listNotes(messageId);
    if (!notes.stream().allMatch(copy -> copy.isExported() || isExportable(copy))) {
      throw createConflict(
          messageId, "or a predecessor has no spare token, so a file would exceed copy_limit");
    }
    Stream.concat(
            notes.stream(), ownCopies.listFragments(notes.get(0).getDestination(), notes).stream())
        .filter(copy -> !copy.isExported() && isExportable(copy))
        .forEach(buffer::spendExportToken);
    handovers.requestRefill(index -> true);
    return openExport(messageId);
  }

  /** Starts another rendering of a file whose tokens {@link #exportNote} has spent. */
  public Export openExport(long messageId) {
    List<Copy> notes = listNotes(messageId);
    if (!notes.stream().allMatch(Copy::isExported)) {
      throw createConflict(messageId, "has not been exported");
    }
    int destination = notes.get(0).getDestination();
    List<Copy> fragments = ownCopies.listFragments(destination, notes);
    List<Copy> copies = new ArrayList<>(notes);
    fragments.stream().filter(Copy::isExported).forEach(copies::add);
    List<List<Long>> blocks = partitionCopies(copies);
    NoteFileManifest manifest =
        new NoteFileManifest(
            listEntries(destination, notes),
            destination,
            messageId,
            notes.indexOf(ownCopies.findNote(messageId)),
            outbox.getFacilities().findReceipted(destination),
            notes.stream().map(Copy::getMessageId).collect(Collectors.toList()),
            NoteFileManifest.FIRST_CONTENT_INDEX + blocks.size());
    return new Export(
        NoteFileCipher.createCipher(listRecipientKeys(destination), kernel.getEntropy()),
        manifest,
        blocks,
        (int) notes.stream().filter(copy -> !ownCopies.isPlaceholder(copy)).count(),
        fragments.stream().allMatch(Copy::isExported));
  }

  /** Returns block {@code blockIndex} of {@code export}. Each block may be written only once. */
  public byte[] readBlock(Export export, int blockIndex) {
    if (blockIndex < NoteFileManifest.BLOCK_INDEX) {
      return export.cipher.getHeader();
    } else if (blockIndex == NoteFileManifest.BLOCK_INDEX) {
      return export.cipher.sealBlock(
          blockIndex, export.manifest.encode(membership.getPrivateKeys()));
    }
    ByteWriter content = new ByteWriter();
    Set<Long> includedIds = new HashSet<>(export.manifest.sealedIds());
    for (long sealedId :
        export.sealedIdsByBlock.get(blockIndex - NoteFileManifest.FIRST_CONTENT_INDEX)) {
      Copy copy = buffer.findCopy(sealedId);
      if (copy != null) {
        SealedNote note = buffer.readNote(copy);
        // The manifest omits a placeholder that has expired or that a receipt has passed.
        for (Placeholder placeholder :
            buffer.getPlaceholders().listPlaceholdersFor(note.header())) {
          if (includedIds.add(placeholder.note().getMessageId())) {
            Age.ZERO.write(content).writeBytes(placeholder.note().bytes());
          }
        }
        copy.getAge(kernel.getClock()).write(content).writeBytes(note.bytes());
      } else if (export.manifest.sealedIds().contains(sealedId)) {
        throw createConflict(sealedId, "changed its state during the export; export again");
      }
    }
    return export.cipher.sealBlock(blockIndex, content.toByteArray());
  }

  /** Fencing has already destroyed the spare tokens of an earlier incarnation's {@code copy}. */
  private boolean isExportable(Copy copy) {
    return copy.getTokenCount() > 1
        || copy.getStream().senderIncarnation() < kernel.getIncarnation();
  }

  private List<Copy> listNotes(long messageId) {
    if (outbox.getLog().findSealedId(messageId) == null) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.NOT_FOUND,
          "this device has sent no note with that message_id");
    }
    Copy last = ownCopies.findNote(messageId);
    List<Copy> pending =
        last == null ? List.of() : ownCopies.listPendingNotes(last.getDestination());
    int noteCount = last == null || ownCopies.isPlaceholder(last) ? 0 : pending.indexOf(last) + 1;
    if (noteCount == 0) {
      throw createConflict(messageId, "is no longer on its way, so it cannot be exported");
    }
    for (int index = 0; index < Math.min(noteCount, MessageTables.MAX_NOTES_PER_COMMIT); index++) {
      Copy retraction = findRetraction(pending.get(index));
      noteCount = Math.max(noteCount, retraction == null ? 0 : pending.indexOf(retraction) + 1);
    }
    if (noteCount > MessageTables.MAX_NOTES_PER_COMMIT) {
      throw createConflict(
          messageId,
          "has "
              + (noteCount - 1)
              + " pending predecessors and retractions; a file holds at most "
              + MessageTables.MAX_NOTES_PER_COMMIT
              + " notes");
    }
    return pending.subList(0, noteCount);
  }

  private @Nullable Copy findRetraction(Copy note) {
    OutboxEntry entry = outbox.getLog().findEntry(note.getMessageId());
    return entry == null || entry.retractionId() == null
        ? null
        : ownCopies.findNote(entry.retractionId());
  }

  /**
   * An importer may know neither the sender nor the facility's keys. An entry unwraps its own key
   * generation and the previous one, so the list has each generation after the oldest that {@code
   * notes} use.
   */
  private List<RosterEntry> listEntries(int destination, List<Copy> notes) {
    Roster roster = membership.getRoster();
    List<RosterEntry> entries = new ArrayList<>();
    entries.add(membership.listOwnEntries().get(0));
    if (membership.findFacility(destination) != null) {
      int oldestGeneration =
          Collections.min(
              notes.stream()
                  .map(
                      copy ->
                          FacilityFields.readFrom(buffer.readNote(copy).header()).keyGeneration())
                  .collect(Collectors.toList()));
      int includedGeneration = Integer.MAX_VALUE;
      for (RosterEntry entry : roster.listEntries(destination)) {
        int generation = Objects.requireNonNull(entry.getMember().facility()).keyGeneration();
        if (entries.size() == 1
            || (generation > oldestGeneration && generation < includedGeneration)) {
          entries.add(entry);
          includedGeneration = generation;
        }
      }
    }
    return roster.addProofs(entries);
  }

  /**
   * A facility's key serves later members, and a member's key one who lacks the facility's entry.
   */
  private List<PublicKeys> listRecipientKeys(int destination) {
    return Stream.concat(Stream.of(destination), membership.listRecipients(destination).stream())
        .distinct()
        .map(membership::findMember)
        .filter(Objects::nonNull)
        .map(membership::getKeys)
        .collect(Collectors.toList());
  }

  private static List<List<Long>> partitionCopies(List<Copy> copies) {
    List<List<Long>> blocks = new ArrayList<>();
    int blockBytes = BLOCK_BYTES;
    for (Copy copy : copies) {
      if (blockBytes >= BLOCK_BYTES) {
        blocks.add(new ArrayList<>());
        blockBytes = 0;
      }
      blocks.get(blocks.size() - 1).add(copy.getMessageId());
      blockBytes += copy.getSizeBytes();
    }
    return blocks;
  }

  private static RequestRejectedException createConflict(long messageId, String problem) {
    return new RequestRejectedException(
        RequestRejectedException.Reason.CONFLICT,
        "message " + MessageIds.format(messageId) + " " + problem);
  }
}
