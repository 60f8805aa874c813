package org.vikela.replay.handset;

import org.vikela.core.message.note.MessageTables;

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

  /** Returns whether many devices hold equal values in a table. */
  static boolean isReplicated(int tableId) {
    return isFileData(tableId) || tableId == MessageTables.SEALED_NOTE.id();
  }

  private static boolean isFileData(int tableId) {
    return tableId == CATALOG_TABLE_ID
        || (tableId >= FIRST_CONTENT_TABLE_ID && tableId <= LAST_CONTENT_TABLE_ID);
  }
}
