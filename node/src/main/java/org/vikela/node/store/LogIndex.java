package org.vikela.node.store;

import java.util.List;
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

  private final NavigableMap<StoreKey, Location> locations = new TreeMap<>();

  static byte[] encodeRows(List<Row> rows) {
    ByteWriter writer = new ByteWriter();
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

  void addRecord(byte[] payload, int payloadOffset) {
    int endOffset = payloadOffset + payload.length;
    for (ByteReader reader = new ByteReader(payload); reader.hasRemaining(); ) {
      StoreKey key = new StoreKey(reader.readBounded(Integer.MAX_VALUE), reader.readBytes());
      Location location = Location.DELETED;
      if (reader.readBoolean()) {
        long fileId = reader.readVarint();
        int length = reader.readSection().getRemainingBytes();
        location = new Location(endOffset - reader.getRemainingBytes() - length, length, fileId);
      }
      locations.put(key, location);
    }
  }

  /** Returns the live map of all logged keys, deletions included. */
  NavigableMap<StoreKey, Location> getLocations() {
    return locations;
  }

  NavigableMap<StoreKey, Location> getTableRange(int firstTableId, int lastTableId) {
    NavigableMap<StoreKey, Location> tail =
        locations.tailMap(new StoreKey(firstTableId, new byte[0]), true);
    return lastTableId == Integer.MAX_VALUE
        ? tail
        : tail.headMap(new StoreKey(lastTableId + 1, new byte[0]), false);
  }
}
