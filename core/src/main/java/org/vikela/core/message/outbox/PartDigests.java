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
 * The 32-bit digests of an erased ODK submission's body and of each of its files and their names. A
 * repeat may divide the files among its requests in any way.
 */
public record PartDigests(List<Integer> values) {
  static final PartDigests NONE = new PartDigests(List.of());

  /** Replaces the hash in the digest of a name, which earlier releases did not store. */
  private static final String ANY_CONTENT = "*";

  /** Returns {@link #NONE} unless {@code content} is a submission. */
  static PartDigests compute(NoteContent content, List<AttachmentDescriptor> files) {
    if (!NoteContent.isSubmissionType(content.contentType())) {
      return NONE;
    }
    long bodyDigest = NoteEvent.computeBodyDigest(content.body());
    List<Integer> values = new ArrayList<>(List.of((int) bodyDigest));
    for (AttachmentDescriptor file : files) {
      values.add(computeFileDigest(bodyDigest, file.name(), file.sha256()));
      if (!file.isOmitted()) {
        values.add(computeFileDigest(bodyDigest, file.name(), ANY_CONTENT));
      }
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
  public boolean coversContent(NoteContent content) {
    long bodyDigest = NoteEvent.computeBodyDigest(content.body());
    return NoteContent.isSubmissionType(content.contentType())
        && values.contains((int) bodyDigest)
        && content.attachments().stream()
            .allMatch(file -> hasFile(bodyDigest, file.name(), file.sha256()));
  }

  /** Returns whether the submission had other bytes for an attachment of {@code content}. */
  public boolean hasChangedFile(NoteContent content) {
    long bodyDigest = NoteEvent.computeBodyDigest(content.body());
    return content.attachments().stream()
        .filter(file -> hasFile(bodyDigest, file.name(), ANY_CONTENT))
        .anyMatch(file -> !hasFile(bodyDigest, file.name(), file.sha256()));
  }

  private boolean hasFile(long bodyDigest, String name, String sha256) {
    return values.contains(computeFileDigest(bodyDigest, name, sha256));
  }

  private static int computeFileDigest(long bodyDigest, String name, String sha256) {
    ByteWriter identity =
        new ByteWriter().writeLong(bodyDigest).writeString(name).writeString(sha256);
    return (int) NoteEvent.computeBodyDigest(identity.toByteArray());
  }
}
