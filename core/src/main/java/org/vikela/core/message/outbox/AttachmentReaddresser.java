package org.vikela.core.message.outbox;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.attachment.AttachmentRequest;
import org.vikela.core.message.attachment.SentAttachments;
import org.vikela.core.message.attachment.SentFragment;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.cursor.RecencyMaps;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.Fragment;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;

/** Seals own attachments again for a destination that was reset, one note in each commit. */
final class AttachmentReaddresser {
  private static final Table READDRESSED = new Table(64, "readdressed_note");
  private static final int MAX_DISCARDED_FRAGMENTS = 32_768;

  private record FragmentId(long messageId, int position, int index) {}

  private final Kernel kernel;
  private final Incarnations incarnations;
  private final PendingNotes pending;
  private final OutboxLog log;
  private final SentAttachments sent;
  private final FragmentSealer sealer;

  /** The notes whose attachments are to be sealed again. Each has an empty row. */
  private final Set<Long> readdressedIds = new LinkedHashSet<>();

  /**
   * The tokens that were destroyed with undeliverable fragments, which a request may use again. It
   * is on the heap only, so that no restore revives them.
   */
  private final Map<FragmentId, Integer> discardedTokenCounts = new LinkedHashMap<>();

  private final Timers.Timer readdressTimer;

  AttachmentReaddresser(
      Kernel kernel,
      Incarnations incarnations,
      PendingNotes pending,
      OutboxLog log,
      SentAttachments sent,
      FragmentSealer sealer) {
    this.kernel = kernel;
    this.incarnations = incarnations;
    this.pending = pending;
    this.log = log;
    this.sent = sent;
    this.sealer = sealer;
    readdressTimer = kernel.getTimers().createTimer(this::readdressNextNote);
    kernel
        .getTransaction()
        .getCommitted()
        .scan(READDRESSED, (key, row) -> readdressedIds.add(new ByteReader(key).readLong()));
    scheduleReaddressing();
  }

  /**
   * Schedules the attachments of {@code readdressedNotes}. Those of a delivered note wait for
   * {@link #resumeAttachments}, as the reset may have destroyed that note.
   */
  void readdressAttachments(List<SentNote> readdressedNotes) {
    for (SentNote note : readdressedNotes) {
      if (!sent.listDescriptors(note.getMessageId()).isEmpty()) {
        enqueueNote(note);
      }
    }
    scheduleReaddressing();
  }

  /** Schedules the attachments of a note that has survived the fence of {@code announcement}. */
  void resumeAttachments(AttachmentRequest request, Announcement announcement) {
    SentNote note = log.findById(request.messageId());
    if (note == null
        || note.state() == OutboxState.CANCELLED
        || note.marks().retractionId() != null) {
      return;
    }
    StreamId stream = note.header().stream();
    if (stream.destination() == announcement.deviceIndex()
        && stream.destinationIncarnation() < announcement.incarnation()
        && incarnations.findUndeliverableReason(
                new StreamId(
                    stream.sender(),
                    stream.senderIncarnation(),
                    stream.destination(),
                    announcement.incarnation()))
            == null
        && sent.acceptRequest(request, announcement.incarnation())) {
      enqueueNote(note);
      // The session that brought the request ends unless this step has a fragment to offer.
      readdressTimer.scheduleAfter(0);
    }
  }

  /** Records the tokens of an own {@code fragment} that is about to be discarded. */
  void recordDiscardedTokens(Copy fragment) {
    SentFragment form = sent.findSealedForm(fragment.getHash());
    if (form != null) {
      RecencyMaps.putNewest(
          discardedTokenCounts,
          new FragmentId(form.messageId(), form.position(), form.index()),
          fragment.getTokenCount(),
          MAX_DISCARDED_FRAGMENTS);
    }
  }

  boolean isDeliverable(SentNote note) {
    return incarnations.findUndeliverableReason(sealer.findStream(note)) == null;
  }

  /** Returns whether {@code fragment} holds its tokens for a new sealed form. */
  boolean isScheduled(Copy fragment) {
    return !readdressedIds.isEmpty() && readdressedIds.contains(findMessageId(fragment));
  }

  /** Returns the id of the note that an own, unconfirmed {@code fragment} belongs to. */
  @Nullable Long findMessageId(Copy fragment) {
    return sent.findMessageId(fragment.getHash());
  }

  private void enqueueNote(SentNote note) {
    readdressedIds.add(note.getMessageId());
    kernel
        .getTransaction()
        .put(READDRESSED, MessageTables.encodeKey(note.getMessageId()), new byte[0]);
  }

  /** One note's attachments are all that the heap of a commit holds. */
  private void readdressNextNote() {
    Long messageId = readdressedIds.iterator().next();
    if (kernel.getTransaction().getFreeBytes()
        <= 2
            * sent.listDescriptors(messageId).stream()
                .mapToLong(AttachmentDescriptor::sizeBytes)
                .sum()) {
      // A commit that does not fit would drop the open links at each retry.
      readdressTimer.scheduleAfter(5 * Micros.MINUTE);
      return;
    }
    readdressedIds.remove(messageId);
    kernel.getTransaction().delete(READDRESSED, MessageTables.encodeKey(messageId));
    SentNote note = log.findById(messageId);
    if (note != null) {
      replaceFragments(note);
    }
    scheduleReaddressing();
  }

  /** Each keeps the tokens that are still here, so both forms together stay within the limit. */
  private void replaceFragments(SentNote note) {
    boolean deliverable = isDeliverable(note);
    int[][] tokenCounts = new int[Attachment.MAX_COUNT_PER_NOTE][Fragment.MAX_COUNT_PER_ATTACHMENT];
    pending
        .listFragments(note, sent)
        .forEach(
            (copy, form) -> {
              tokenCounts[form.position()][form.index()] += copy.getTokenCount();
              sent.reportUndeliverable(copy.getHash(), deliverable);
              pending.discardCopy(copy.getHash());
            });
    if (deliverable) {
      sent.restartDelivery(
          note.getMessageId(),
          fragments ->
              sealer.sealFragments(
                  fragments,
                  fragment ->
                      Math.max(
                          takeDiscardedTokens(fragment),
                          tokenCounts[fragment.position()][fragment.index()])));
    } else {
      sent.markUndeliverable(note.getMessageId());
    }
  }

  /** Returns at least the sender's own token, which never leaves it. */
  private int takeDiscardedTokens(Fragment fragment) {
    Integer tokenCount =
        discardedTokenCounts.remove(
            new FragmentId(fragment.messageId(), fragment.position(), fragment.index()));
    return tokenCount == null ? 1 : tokenCount;
  }

  private void scheduleReaddressing() {
    if (!readdressedIds.isEmpty()) {
      readdressTimer.scheduleAfter(Micros.MILLISECOND);
    }
  }
}
