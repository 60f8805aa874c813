package org.vikela.runtime.store;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.BitSet;
import org.vikela.core.platform.StoreKey;

/**
 * A 16 KiB Bloom filter of the database's keys, with no false negatives. Most rows are deleted
 * before they reach the database, and the filter spares it those deletions. For a database of more
 * than {@link #MAX_KEY_COUNT} rows it accepts every key.
 */
final class KeyFilter {
  /** Gives 5% false positives. */
  static final int MAX_KEY_COUNT = 16_384;

  private static final int INDEX_BITS = 17;
  private static final int BIT_COUNT = 1 << INDEX_BITS;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final String SELECT_KEYS =
      "SELECT table_id, key FROM entry LIMIT " + MAX_KEY_COUNT;

  private final BitSet bits = new BitSet(BIT_COUNT);
  private int addedCount;

  /** Reads at most {@link #MAX_KEY_COUNT} keys. */
  KeyFilter(Database database) throws SQLException {
    try (ResultSet rows = database.prepareStatement(SELECT_KEYS).executeQuery()) {
      while (rows.next()) {
        addKey(new StoreKey(rows.getInt(1), rows.getBytes(2)));
      }
    }
  }

  void addKey(StoreKey key) {
    long hash = key.hashCode() * HASH_MULTIPLIER;
    bits.set(selectBit(hash, 1));
    bits.set(selectBit(hash, 2));
    addedCount++;
  }

  boolean mayContain(StoreKey key) {
    long hash = key.hashCode() * HASH_MULTIPLIER;
    return isSaturated() || (bits.get(selectBit(hash, 1)) && bits.get(selectBit(hash, 2)));
  }

  /** Deleted keys still count, so a new filter of the same database may not be saturated. */
  boolean isSaturated() {
    return addedCount >= MAX_KEY_COUNT;
  }

  private static int selectBit(long hash, int ordinal) {
    return (int) (hash >>> (Long.SIZE - ordinal * INDEX_BITS)) & (BIT_COUNT - 1);
  }
}
