package org.vikela.core.message;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Links sent notes with their corrections. The links outlive the notes' content, and a note that
 * has none costs no row, unless it is a form.
 */
public final class SentCorrections {
  /**
   * Message id: the notes that it corrects, and the notes that correct it, oldest first, the note
   * that it resends, and the digest of a form's own destination field.
   */
  public static final Table TABLE = new Table(1050, "sent_correction");

  private static final int CORRECTED_TAG = 1;
  private static final int CORRECTION_TAG = 2;
  private static final int RESENT_TAG = 3;
  private static final int DESTINATION_DIGEST_TAG = 4;

  private final Transaction transaction;
  private final Membership membership;
  private final OutboxLog log;

  SentCorrections(Transaction transaction, Membership membership, OutboxLog log) {
    this.transaction = transaction;
    this.membership = membership;
    this.log = log;
    log.setOutstandingTest(this::isOutstanding);
  }

  /**
   * Returns the id of the latest note that replaces the sent note {@code messageId} at its
   * destination, or anywhere if it cannot arrive there. A cancelled correction replaces nothing.
   */
  public @Nullable Long findCorrectionId(long messageId) {
    return findLatestCorrectionId(
        messageId,
        correction -> {
          OutboxEntry original = log.findEntry(messageId);
          return original != null
              && (!mayArrive(original)
                  || Objects.equals(findDestination(correction), findDestination(original)));
        });
  }

  /** As {@link #findCorrectionId}, for any destination. Such a note is not sent again. */
  public @Nullable Long findReplacementId(long messageId) {
    return findLatestCorrectionId(messageId, correction -> true);
  }

  /** Returns the notes that resends and corrections connect with a note, and it, newest first. */
  public List<OutboxEntry> listVersions(long messageId) {
    Map<Long, OutboxEntry> versions = new HashMap<>();
    Deque<Long> pendingIds = new ArrayDeque<>(List.of(messageId));
    while (!pendingIds.isEmpty()) {
      long id = pendingIds.remove();
      OutboxEntry version = versions.containsKey(id) ? null : log.findEntry(id);
      if (version != null) {
        versions.put(id, version);
        List<Long> linkedIds = new ArrayList<>(readIds(id, CORRECTED_TAG));
        linkedIds.addAll(readIds(id, CORRECTION_TAG));
        pendingIds.addAll(linkedIds);
        // This reads the whole outbox, and a correction's links already cover the earlier resends.
        OutboxEntry resent = linkedIds.isEmpty() ? log.findResentEntry(version) : null;
        if (resent != null) {
          pendingIds.add(resent.messageId());
        }
        if (version.resentAs() != null) {
          pendingIds.add(version.resentAs());
        }
      }
    }
    return versions.values().stream()
        .sorted(Comparator.comparingLong(version -> -version.index()))
        .collect(Collectors.toList());
  }

  /**
   * Returns the versions of a note that a destination may come to show as valid, newest first:
   * those that are not recalled, and that no delivered note replaces.
   */
  public List<OutboxEntry> listValidVersions(long messageId) {
    return listVersions(messageId).stream()
        .filter(version -> mayArrive(version) && !version.isRecalled())
        .filter(version -> !version.destination().revoked() && !hasDeliveredCorrection(version))
        .collect(Collectors.toList());
  }

  /** Returns the current version of a note at each destination that has one, newest first. */
  public List<OutboxEntry> listCurrentVersions(long messageId) {
    return selectCurrentVersions(listVersions(messageId));
  }

  /** Keeps the digest of the destination that a form names, for an edit after its deletion. */
  public void recordDestinationDigest(long messageId, long digest) {
    if (!Objects.equals(findDestinationDigest(messageId), digest)) {
      appendIds(messageId, DESTINATION_DIGEST_TAG, List.of(digest));
    }
  }

  /** Returns the last value of {@link #recordDestinationDigest}. */
  public @Nullable Long findDestinationDigest(long messageId) {
    List<Long> digests = readIds(messageId, DESTINATION_DIGEST_TAG);
    return digests.isEmpty() ? null : digests.get(digests.size() - 1);
  }

  /**
   * Returns {@code request} with the ids of all notes that it replaces. A resend inherits them. A
   * correction of an urgent note is urgent, since it takes over that note's reminders and warnings.
   *
   * @param firstAnswer the note that has the request's idempotency key, if any
   */
  NoteRequest completeRequest(NoteRequest request, @Nullable OutboxEntry firstAnswer) {
    Long resendOf = request.resendOf();
    List<Long> correctedIds = request.correctedIds();
    if (firstAnswer != null) {
      if (!hasSameReference(request, firstAnswer.messageId())) {
        throw new RequestRejectedException(
            Reason.CONFLICT,
            "idempotency_conflict",
            "Idempotency-Key was used for message "
                + MessageIds.format(firstAnswer.messageId())
                + ", which has another value of corrects or resend_of; this request saved nothing");
      }
      return isCorrection(firstAnswer.messageId()) ? inheritUrgency(request, firstAnswer) : request;
    } else if (resendOf == null) {
      return correctedIds.isEmpty() ? request : completeCorrection(request);
    } else if (!correctedIds.isEmpty()) {
      throw new RequestRejectedException(
          Reason.INVALID, "corrects and resend_of are mutually exclusive");
    }
    Long correctionId = findReplacementId(resendOf);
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
    return inheritUrgency(request, isCorrection(resendOf) ? log.findEntry(resendOf) : null)
        .withCorrectedIds(addResendIds(readIds(resendOf, CORRECTED_TAG)));
  }

  /**
   * Returns the notes that {@code correction} replaces at its destination, and that stay valid
   * there if it never arrives, oldest first.
   */
  List<OutboxEntry> listDependentVersions(OutboxEntry correction) {
    List<OutboxEntry> versions = new ArrayList<>();
    if (isCorrection(correction.messageId()) && findCorrectionId(correction.messageId()) == null) {
      for (OutboxEntry version : listValidVersions(correction.messageId())) {
        if (findCorrectionId(version.messageId()) != null
            && Objects.equals(findDestination(version), findDestination(correction))) {
          versions.add(0, version);
        }
      }
    }
    return versions;
  }

  /** Records the links of the new note {@code messageId}, which {@code request} has saved. */
  void addNote(long messageId, NoteRequest request) {
    Long resendOf = request.resendOf();
    if (resendOf != null) {
      appendIds(messageId, RESENT_TAG, List.of(resendOf));
    }
    if (!request.correctedIds().isEmpty()) {
      appendIds(messageId, CORRECTED_TAG, request.correctedIds());
    }
    request.correctedIds().forEach(id -> appendIds(id, CORRECTION_TAG, List.of(messageId)));
  }

  /**
   * Names the note that {@code request} corrects, and then its other versions, newest first. The
   * destination may have any subset of them.
   */
  private NoteRequest completeCorrection(NoteRequest request) {
    long messageId = request.correctedIds().get(0);
    if (log.findEntry(messageId) == null || log.isRetraction(messageId)) {
      throw new RequestRejectedException(
          Reason.INVALID,
          "corrects "
              + MessageIds.format(messageId)
              + " is a retraction, or is not in this device's outbox");
    }
    List<OutboxEntry> versions = listVersions(messageId);
    List<OutboxEntry> currentVersions = selectCurrentVersions(versions);
    requireCurrentDestination(request, currentVersions);
    List<Long> replacedIds =
        Stream.concat(Stream.of(messageId), versions.stream().map(OutboxEntry::messageId))
            .distinct()
            .limit(NoteContent.MAX_CORRECTED_IDS)
            .collect(Collectors.toList());
    OutboxEntry latest =
        currentVersions.isEmpty() ? log.findEntry(messageId) : currentVersions.get(0);
    return inheritUrgency(request, latest).withCorrectedIds(replacedIds);
  }

  private static NoteRequest inheritUrgency(NoteRequest request, @Nullable OutboxEntry source) {
    return source != null && source.priority() == Priority.URGENT
        ? request.withPriority(Priority.URGENT)
        : request;
  }

  private boolean isCorrection(long messageId) {
    return !readIds(messageId, CORRECTED_TAG).isEmpty();
  }

  /** A correction that went elsewhere would leave the outdated note valid, with no warning. */
  private void requireCurrentDestination(NoteRequest request, List<OutboxEntry> currentVersions) {
    Member destination = membership.findDestination(request.destination());
    if (destination != null
        && !currentVersions.isEmpty()
        && currentVersions.stream()
            .noneMatch(version -> destination.equals(findDestination(version)))) {
      OutboxEntry current = currentVersions.get(0);
      throw new RequestRejectedException(
          Reason.CONFLICT,
          "other_destination",
          "corrects names a note whose current version, "
              + MessageIds.format(current.messageId())
              + ", was sent to '"
              + current.destination().enrolment().deviceId()
              + "'; send the correction there, or retract that note first");
    }
  }

  /** Returns each destination's last version that may arrive, unless a retraction has ended it. */
  private List<OutboxEntry> selectCurrentVersions(List<OutboxEntry> versions) {
    Set<@Nullable Member> decidedDestinations = new HashSet<>();
    List<OutboxEntry> currentVersions = new ArrayList<>();
    for (OutboxEntry version : versions) {
      if ((mayArrive(version) || version.retractionId() != null)
          && decidedDestinations.add(findDestination(version))
          && !version.isRecalled()
          && !version.destination().revoked()) {
        currentVersions.add(version);
      }
    }
    return currentVersions;
  }

  /**
   * Returns whether {@code note} is an unconfirmed correction that {@code resend} takes elsewhere,
   * while its own destination has, or may get, the outdated version.
   */
  private boolean isOutstanding(OutboxEntry note, OutboxEntry resend) {
    Member destination = findDestination(note);
    return (note.state() == OutboxState.SAVED || note.state() == OutboxState.EXPIRED_UNCONFIRMED)
        && !note.isRecalled()
        && !note.destination().revoked()
        && !Objects.equals(destination, findDestination(resend))
        && readIds(note.messageId(), CORRECTED_TAG).stream()
            .map(log::findEntry)
            .anyMatch(
                old ->
                    old != null
                        && (old.state() == OutboxState.DELIVERED
                            || old.state() == OutboxState.SAVED)
                        && !old.isRecalled()
                        && Objects.equals(destination, findDestination(old)));
  }

  private boolean hasDeliveredCorrection(OutboxEntry note) {
    return findLatestCorrectionId(
            note.messageId(),
            correction ->
                correction.state() == OutboxState.DELIVERED
                    && Objects.equals(findDestination(correction), findDestination(note)))
        != null;
  }

  private @Nullable Long findLatestCorrectionId(long messageId, Predicate<OutboxEntry> filter) {
    List<Long> correctionIds = readIds(messageId, CORRECTION_TAG);
    for (int i = correctionIds.size() - 1; i >= 0; i--) {
      OutboxEntry correction = log.findEntry(correctionIds.get(i));
      if (correction != null
          && correction.state() != OutboxState.CANCELLED
          && filter.test(correction)) {
        return correction.messageId();
      }
    }
    return null;
  }

  private static boolean mayArrive(OutboxEntry note) {
    return note.state() != OutboxState.CANCELLED && note.state() != OutboxState.UNDELIVERABLE;
  }

  /** The outbox checks a {@code resend_of} that a repeated request states. */
  private boolean hasSameReference(NoteRequest repeated, long firstId) {
    List<Long> correctedIds = repeated.correctedIds();
    return repeated.resendOf() != null
        ? correctedIds.isEmpty()
        : readIds(firstId, RESENT_TAG).isEmpty()
            && readIds(firstId, CORRECTED_TAG).stream()
                .findFirst()
                .equals(correctedIds.stream().findFirst());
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

  private void appendIds(long messageId, int tag, List<Long> ids) {
    FieldWriter row = new FieldWriter();
    for (int storedTag :
        List.of(CORRECTED_TAG, CORRECTION_TAG, RESENT_TAG, DESTINATION_DIGEST_TAG)) {
      readIds(messageId, storedTag).forEach(id -> row.writeLong(storedTag, id));
      if (storedTag == tag) {
        ids.forEach(id -> row.writeLong(tag, id));
      }
    }
    transaction.put(TABLE, MessageTables.encodeKey(messageId), row.toByteArray());
  }
}
