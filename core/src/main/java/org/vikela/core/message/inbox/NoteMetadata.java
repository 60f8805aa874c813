package org.vikela.core.message.inbox;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Age;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.note.NoteEnvelope;

/**
 * What a note states about itself and other notes. It outlives the note's payload.
 *
 * @param delay the note's age when this device appended it, or when a member sent it
 * @param requestDigest is equal in the notes that one request saved
 */
public record NoteMetadata(
    long messageId,
    boolean urgent,
    long ttlSeconds,
    Age delay,
    @Nullable Long retractedId,
    List<Long> correctedIds,
    @Nullable Long requestDigest,
    FormIds formIds) {
  /** Returns this metadata with the references that the signed {@code envelope} has. */
  public NoteMetadata withReferences(NoteEnvelope envelope) {
    NoteContent content = envelope.content();
    return withReferences(
        content == null ? null : content.getRetractedId(),
        content == null ? List.of() : content.correctedIds(),
        envelope.requestDigest());
  }

  /** Adds the references that this metadata lacks, as a tombstone of release 0.5.0 does. */
  public NoteMetadata withMissingReferences(
      @Nullable Long otherRetractedId, List<Long> otherCorrectedIds, @Nullable Long otherDigest) {
    return withReferences(
        retractedId == null ? otherRetractedId : retractedId,
        correctedIds.isEmpty() ? otherCorrectedIds : correctedIds,
        requestDigest == null ? otherDigest : requestDigest);
  }

  NoteMetadata withFormIds(FormIds nextFormIds) {
    return new NoteMetadata(
        messageId,
        urgent,
        ttlSeconds,
        delay,
        retractedId,
        correctedIds,
        requestDigest,
        nextFormIds);
  }

  NoteMetadata withMissingFormIds(FormIds otherFormIds) {
    return formIds.equals(FormIds.NONE) ? withFormIds(otherFormIds) : this;
  }

  /** As {@link #withReferences}, and also parses the body for its {@link FormIds}. */
  NoteMetadata withEnvelope(NoteEnvelope envelope) {
    return withReferences(envelope).withFormIds(FormIds.parseContent(envelope.content()));
  }

  NoteMetadata withDelay(Age nextDelay) {
    return new NoteMetadata(
        messageId,
        urgent,
        ttlSeconds,
        nextDelay,
        retractedId,
        correctedIds,
        requestDigest,
        formIds);
  }

  private NoteMetadata withReferences(
      @Nullable Long nextRetractedId, List<Long> nextCorrectedIds, @Nullable Long nextDigest) {
    return new NoteMetadata(
        messageId,
        urgent,
        ttlSeconds,
        delay,
        nextRetractedId,
        nextCorrectedIds,
        nextDigest,
        formIds);
  }
}
