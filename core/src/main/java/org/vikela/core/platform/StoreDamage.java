package org.vikela.core.platform;

import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * A store's durable record of damage: a row of {@link #TABLE}, which the device reads and deletes
 * when it next loads its state.
 *
 * @param lostKey the row that was dropped, if {@code extent} is {@link Extent#ROW}
 */
public record StoreDamage(Extent extent, @Nullable StoreKey lostKey) {
  public static final Table TABLE = new Table(9, "store_damage");
  public static final StoreDamage REPAIRED = new StoreDamage(Extent.NONE, null);
  public static final StoreDamage UNKNOWN_ROWS = new StoreDamage(Extent.UNKNOWN, null);

  private static final int TABLE_TAG = 1;
  private static final int KEY_TAG = 2;
  private static final int UNKNOWN_TAG = 3;

  /** What the damage cost. */
  public enum Extent {
    /** Nothing: the store had another copy. */
    NONE,
    /** One row, which is now absent. */
    ROW,
    /** Any row may be absent, have an earlier value, or exist again after its deletion. */
    UNKNOWN
  }

  public static StoreDamage ofRow(StoreKey lostKey) {
    return new StoreDamage(Extent.ROW, lostKey);
  }

  public static StoreDamage decode(byte[] row) {
    FieldReader fields = new FieldReader(row);
    if (fields.hasField(KEY_TAG)) {
      return ofRow(
          new StoreKey(fields.getBounded(TABLE_TAG, Integer.MAX_VALUE), fields.getBytes(KEY_TAG)));
    }
    return fields.getBoolean(UNKNOWN_TAG) ? UNKNOWN_ROWS : REPAIRED;
  }

  /** Returns the write that records this under {@code recordId}, which no other record may have. */
  public WriteBatch.Write toWrite(long recordId) {
    FieldWriter fields = new FieldWriter().writeBoolean(UNKNOWN_TAG, extent == Extent.UNKNOWN);
    if (lostKey != null) {
      fields.writeVarint(TABLE_TAG, lostKey.tableId()).writeBytes(KEY_TAG, lostKey.bytes());
    }
    byte[] key = new ByteWriter(Long.BYTES).writeLong(recordId).toByteArray();
    return new WriteBatch.Write(TABLE, key, fields.toByteArray());
  }
}
