package org.vikela.runtime.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.StoreRedundancy;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.wire.ByteWriter;

/**
 * Second copies of the blobs that {@link StoreRedundancy} selects. A mirror is a series of inline
 * slices, each of which is stored in two sectors; a second blob could share a sector with the
 * first.
 */
record RowMirrors(Entries entries) {
  private static final int SLICE_BYTES = Descriptor.MAX_INLINE_BYTES;

  /** Returns the key of the mirrored blob that {@code row} is or belongs to, or else null. */
  static @Nullable StoreKey findOwnerKey(Row row) {
    byte[] key = row.key().bytes();
    if (row.key().tableId() == InternalRows.TABLE_ID && key[0] == InternalRows.MIRROR_PREFIX) {
      return KeyEncoding.decodeKey(Arrays.copyOfRange(key, 1, key.length - Short.BYTES));
    }
    return row.descriptor().isBlob() && StoreRedundancy.hasMirroredValues(row.key().tableId())
        ? row.key()
        : null;
  }

  /** Returns the puts and deletions of slices that must be committed with {@code row}. */
  List<Row> listUpdates(Row row) throws IOException {
    if (!StoreRedundancy.hasMirroredValues(row.key().tableId())) {
      return List.of();
    }
    byte[] value = row.descriptor().isBlob() ? row.value() : Row.NO_BYTES;
    List<Row> slices = new ArrayList<>();
    for (int offset = 0; ; offset += SLICE_BYTES) {
      StoreKey sliceKey = encodeSliceKey(row.key(), slices.size());
      byte[] slice =
          offset < value.length
              ? Arrays.copyOfRange(value, offset, Math.min(value.length, offset + SLICE_BYTES))
              : null;
      if (slice == null && entries.findDescriptor(sliceKey).isDeleted()) {
        return slices;
      }
      slices.add(Row.create(sliceKey, slice, Descriptor.NO_FILE));
    }
  }

  /** Returns the updates of a mirror that is missing or stale, as release 0.4.0 leaves it. */
  List<Row> listMissingUpdates(StoreKey key) throws IOException {
    if (findValue(key) != null) {
      return List.of();
    }
    Row row = entries.findRow(key);
    return listUpdates(row != null ? row : Row.create(key, null, Descriptor.NO_FILE));
  }

  /** Returns the mirror of {@code key} if it matches the row's present checksum, or else null. */
  byte @Nullable [] findValue(StoreKey key) throws IOException {
    ByteWriter slices = new ByteWriter();
    Row slice;
    for (int index = 0; (slice = entries.findRow(encodeSliceKey(key, index))) != null; index++) {
      slices.writeRaw(slice.value());
    }
    byte[] value = slices.toByteArray();
    return entries.findDescriptor(key).matchesValue(value) ? value : null;
  }

  private static StoreKey encodeSliceKey(StoreKey key, int sliceIndex) {
    ByteWriter writer = new ByteWriter().writeFixed(InternalRows.MIRROR_PREFIX, 1);
    writer.writeRaw(KeyEncoding.encodeKey(key)).writeFixed(sliceIndex, Short.BYTES);
    return new StoreKey(InternalRows.TABLE_ID, writer.toByteArray());
  }
}
