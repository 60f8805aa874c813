package org.vikela.runtime.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreDamagedException;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;

/** Stores as maps, for comparing a real store with a {@link MemoryStore}. */
final class StoreModel {
  static final Table TABLE = new Table(100, "test");

  private static final int KEY_COUNT = 600;

  private StoreModel() {}

  /** Returns all rows but the records of damage. Reads again if the store finds damage. */
  static Map<StoreKey, ByteBuffer> readRows(StoreReader store) {
    Map<StoreKey, ByteBuffer> rows = new TreeMap<>();
    try {
      for (Table table :
          IntStream.rangeClosed(1, TABLE.id()).mapToObj(StoreModel::getTable).toList()) {
        store.scan(
            table, (key, value) -> rows.put(new StoreKey(table.id(), key), ByteBuffer.wrap(value)));
      }
    } catch (StoreDamagedException e) {
      return readRows(store);
    }
    rows.keySet().removeIf(key -> key.tableId() == StoreDamage.TABLE.id());
    return rows;
  }

  static Table getTable(int tableId) {
    return new Table(tableId, "test");
  }

  static List<StoreDamage> listDamage(StoreReader store) {
    List<StoreDamage> damage = new ArrayList<>();
    store.scan(StoreDamage.TABLE, (key, row) -> damage.add(StoreDamage.decode(row)));
    return damage;
  }

  /** Returns deletions, inline values, blobs, blobs longer than a page and, rarely, a chunk. */
  static WriteBatch createRandomBatch(Random random) {
    List<WriteBatch.Write> writes = new ArrayList<>();
    for (int key : random.ints(0, KEY_COUNT).distinct().limit(1L + random.nextInt(12)).toArray()) {
      int percentile = random.nextInt(100);
      int maxLength =
          percentile < 70 ? Descriptor.MAX_INLINE_BYTES : percentile < 98 ? 3_000 : 150_000;
      byte[] value = new byte[random.nextInt(maxLength)];
      random.nextBytes(value);
      writes.add(createWrite(key, percentile < 20 ? null : value));
    }
    return new WriteBatch(writes, List.of());
  }

  static WriteBatch.Write createWrite(int key, byte[] value) {
    return new WriteBatch.Write(
        TABLE, ByteBuffer.allocate(Integer.BYTES).putInt(key).array(), value);
  }

  static void putValue(Store store, int key, byte[] value) {
    store.commit(new WriteBatch(List.of(createWrite(key, value)), List.of()));
  }
}
