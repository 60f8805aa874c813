package org.vikela.core.file.catalog;

import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * A publisher's statement about one title, which overrides its earlier ones.
 *
 * @param ttlMicros the signed lifetime; 0 ends the publication
 * @param expiryMicros the local age clock's value at which the lifetime has certainly passed. It is
 *     not signed: it travels as the remaining time.
 */
record LogEntry(
    FileDescriptor descriptor, long ttlMicros, @Nullable FileId replacedBy, long expiryMicros) {
  /** Reads an entry whose expiry was written relative to what is {@code baseMicros} here. */
  static LogEntry read(ByteReader reader, long baseMicros) {
    FileDescriptor descriptor = FileDescriptor.read(reader);
    if (!reader.readBoolean()) {
      return new LogEntry(descriptor, PublishOptions.NO_EXPIRY, null, PublishOptions.NO_EXPIRY);
    }
    long ttlMicros = readDuration(reader);
    FileId replacedBy = reader.readBoolean() ? FileId.read(reader) : null;
    return new LogEntry(descriptor, ttlMicros, replacedBy, baseMicros + readDuration(reader));
  }

  void write(ByteWriter writer, long baseMicros) {
    writeSignedFields(writer);
    if (ttlMicros != PublishOptions.NO_EXPIRY) {
      writer.writeVarint(Math.max(0, expiryMicros - baseMicros));
    }
  }

  ByteWriter writeSignedFields(ByteWriter writer) {
    descriptor.write(writer).writeBoolean(ttlMicros != PublishOptions.NO_EXPIRY);
    if (ttlMicros == PublishOptions.NO_EXPIRY) {
      return writer;
    }
    writer.writeVarint(ttlMicros).writeBoolean(replacedBy != null);
    return replacedBy == null ? writer : replacedBy.write(writer);
  }

  FileState getStateAt(long ageMicros) {
    if (ttlMicros == 0) {
      return replacedBy == null ? FileState.WITHDRAWN : FileState.REPLACED;
    }
    return ageMicros < expiryMicros ? FileState.AVAILABLE : FileState.EXPIRED;
  }

  private static long readDuration(ByteReader reader) {
    long micros = reader.readVarint();
    if (micros > 2 * PublishOptions.MAX_TTL_MICROS) {
      throw new MalformedDataException("a lifetime of " + micros + " microseconds is out of range");
    }
    return micros;
  }
}
