package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The 32-bit digests of an erased ODK submission's body and of each of its files. A repeat may
 * divide the files among its requests in any way.
 */
record PartDigests(List<Integer> values) {
  static final PartDigests NONE = new PartDigests(List.of());

  /** Returns {@link #NONE} unless {@code content} is a submission. */
  static PartDigests compute(NoteContent content, List<AttachmentDescriptor> files) {
    if (!NoteContent.isSubmissionType(content.contentType())) {
      return NONE;
    }
    long bodyDigest = NoteEvent.computeBodyDigest(content.body());
    List<Integer> values = new ArrayList<>(List.of((int) bodyDigest));
    for (AttachmentDescriptor file : files) {
      ByteWriter identity =
          new ByteWriter()
              .writeLong(bodyDigest)
              .writeString(file.name())
              .writeString(file.sha256());
      values.add((int) NoteEvent.computeBodyDigest(identity.toByteArray()));
    }
    return new PartDigests(values);
  }

  static PartDigests readField(FieldReader fields, int tag) {
    if (!fields.hasField(tag)) {
      return NONE;
    }
    List<Integer> values = new ArrayList<>();
    for (ByteReader reader = fields.getSection(tag); reader.getRemainingBytes() > 0; ) {
      values.add(reader.readInt());
    }
    return new PartDigests(values);
  }

  void writeField(FieldWriter fields, int tag) {
    if (!values.isEmpty()) {
      ByteWriter writer = new ByteWriter();
      values.forEach(writer::writeInt);
      fields.writeBytes(tag, writer.toByteArray());
    }
  }

  /** Returns whether the submission had the body and every attachment of {@code content}. */
  boolean coversContent(NoteContent content) {
    List<Integer> required = compute(content, content.attachments()).values;
    return !required.isEmpty() && values.containsAll(required);
  }
}
