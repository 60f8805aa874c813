package org.vikela.core.message;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteFileReport;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.message.note.NoteFileCipher;
import org.vikela.core.message.note.Placeholder;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.message.relay.NoteIntake;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.message.relay.Reply;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/**
 * Delivers the notes of a file, a block in each device call. The manifest resolves every missing
 * predecessor, so no note is held back and no token is credited, however often a file is imported
 * (journal/note-files.md).
 */
public final class NoteImporter {
  /** The limit on one block of a file. */
  public static final int MAX_BLOCK_BYTES = 1 << 20;

  /** Lower than in a session, so that a file whose notes fit evicts no title's last copy. */
  private static final long INBOX_RESERVE_BYTES = NoteIntake.INBOX_RESERVE_BYTES / 2;

  /** No clock has measured the time since the export. */
  private static final Age FILE_AGE = new Age(0, 0, true);

  /**
   * The state of an import between two blocks. It is immutable, so a device call can be repeated.
   */
  public static final class Progress {
    public static final Progress START = new Progress(0, null, null, List.of(), false);

    private final int blockIndex;
    private final @Nullable NoteFileCipher cipher;
    private final @Nullable NoteFileManifest manifest;
    private final List<NoteFileReport.Outcome> outcomes;
    private final boolean attachmentsRefused;

    private Progress(
        int blockIndex,
        @Nullable NoteFileCipher cipher,
        @Nullable NoteFileManifest manifest,
        List<NoteFileReport.Outcome> outcomes,
        boolean attachmentsRefused) {
      this.blockIndex = blockIndex;
      this.cipher = cipher;
      this.manifest = manifest;
      this.outcomes = outcomes;
      this.attachmentsRefused = attachmentsRefused;
    }

    public int countImportedNotes() {
      return Collections.frequency(outcomes, NoteFileReport.Outcome.IMPORTED);
    }

    /** Returns null until the file's last block has been imported. */
    public @Nullable NoteFileReport findReport() {
      return manifest == null
              || blockIndex < manifest.blockCount()
              || outcomes.size() <= manifest.noteIndex()
          ? null
          : new NoteFileReport(
              manifest.getSender(),
              manifest.messageId(),
              outcomes.get(manifest.noteIndex()),
              outcomes,
              attachmentsRefused);
    }
  }

  private final DeviceClock clock;
  private final Membership membership;
  private final Inbox inbox;
  private final NoteIntake intake;

  NoteImporter(Kernel kernel, Membership membership, Relay relay) {
    this.membership = membership;
    clock = kernel.getClock();
    inbox = relay.inbox();
    intake = new NoteIntake(kernel, membership, relay, INBOX_RESERVE_BYTES);
  }

  /**
   * Imports the {@code block} that follows {@code progress}.
   *
   * @throws RequestRejectedException with {@code INVALID} if {@code block} is damaged, and with
   *     {@code FORBIDDEN} if the file is for another destination
   */
  public Progress importBlock(Progress progress, byte[] block) {
    try {
      if (progress.cipher == null) {
        return new Progress(
            NoteFileManifest.BLOCK_INDEX, openHeader(block), null, List.of(), false);
      }
      byte[] content = progress.cipher.openBlock(progress.blockIndex, block);
      return progress.manifest == null
          ? new Progress(
              NoteFileManifest.FIRST_CONTENT_INDEX,
              progress.cipher,
              acceptManifest(content),
              List.of(),
              false)
          : importContent(progress, progress.manifest, new ByteReader(content));
    } catch (MalformedDataException e) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.INVALID, String.valueOf(e.getMessage()));
    }
  }

  private NoteFileCipher openHeader(byte[] header) {
    List<PrivateKeys> candidates = new ArrayList<>(List.of(membership.getPrivateKeys()));
    for (Member facility : membership.listFacilities(membership.getSelf().index())) {
      IntStream.rangeClosed(0, Objects.requireNonNull(facility.facility()).keyGeneration())
          .mapToObj(generation -> membership.listFacilityKeys(facility.index(), generation))
          .forEach(candidates::addAll);
    }
    NoteFileCipher cipher = NoteFileCipher.openHeader(header, candidates);
    if (cipher == null) {
      throw createWrongDestination();
    }
    return cipher;
  }

  private NoteFileManifest acceptManifest(byte[] content) {
    NoteFileManifest manifest = NoteFileManifest.decode(content);
    membership.acceptEntries(manifest.entries());
    if (!membership.isRecipient(membership.getSelf().index(), manifest.destination())) {
      throw createWrongDestination();
    }
    return manifest;
  }

  private Progress importContent(Progress progress, NoteFileManifest manifest, ByteReader content) {
    if (!intake.hasInboxSpace()) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.NO_SPACE, "the flash has no space for the file's notes");
    }
    List<NoteFileReport.Outcome> outcomes = new ArrayList<>(progress.outcomes);
    // A predecessor's import releases these before their own turn.
    Set<Long> heldBackIds =
        manifest.sealedIds().stream().filter(inbox::isHeldBack).collect(Collectors.toSet());
    boolean attachmentsRefused = progress.attachmentsRefused;
    while (content.hasRemaining()) {
      Age age = Age.read(content).add(FILE_AGE);
      SealedNote note = SealedNote.decode(content.readBytes());
      if (Placeholder.isPlaceholder(note.header())
          && !manifest.sealedIds().contains(note.getMessageId())) {
        intake.applyPlaceholder(note);
        continue;
      }
      requireListed(note, manifest, outcomes.size());
      if (note.header().isFragment()) {
        attachmentsRefused |= deliverNote(note, age).kind() == Reply.Kind.OVER_QUOTA;
        continue;
      }
      long entryCount = inbox.getLog().getEntryCount();
      if (!outcomes.contains(NoteFileReport.Outcome.UNDELIVERABLE)) {
        inbox.acceptOldestPending(
            manifest.getSender().index(), note.getMessageId(), manifest.receipted());
      }
      Reply reply = deliverNote(note, age);
      boolean appended =
          inbox.getLog().getEntryCount() > entryCount || heldBackIds.contains(note.getMessageId());
      outcomes.add(classifyReply(reply, note, manifest.getSender(), appended));
    }
    return new Progress(
        progress.blockIndex + 1, progress.cipher, manifest, outcomes, attachmentsRefused);
  }

  private Reply deliverNote(SealedNote note, Age age) {
    return intake.receiveNote(
        note, age, clock.getAgeMicros(), false, 0, membership.getSelf().index());
  }

  private NoteFileReport.Outcome classifyReply(
      Reply reply, SealedNote note, Member sender, boolean appended) {
    if (reply.isRefusal() || reply.isStaged() || !(appended || inbox.isAuthentic(note, sender))) {
      return NoteFileReport.Outcome.UNDELIVERABLE;
    } else if (reply.secret().length == 0) {
      return NoteFileReport.Outcome.EXPIRED;
    }
    return appended ? NoteFileReport.Outcome.IMPORTED : NoteFileReport.Outcome.DUPLICATE;
  }

  private static void requireListed(SealedNote note, NoteFileManifest manifest, int noteIndex) {
    StreamId stream = note.header().stream();
    List<Long> sealedIds = manifest.sealedIds();
    boolean next = noteIndex < sealedIds.size() && sealedIds.get(noteIndex) == note.getMessageId();
    if (stream.sender() != manifest.getSender().index()
        || Member.getGenerationOf(stream.senderIncarnation()) > manifest.getSender().generation()
        || stream.destination() != manifest.destination()
        || !(next || note.header().isFragment())) {
      throw new MalformedDataException(
          "note " + MessageIds.format(note.getMessageId()) + " is not in the manifest");
    }
  }

  private RequestRejectedException createWrongDestination() {
    return new RequestRejectedException(
        RequestRejectedException.Reason.FORBIDDEN,
        "the note file is sealed for another destination; device '"
            + membership.getSelf().enrolment().deviceId()
            + "' is neither its destination nor a member of its facility");
  }
}
