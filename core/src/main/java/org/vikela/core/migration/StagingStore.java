package org.vikela.core.migration;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A view of a store whose writes leave the rows of format 2 unchanged until {@link #applyWrites}.
 * Writes to the tables that format 3 added need no staging. Its commits are not durable by
 * themselves.
 */
final class StagingStore implements Store {
  private static final Table TABLE = MigrationTables.STAGED_WRITE;

  /** The first byte of a staged value. That of a deletion is empty. */
  private static final int PUT = 1;

  private final Store store;
  private final BatchWriter writer;
  private boolean erasureRequired;

  StagingStore(Store store, BatchWriter writer) {
    this.store = store;
    this.writer = writer;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    if (isNewTable(table.id())) {
      return writer.get(table, key);
    }
    byte[] staged = writer.get(TABLE, encodeKey(table, key));
    return staged == null ? store.get(table, key) : decodeValue(staged);
  }

  @Override
  public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
    writer.commitBatch(false);
    NavigableMap<StoreKey, byte[]> stagedRows = new TreeMap<>();
    if (!isNewTable(table.id())) {
      store.scan(
          TABLE,
          (stagedKey, staged) -> {
            StoreKey key = decodeKey(stagedKey);
            if (key.tableId() == table.id()) {
              stagedRows.put(key, staged);
            }
          });
    }
    store.scan(
        table,
        (key, value) -> {
          boolean isReplaced = writer.get(TABLE, encodeKey(table, key)) != null;
          visitAndRemove(stagedRows.headMap(new StoreKey(table.id(), key), true), visitor);
          if (!isReplaced) {
            visitor.accept(key, value);
          }
        });
    visitAndRemove(stagedRows, visitor);
  }

  @Override
  public void commit(WriteBatch batch) {
    erasureRequired |= batch.requiresErasure();
    for (WriteBatch.Write write : batch.writes()) {
      if (isNewTable(write.table().id())) {
        writer.addWrite(write.table(), write.key(), write.value());
      } else {
        writer.addWrite(TABLE, encodeKey(write.table(), write.key()), encodeValue(write.value()));
      }
      writer.commitFullBatch();
    }
  }

  @Override
  public long getFreeBytes() {
    return store.getFreeBytes();
  }

  boolean isErasureRequired() {
    return erasureRequired;
  }

  /** Deletes what an interrupted conversion wrote. */
  void discardWrites() {
    writer.deleteRows(TABLE);
    MigrationTables.listNewTables().forEach(writer::deleteRows);
  }

  /** Moves each committed write to its table. Both halves of a move are in one commit. */
  void applyWrites() {
    store.scan(
        TABLE,
        (stagedKey, staged) -> {
          StoreKey key = decodeKey(stagedKey);
          writer.addWrite(Table.ofId(key.tableId()), key.bytes(), decodeValue(staged));
          writer.addWrite(TABLE, stagedKey, null);
          writer.commitFullBatch();
        });
  }

  private static boolean isNewTable(int tableId) {
    return tableId >= Table.FIRST_FORMAT_3_ID;
  }

  private static void visitAndRemove(
      Map<StoreKey, byte[]> stagedRows, BiConsumer<byte[], byte[]> visitor) {
    stagedRows.forEach(
        (key, staged) -> {
          byte[] value = decodeValue(staged);
          if (value != null) {
            visitor.accept(key.bytes(), value);
          }
        });
    stagedRows.clear();
  }

  private static byte[] encodeKey(Table table, byte[] key) {
    return new ByteWriter().writeVarint(table.id()).writeRaw(key).toByteArray();
  }

  private static StoreKey decodeKey(byte[] stagedKey) {
    ByteReader reader = new ByteReader(stagedKey);
    int tableId = reader.readBounded(Table.FIRST_FORMAT_3_ID);
    return new StoreKey(tableId, reader.readRaw(reader.getRemainingBytes()));
  }

  private static byte[] encodeValue(byte @Nullable [] value) {
    return value == null
        ? new byte[0]
        : new ByteWriter(1 + value.length).writeByte(PUT).writeRaw(value).toByteArray();
  }

  private static byte @Nullable [] decodeValue(byte[] staged) {
    return staged.length == 0 ? null : Arrays.copyOfRange(staged, 1, staged.length);
  }
}
