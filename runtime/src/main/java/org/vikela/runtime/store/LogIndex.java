package org.vikela.runtime.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The encoding of rows in log records, and where each key's latest value is in the log. */
final class LogIndex {
  /** A value's position in the log, or its chunk file. */
  record Location(int offset, int length, long fileId) {
    private static final Location DELETED = new Location(0, -1, Row.NO_FILE);

    boolean isDeleted() {
      return length < 0;
    }
  }

  /** Covers the table id, the lengths and the file id of a usual row. */
  private static final int ROW_OVERHEAD_BYTES = 8;

  private final Map<StoreKey, Location> locations = new HashMap<>();

  static byte[] encodeRows(List<Row> rows) {
    int capacity = 0;
    for (Row row : rows) {
      capacity +=
          ROW_OVERHEAD_BYTES
              + row.key().bytes().length
              + (row.value() == null ? 0 : row.value().length);
    }
    ByteWriter writer = new ByteWriter(capacity);
    for (Row row : rows) {
      byte[] value = row.value();
      writer
          .writeVarint(row.key().tableId())
          .writeBytes(row.key().bytes())
          .writeBoolean(value != null);
      if (value != null) {
        writer.writeVarint(row.fileId()).writeBytes(value);
      }
    }
    return writer.toByteArray();
  }

  /** Indexes the rows of a record. A deletion is kept only if the database may have its key. */
  void addRecord(byte[] payload, int payloadOffset, KeyFilter databaseKeys) {
    int endOffset = payloadOffset + payload.length;
    for (ByteReader reader = new ByteReader(payload); reader.hasRemaining(); ) {
      StoreKey key = new StoreKey(reader.readBounded(Integer.MAX_VALUE), reader.readBytes());

      if (reader.readBoolean()) {
        long fileId = reader.readVarint();
        int length = reader.readSection().getRemainingBytes();
        locations.put(
            key, new Location(endOffset - reader.getRemainingBytes() - length, length, fileId));
      } else if (databaseKeys.mayContain(key)) {
        locations.put(key, Location.DELETED);
      } else {
        locations.remove(key);
      }
    }
  }

  /** Returns the live map of all logged keys, deletions included. */
  Map<StoreKey, Location> getLocations() {
    return locations;
  }

  /** Returns a sorted copy of one table's keys. Visits the whole index. */
  NavigableMap<StoreKey, Location> copyTable(int tableId) {
    NavigableMap<StoreKey, Location> copy = new TreeMap<>();
    locations.forEach(
        (key, location) -> {
          if (key.tableId() == tableId) {
            copy.put(key, location);
          }
        });
    return copy;
  }
}
