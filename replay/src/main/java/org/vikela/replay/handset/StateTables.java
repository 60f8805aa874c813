package org.vikela.replay.handset;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.history.HistoryRecord.StateSampled.TableSize;

/** Classifies the tables of a device's store. Table ids are part of the storage format. */
public final class StateTables {

  private static final int CATALOG_TABLE_ID = 30;
  private static final int FIRST_CONTENT_TABLE_ID = 32;
  private static final int LAST_CONTENT_TABLE_ID = 34;
  private static final int TITLE_STATISTICS_TABLE_ID = 37;

  private StateTables() {}

  /**
   * Returns whether a table counts in {@code peak_state_bytes}: all but files and their catalog.
   */
  public static boolean isState(int tableId) {
    return !isFileData(tableId) && tableId != TITLE_STATISTICS_TABLE_ID;
  }

  /** Reads every table of a device but those of file content. */
  static List<TableSize> measureTables(StoreReader store) {
    List<TableSize> sizes = new ArrayList<>();
    for (int tableId : Table.listCoreIds()) {
      LongSummaryStatistics rowBytes = new LongSummaryStatistics();
      if (tableId == CATALOG_TABLE_ID || !isFileData(tableId)) {
        store.scan(Table.ofId(tableId), (key, value) -> rowBytes.accept(key.length + value.length));
      }
      if (rowBytes.getCount() > 0) {
        sizes.add(new TableSize(tableId, rowBytes.getCount(), rowBytes.getSum()));
      }
    }
    return sizes;
  }

  /** Returns whether many devices hold equal values in a table. */
  static boolean isReplicated(int tableId) {
    return isFileData(tableId) || tableId == MessageTables.SEALED_NOTE.id();
  }

  private static boolean isFileData(int tableId) {
    return tableId == CATALOG_TABLE_ID
        || (tableId >= FIRST_CONTENT_TABLE_ID && tableId <= LAST_CONTENT_TABLE_ID);
  }
}
