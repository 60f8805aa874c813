package org.vikela.core.message.api;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteWriter;

/**
 * The part of a note that only its sender and destination read. An empty type is unspecified.
 *
 * @param inReplyTo the id of the note that this one answers
 * @param rootId the id of the conversation's first note, for a destination that lacks the answered
 *     one
 * @param author who wrote the note, as stated on the sending device; empty for its owner
 * @param retraction whether the note retracts the one that it answers
 * @param correctedIds the same sender's earlier notes that this one replaces: the one that the app
 *     named, and then its other versions, of which the destination may have any subset
 */
public record NoteContent(
    String contentType,
    byte[] body,
    @Nullable Long inReplyTo,
    @Nullable Long rootId,
    List<AttachmentDescriptor> attachments,
    String author,
    boolean retraction,
    List<Long> correctedIds,
    @Nullable Onward onward) {
  public static final int MAX_AUTHOR_LENGTH = 100;
  public static final int MAX_CORRECTED_IDS = 64;

  private static final Pattern SUBMISSION_TYPE =
      Pattern.compile("(?i)(text|application)/xml\\s*(;.*)?");

  public NoteContent(String contentType, byte[] body) {
    this(
        contentType,
        body,
        null,
        null,
        Collections.emptyList(),
        "",
        false,
        Collections.emptyList(),
        null);
  }

  public @Nullable Long getRetractedId() {
    return retraction ? inReplyTo : null;
  }

  /** Returns the id of the note that the sender's app named as replaced by this one. */
  public @Nullable Long getCorrectedId() {
    return correctedIds.isEmpty() ? null : correctedIds.get(0);
  }

  /** Returns this content as an ordinary reply. */
  public NoteContent toReply() {
    return new NoteContent(
        contentType, body, inReplyTo, rootId, attachments, author, false, correctedIds, onward);
  }

  /** Returns whether {@code contentType} is that of an ODK submission. */
  public static boolean isSubmissionType(String contentType) {
    return SUBMISSION_TYPE.matcher(contentType).matches();
  }

  /**
   * Returns whether this has the body and {@code inReplyTo} of {@code earlier}, and no new
   * attachment. The body alone identifies an ODK submission, whose files may come in several
   * requests.
   */
  public boolean isRepeatOf(NoteContent earlier) {
    Set<String> earlierHashes =
        earlier.attachments.stream().map(AttachmentDescriptor::sha256).collect(Collectors.toSet());
    return Arrays.equals(body, earlier.body)
        && Objects.equals(inReplyTo, earlier.inReplyTo)
        && (isSubmissionType(contentType)
            || attachments.stream()
                .map(AttachmentDescriptor::sha256)
                .allMatch(earlierHashes::contains));
  }

  /** Returns a hash of what the app supplied, except {@code correctedIds}. It is stored. */
  public long computeDigest() {
    return computeDigest(new ByteWriter());
  }

  /** Returns a hash of {@code prefix} and of what the app supplied. */
  public long computeDigest(ByteWriter prefix) {
    prefix.writeString(contentType).writeRaw(body);
    if (inReplyTo != null) {
      prefix.writeLong(inReplyTo);
    }
    if (!author.isEmpty()) {
      prefix.writeString(author);
    }
    attachments.forEach(attachment -> prefix.writeBytes(attachment.encode().toByteArray()));
    return NoteEvent.computeBodyDigest(prefix.toByteArray());
  }
}
