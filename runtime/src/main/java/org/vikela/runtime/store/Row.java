package org.vikela.runtime.store;

import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A key with its descriptor.
 *
 * @param value the value if it is inline or about to be written; otherwise empty
 */
record Row(StoreKey key, Descriptor descriptor, byte[] value) {
  static final byte[] NO_BYTES = {};

  /** Returns the row that puts {@code value}, or deletes {@code key} if that is null. */
  static Row create(StoreKey key, byte @Nullable [] value, long fileId) {
    return value == null
        ? new Row(key, Descriptor.DELETED, NO_BYTES)
        : new Row(
            key, new Descriptor(value.length, Checksums.computeChecksum(value), fileId, 0), value);
  }

  /** Returns the rows that record {@code damage} and drop what it lost. */
  static List<Row> listDamageRows(StoreDamage damage) {
    WriteBatch.Write write = damage.toWrite(new SecureRandom().nextLong());
    Row record =
        create(new StoreKey(write.table().id(), write.key()), write.value(), Descriptor.NO_FILE);
    StoreKey lostKey = damage.lostKey();
    return lostKey == null
        ? List.of(record)
        : List.of(record, create(lostKey, null, Descriptor.NO_FILE));
  }

  /** Reads what {@link #writeDescriptor} wrote. The position is 0. */
  static Row readDescriptor(StoreKey key, ByteReader reader) {
    int length = reader.readBounded(Integer.MAX_VALUE) - 1;
    if (length <= Descriptor.MAX_INLINE_BYTES) {
      return create(key, length < 0 ? null : reader.readRaw(length), Descriptor.NO_FILE);
    }
    return new Row(key, new Descriptor(length, reader.readInt(), reader.readVarint(), 0), NO_BYTES);
  }

  /** Writes the length, then an inline value itself or another value's checksum and file. */
  ByteWriter writeDescriptor(ByteWriter writer) {
    writer.writeVarint(descriptor.length() + 1L);
    return descriptor.isInline()
        ? writer.writeRaw(value)
        : writer.writeInt(descriptor.checksum()).writeVarint(descriptor.fileId());
  }

  Row withPosition(long position) {
    return new Row(key, descriptor.withPosition(position), value);
  }
}
