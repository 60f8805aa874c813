package org.vikela.core.file.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * What a publisher signs about one name of one title.
 *
 * <p>It is encoded as tagged fields; one with no descriptor is only relayed. For one publisher,
 * title and name, the highest incarnation and then revision is in force. Version 1 has no length or
 * tags: it is the descriptor, the name, then the lifetime and the successor, each after a presence
 * byte.
 *
 * @param revision orders a handset's statements about the title across its logs, from 1. A version
 *     1 statement has {@link #VERSION_1_REVISION}, and overrides the title's other names too.
 * @param ttlMicros the lifetime; 0 withdraws the name
 * @param replacedBy the next version. The title may be served as outdated during its lifetime.
 * @param requiredNameHashes the {@link Listing#hashName} of each file that this one needs
 */
record Statement(
    FileDescriptor descriptor,
    String name,
    long revision,
    long ttlMicros,
    @Nullable FileId replacedBy,
    List<Long> requiredNameHashes) {
  static final long VERSION_1_REVISION = 0;
  static final int TTL_TAG = 4;

  private static final int DESCRIPTOR_TAG = 1;
  private static final int NAME_TAG = 2;
  private static final int REVISION_TAG = 3;
  private static final int REPLACED_BY_TAG = 5;
  private static final int REQUIRED_NAME_TAG = 6;

  Statement {
    if (name.length() > PublishOptions.MAX_NAME_LENGTH) {
      throw new MalformedDataException("name length " + name.length() + " is out of range");
    }
  }

  /** Returns null for a later release's entry that is not about a title. */
  static @Nullable Statement read(FieldReader fields) {
    if (!fields.hasField(DESCRIPTOR_TAG)) {
      return null;
    }
    return new Statement(
        FileDescriptor.read(fields.getSection(DESCRIPTOR_TAG)),
        fields.getString(NAME_TAG),
        fields.getBounded(REVISION_TAG, Integer.MAX_VALUE),
        fields.getVarint(TTL_TAG, PublishOptions.NO_EXPIRY),
        fields.hasField(REPLACED_BY_TAG) ? FileId.read(fields.getSection(REPLACED_BY_TAG)) : null,
        List.copyOf(fields.listLongs(REQUIRED_NAME_TAG)));
  }

  static Statement readVersion1(ByteReader reader) {
    FileDescriptor descriptor = FileDescriptor.read(reader);
    String name = reader.readString();
    boolean expires = reader.readBoolean();
    long ttlMicros = expires ? LogEntry.readDuration(reader) : PublishOptions.NO_EXPIRY;
    FileId replacedBy = expires && reader.readBoolean() ? FileId.read(reader) : null;
    return new Statement(descriptor, name, VERSION_1_REVISION, ttlMicros, replacedBy, List.of());
  }

  byte[] encode() {
    FieldWriter fields =
        new FieldWriter()
            .writeBytes(DESCRIPTOR_TAG, descriptor.encode())
            .writeString(NAME_TAG, name)
            .writeVarint(REVISION_TAG, revision);
    if (ttlMicros != PublishOptions.NO_EXPIRY) {
      fields.writeVarint(TTL_TAG, ttlMicros);
    }
    if (replacedBy != null) {
      fields.writeBytes(REPLACED_BY_TAG, replacedBy.toBytes());
    }
    requiredNameHashes.forEach(hash -> fields.writeLong(REQUIRED_NAME_TAG, hash));
    return fields.toByteArray();
  }
}
