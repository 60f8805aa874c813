package org.vikela.core.migration;

import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;

/** What a {@link RowConverter} reads and writes. Keys and values are decrypted. */
final class Conversion {
  private final StoreReader oldRows;
  private final StagingStore newRows;
  private final Transaction transaction;
  private final DeviceClock clock;
  private final Function<Store, Membership> membershipLoader;
  private @Nullable Membership membership;

  Conversion(
      StoreReader oldRows,
      StagingStore newRows,
      DeviceClock clock,
      Function<Store, Membership> membershipLoader) {
    this.oldRows = oldRows;
    this.newRows = newRows;
    this.clock = clock;
    this.membershipLoader = membershipLoader;
    transaction = new Transaction(newRows);
  }

  /** Returns the format 2 value of {@code key}, whatever any converter has written. */
  byte @Nullable [] findOldRow(Table table, byte[] key) {
    return oldRows.get(table, key);
  }

  /**
   * Visits the format 2 rows of {@code table}, whatever any converter has written. The order is
   * that of the keys, unless they are encrypted. Writes leave the heap after each row.
   */
  void scanOldRows(Table table, BiConsumer<byte[], byte[]> visitor) {
    oldRows.scan(
        table,
        (key, row) -> {
          visitor.accept(key, row);
          flushWrites();
        });
  }

  /** Deletes every format 2 row of {@code table}, also one that a converter has overwritten. */
  void dropTable(Table table) {
    scanOldRows(table, (key, row) -> transaction.delete(table, key));
  }

  /**
   * Returns the format 3 store so far: the old rows with every converter's writes. A scan of a
   * table below id 1000 holds that table's written rows on the heap.
   */
  Transaction getTransaction() {
    return transaction;
  }

  /** Returns the format 2 rows that damage has removed. The first load sees the same records. */
  LostRows getLostRows() {
    return transaction.getLostRows();
  }

  DeviceClock getClock() {
    return clock;
  }

  /** Returns the roster as the earlier converters left it. Changes to it are not saved. */
  Membership getMembership() {
    if (membership == null) {
      flushWrites();
      membership = membershipLoader.apply(newRows);
    }
    return membership;
  }

  /** Moves the transaction's writes off the heap. A long loop outside a scan calls this. */
  void flushWrites() {
    newRows.commit(transaction.drainBatch());
  }

  void runConverter(RowConverter converter) {
    membership = null;
    converter.convertRows(this);
    flushWrites();
  }
}
