package org.vikela.replay.handset;

/** Selects the tables that count as a device's state in {@code peak_state_bytes}. */
public final class StateTables {
  private static final int FIRST_FILE_TABLE_ID = 30;
  private static final int LAST_FILE_TABLE_ID = 49;

  private StateTables() {}

  /** Returns false for file content and the catalog, which the cache and programme size fix. */
  public static boolean isState(int tableId) {
    return tableId < FIRST_FILE_TABLE_ID || tableId > LAST_FILE_TABLE_ID;
  }
}
