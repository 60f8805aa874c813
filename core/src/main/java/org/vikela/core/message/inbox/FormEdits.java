package org.vikela.core.message.inbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.app.OdkHeader;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Links an edited ODK form that names no message id, as from release 0.5.0, to the same sender's
 * notes whose {@code instanceID} is its {@code deprecatedID}. The link is a fact of both records,
 * so it reaches every member and outlives either payload (journal/corrections.md).
 */
final class FormEdits {
  /** Sender and the digest of a deprecated id: the message ids of the edits that state it. */
  private static final Table TABLE = new Table(1054, "form_edit");

  private final Transaction transaction;
  private final InboxLog log;

  FormEdits(Transaction transaction, InboxLog log) {
    this.transaction = transaction;
    this.log = log;
  }

  /** Returns null unless {@code content} is XML that may be a submission. */
  static @Nullable OdkHeader findHeader(@Nullable NoteContent content) {
    return content != null && NoteContent.isSubmissionType(content.contentType())
        ? OdkHeader.parseSubmission(content.body())
        : null;
  }

  /**
   * Lets a held-back note mark the originals that arrive later, and returns the notes that it is
   * known to replace.
   */
  List<Long> addHeldNote(int sender, long messageId, NoteContent content) {
    OdkHeader header = content.correctedIds().isEmpty() ? findHeader(content) : null;
    if (header == null || !isEdit(header)) {
      return content.correctedIds();
    }
    addEditId(sender, header.deprecatedId(), messageId);
    return findOriginalIds(sender, header, log.getEntryCount());
  }

  /** Links the submission in {@code stored} to its originals, and to edits that preceded it. */
  void linkSubmission(StoredRecord stored, OdkHeader header) {
    InboxRecord record = stored.record;
    int sender = record.stream().sender();
    long messageId = record.messageId();
    if (isEdit(header) && record.requireNote().correctedIds().isEmpty()) {
      addEditId(sender, header.deprecatedId(), messageId);
      if (record.listCorrectedIds().isEmpty()) {
        findOriginalIds(sender, header, stored.getLatest().index() - 1)
            .forEach(originalId -> linkNotes(sender, originalId, messageId));
      }
    }
    listEditIds(sender, header.instanceId())
        .forEach(editId -> linkNotes(sender, messageId, editId));
  }

  private static boolean isEdit(OdkHeader header) {
    return !header.deprecatedId().isEmpty() && !header.deprecatedId().equals(header.instanceId());
  }

  /**
   * Returns the notes up to {@code lastIndex} that {@code edit} names, and what they replace. Reads
   * each note of {@code sender} that is not erased.
   */
  private List<Long> findOriginalIds(int sender, OdkHeader edit, long lastIndex) {
    List<Long> ids = new ArrayList<>();
    for (long index = lastIndex; index > 0; index--) {
      int summary = log.getSummaries().getSummary(index);
      StoredRecord stored =
          (summary & InboxSummaries.LISTED) != 0 && InboxSummaries.getSender(summary) == sender
              ? log.getRecords().findAt(index)
              : null;
      if (stored != null) {
        OdkHeader header = findHeader(log.getPayloads().findContent(stored.record));
        if (header != null && header.instanceId().equals(edit.deprecatedId())) {
          ids.add(stored.record.messageId());
          ids.addAll(stored.record.listCorrectedIds());
        }
      }
    }
    return ids.subList(0, Math.min(ids.size(), NoteContent.MAX_CORRECTED_IDS));
  }

  /** Two forms that name each other would hide each other, so the second link is not made. */
  private void linkNotes(int sender, long originalId, long editId) {
    StoredRecord original = log.getRecords().findNote(sender, originalId);
    if (original == null
        || originalId == editId
        || original.record.listCorrectedIds().contains(editId)) {
      return;
    }
    log.getEditor().mergeFacts(original, Facts.NONE.withVersion(Fact.CORRECTED_BY, editId, 1));
    StoredRecord edit = log.getRecords().findNote(sender, editId);
    if (edit != null) {
      log.getEditor()
          .mergeFacts(
              edit, Facts.NONE.withVersion(Fact.CORRECTS, originalId, original.record.sequence()));
    }
  }

  private void addEditId(int sender, String deprecatedId, long editId) {
    List<Long> ids = listEditIds(sender, deprecatedId);
    if (!ids.contains(editId) && ids.size() < NoteContent.MAX_CORRECTED_IDS) {
      ByteWriter row = new ByteWriter().writeLong(editId);
      ids.forEach(row::writeLong);
      transaction.put(TABLE, encodeKey(sender, deprecatedId), row.toByteArray());
    }
  }

  private List<Long> listEditIds(int sender, String instanceId) {
    List<Long> ids = new ArrayList<>();
    byte[] row = transaction.get(TABLE, encodeKey(sender, instanceId));
    for (ByteReader reader = new ByteReader(row == null ? new byte[0] : row);
        reader.hasRemaining(); ) {
      ids.add(reader.readLong());
    }
    return ids;
  }

  private static byte[] encodeKey(int sender, String instanceId) {
    return new ByteWriter()
        .writeVarint(sender)
        .writeLong(NoteEvent.computeBodyDigest(instanceId.getBytes(UTF_8)))
        .toByteArray();
  }
}
