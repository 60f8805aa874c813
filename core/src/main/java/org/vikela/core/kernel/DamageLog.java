package org.vikela.core.kernel;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** The append-only record of what flash damage has cost, which an app shows. */
public final class DamageLog {
  /** An affected item. {@code index} counts from 1. */
  public record Entry(long index, long detectedWallMillis, DamagedItem item) {}

  /**
   * The sums since the store was created.
   *
   * @param lostItemCount the entries whose items are not recoverable
   */
  public record Totals(long entryCount, long lostItemCount, long lostRowCount) {}

  /** The store dropped {@code rowCount} damaged rows. */
  public record RowsLost(int rowCount) implements AuditEvent {}

  private static final Table TABLE = new Table(7, "damage_log");
  private static final long TOTALS_INDEX = 0;
  private static final int ENTRY_COUNT_TAG = 1;
  private static final int LOST_ITEM_COUNT_TAG = 2;
  private static final int LOST_ROW_COUNT_TAG = 3;
  private static final int TIME_TAG = 4;
  private static final int KIND_TAG = 5;
  private static final int ID_TAG = 6;
  private static final int RECOVERABLE_TAG = 7;

  private final Kernel kernel;
  private final Transaction transaction;

  public DamageLog(Kernel kernel) {
    this.kernel = kernel;
    transaction = kernel.getTransaction();
  }

  /** Replaces the store's records by entries. The device calls this after all features load. */
  public void recordLostRows() {
    LostRows lostRows = transaction.getLostRows();
    Set<DamagedItem> items = lostRows.listItems();
    if (items.isEmpty()) {
      return;
    }
    lostRows.deleteRecords(transaction);
    if (lostRows.getRowCount() > 0) {
      transaction.audit(new RowsLost(lostRows.getRowCount()));
    }
    Totals totals = readTotals();
    long index = totals.entryCount();
    for (DamagedItem item : items) {
      putRow(
          ++index,
          new FieldWriter()
              .writeLong(TIME_TAG, kernel.getClock().getReading().wallMillis())
              .writeString(KIND_TAG, item.kind().name())
              .writeString(ID_TAG, item.id())
              .writeBoolean(RECOVERABLE_TAG, item.recoverable()));
    }
    long lostItemCount = items.stream().filter(item -> !item.recoverable()).count();
    putRow(
        TOTALS_INDEX,
        new FieldWriter()
            .writeVarint(ENTRY_COUNT_TAG, index)
            .writeVarint(LOST_ITEM_COUNT_TAG, totals.lostItemCount() + lostItemCount)
            .writeVarint(LOST_ROW_COUNT_TAG, totals.lostRowCount() + lostRows.getRowCount()));
  }

  public Totals readTotals() {
    FieldReader row = readRow(TOTALS_INDEX);
    return new Totals(
        row.getVarint(ENTRY_COUNT_TAG, 0),
        row.getVarint(LOST_ITEM_COUNT_TAG, 0),
        row.getVarint(LOST_ROW_COUNT_TAG, 0));
  }

  /** Returns up to {@code limit} entries with an index above {@code afterIndex}, oldest first. */
  public List<Entry> readEntries(long afterIndex, int limit) {
    List<Entry> entries = new ArrayList<>();
    long entryCount = readTotals().entryCount();
    for (long index = afterIndex; index < entryCount && entries.size() < limit; ) {
      FieldReader row = readRow(++index);
      // Later damage may have cost this row too.
      if (row.hasField(KIND_TAG)) {
        DamagedItem.Kind kind = DamagedItem.Kind.valueOf(row.getString(KIND_TAG));
        DamagedItem item =
            new DamagedItem(kind, row.getString(ID_TAG), row.getBoolean(RECOVERABLE_TAG));
        entries.add(new Entry(index, row.getLong(TIME_TAG), item));
      }
    }
    return entries;
  }

  private FieldReader readRow(long index) {
    byte[] row = transaction.get(TABLE, encodeKey(index));
    return new FieldReader(row == null ? new byte[0] : row);
  }

  private void putRow(long index, FieldWriter row) {
    transaction.put(TABLE, encodeKey(index), row.toByteArray());
  }

  private static byte[] encodeKey(long index) {
    return new ByteWriter(Long.BYTES).writeLong(index).toByteArray();
  }
}
