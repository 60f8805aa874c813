package org.vikela.core.message;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Links sent notes with their corrections. The links outlive the notes' content, and a note that
 * has none costs no row.
 */
public final class SentCorrections {
  /** Message id: the notes that it corrects, and the notes that correct it, oldest first. */
  public static final Table TABLE = new Table(1050, "sent_correction");

  private static final int CORRECTED_TAG = 1;
  private static final int CORRECTION_TAG = 2;

  private final Transaction transaction;
  private final Membership membership;
  private final OutboxLog log;

  SentCorrections(Transaction transaction, Membership membership, OutboxLog log) {
    this.transaction = transaction;
    this.membership = membership;
    this.log = log;
  }

  /**
   * Returns the id of the latest note that replaces the sent note {@code messageId} at its
   * destination. A cancelled correction replaces nothing.
   */
  public @Nullable Long findCorrectionId(long messageId) {
    List<Long> correctionIds = readIds(messageId, CORRECTION_TAG);
    OutboxEntry original = correctionIds.isEmpty() ? null : log.findEntry(messageId);
    for (int i = correctionIds.size() - 1; original != null && i >= 0; i--) {
      OutboxEntry correction = log.findEntry(correctionIds.get(i));
      if (correction != null
          && correction.state() != OutboxState.CANCELLED
          && Objects.equals(findDestination(correction), findDestination(original))) {
        return correction.messageId();
      }
    }
    return null;
  }

  /**
   * Returns {@code request} with the ids of all notes that it replaces. A resend inherits them.
   *
   * @param firstAnswer the note that has the request's idempotency key, if any
   */
  NoteRequest completeRequest(NoteRequest request, @Nullable OutboxEntry firstAnswer) {
    Long resendOf = request.resendOf();
    List<Long> correctedIds = request.correctedIds();
    if (firstAnswer != null) {
      if (!readIds(firstAnswer.messageId(), CORRECTED_TAG).containsAll(correctedIds)) {
        throw new RequestRejectedException(
            Reason.CONFLICT,
            "idempotency_conflict",
            "Idempotency-Key was used for message "
                + MessageIds.format(firstAnswer.messageId())
                + ", which has another value of corrects; this request saved nothing");
      }
      return request;
    } else if (resendOf == null) {
      return correctedIds.isEmpty()
          ? request
          : request.withCorrectedIds(listVersionIds(correctedIds.get(0)));
    } else if (!correctedIds.isEmpty()) {
      throw new RequestRejectedException(
          Reason.INVALID, "corrects and resend_of are mutually exclusive");
    }
    Long correctionId = findCorrectionId(resendOf);
    if (correctionId != null) {
      throw new RequestRejectedException(
          Reason.CONFLICT,
          "note_corrected",
          "resend_of "
              + MessageIds.format(resendOf)
              + " was corrected by "
              + MessageIds.format(correctionId)
              + "; send that note again instead");
    }
    return request.withCorrectedIds(addResendIds(readIds(resendOf, CORRECTED_TAG)));
  }

  /** Records that the new note {@code messageId} replaces {@code correctedIds}. */
  void addNote(long messageId, List<Long> correctedIds) {
    if (!correctedIds.isEmpty()) {
      writeRow(messageId, correctedIds, List.of());
    }
    for (long correctedId : correctedIds) {
      List<Long> correctionIds = new ArrayList<>(readIds(correctedId, CORRECTION_TAG));
      correctionIds.add(messageId);
      writeRow(correctedId, readIds(correctedId, CORRECTED_TAG), correctionIds);
    }
  }

  /**
   * Returns {@code messageId}, and then the notes that resends and corrections connect with it,
   * newest first. The destination may have any subset of them.
   */
  private List<Long> listVersionIds(long messageId) {
    if (log.findEntry(messageId) == null || log.isRetraction(messageId)) {
      throw new RequestRejectedException(
          Reason.INVALID,
          "corrects "
              + MessageIds.format(messageId)
              + " is a retraction, or is not in this device's outbox");
    }
    Map<Long, OutboxEntry> versions = new LinkedHashMap<>();
    Deque<Long> pendingIds = new ArrayDeque<>(List.of(messageId));
    while (!pendingIds.isEmpty()) {
      long id = pendingIds.remove();
      OutboxEntry version = versions.containsKey(id) ? null : log.findEntry(id);
      if (version != null) {
        versions.put(id, version);
        pendingIds.addAll(readIds(id, CORRECTED_TAG));
        pendingIds.addAll(readIds(id, CORRECTION_TAG));
        OutboxEntry resent = log.findResentEntry(version);
        if (resent != null) {
          pendingIds.add(resent.messageId());
        }
        if (version.resentAs() != null) {
          pendingIds.add(version.resentAs());
        }
      }
    }
    return versions.values().stream()
        .sorted(
            Comparator.comparing((OutboxEntry version) -> version.messageId() != messageId)
                .thenComparingLong(version -> -version.index()))
        .limit(NoteContent.MAX_CORRECTED_IDS)
        .map(OutboxEntry::messageId)
        .collect(Collectors.toList());
  }

  /** An original may have been sent again while its correction was cancelled. */
  private List<Long> addResendIds(List<Long> originalIds) {
    List<Long> ids = new ArrayList<>(originalIds);
    for (int i = 0; i < ids.size() && ids.size() < NoteContent.MAX_CORRECTED_IDS; i++) {
      OutboxEntry original = log.findEntry(ids.get(i));
      Long resendId = original == null ? null : original.resentAs();
      if (resendId != null && !ids.contains(resendId)) {
        ids.add(resendId);
      }
    }
    return ids;
  }

  private @Nullable Member findDestination(OutboxEntry note) {
    return membership.findDestination(note.destination().enrolment().deviceId());
  }

  private List<Long> readIds(long messageId, int tag) {
    byte[] row = transaction.get(TABLE, MessageTables.encodeKey(messageId));
    return row == null ? List.of() : new FieldReader(row).listLongs(tag);
  }

  private void writeRow(long messageId, List<Long> correctedIds, List<Long> correctionIds) {
    FieldWriter row = new FieldWriter();
    correctedIds.forEach(id -> row.writeLong(CORRECTED_TAG, id));
    correctionIds.forEach(id -> row.writeLong(CORRECTION_TAG, id));
    transaction.put(TABLE, MessageTables.encodeKey(messageId), row.toByteArray());
  }
}
