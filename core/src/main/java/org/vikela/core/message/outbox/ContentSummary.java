package org.vikela.core.message.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** What a tombstone keeps of its content, so that a recall still finds repeats and replies. */
record ContentSummary(@Nullable Long inReplyTo, int bodyDigest, List<Integer> attachmentDigests) {
  static ContentSummary summarizeContent(NoteContent content) {
    List<Integer> digests = new ArrayList<>();
    if (!NoteContent.isSubmissionType(content.contentType())) {
      for (AttachmentDescriptor attachment : content.attachments()) {
        digests.add((int) NoteEvent.computeBodyDigest(attachment.sha256().getBytes(UTF_8)));
      }
    }
    return new ContentSummary(
        content.inReplyTo(), (int) NoteEvent.computeBodyDigest(content.body()), digests);
  }

  static ContentSummary decode(ByteReader reader) {
    Long inReplyTo = reader.readBoolean() ? reader.readLong() : null;
    int bodyDigest = reader.readInt();
    List<Integer> digests = new ArrayList<>();
    while (reader.hasRemaining()) {
      digests.add(reader.readInt());
    }
    return new ContentSummary(inReplyTo, bodyDigest, digests);
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter().writeBoolean(inReplyTo != null);
    if (inReplyTo != null) {
      writer.writeLong(inReplyTo);
    }
    writer.writeInt(bodyDigest);
    attachmentDigests.forEach(writer::writeInt);
    return writer.toByteArray();
  }

  /** Evaluates {@link NoteContent#isRepeatOf} on the digests. */
  boolean isRepeatOf(ContentSummary earlier) {
    return bodyDigest == earlier.bodyDigest
        && Objects.equals(inReplyTo, earlier.inReplyTo)
        && earlier.attachmentDigests.containsAll(attachmentDigests);
  }
}
