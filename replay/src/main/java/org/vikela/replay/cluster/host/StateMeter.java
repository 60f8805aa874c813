package org.vikela.replay.cluster.host;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.vikela.core.platform.WriteBatch;
import org.vikela.replay.handset.StateTables;
import org.vikela.runtime.store.SqliteStore;

/**
 * The size of a store's state tables, kept current without reading the disk. It takes about 24
 * bytes of heap a row, and identifies a row by a 64-bit hash.
 */
final class StateMeter {
  private final Long2IntOpenHashMap rowBytesByHash = new Long2IntOpenHashMap();
  private long stateBytes;

  /** Scans {@code store}. */
  StateMeter(SqliteStore store) {
    store.scanValueLengths(
        (key, length) -> recordRow(key.tableId(), key.bytes(), key.bytes().length + length));
  }

  long getStateBytes() {
    return stateBytes;
  }

  void recordWrite(WriteBatch.Write write) {
    byte[] value = write.value();
    recordRow(
        write.table().id(), write.key(), value == null ? 0 : write.key().length + value.length);
  }

  private void recordRow(int tableId, byte[] key, int rowBytes) {
    if (tableId == RunRow.TABLE.id() || !StateTables.isState(tableId)) {
      return;
    }
    long hash = tableId;
    for (byte keyByte : key) {
      hash = HashCommon.mix(hash) + keyByte;
    }
    int previousBytes =
        rowBytes == 0 ? rowBytesByHash.remove(hash) : rowBytesByHash.put(hash, rowBytes);
    stateBytes += rowBytes - previousBytes;
  }
}
