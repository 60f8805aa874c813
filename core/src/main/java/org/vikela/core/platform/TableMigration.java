package org.vikela.core.platform;

import java.util.Arrays;
import java.util.List;

/** Converts some tables of a format 1 store, which release 0.3.0 wrote, to their present rows. */
public interface TableMigration {
  /** Receives the rows of the new store. A later row replaces an earlier one with its key. */
  @FunctionalInterface
  interface RowWriter {
    void put(Table table, byte[] key, byte[] value);
  }

  /** Returns a migration that discards {@code tables}, whose state the device can learn again. */
  static TableMigration dropTables(Table... tables) {
    return new TableMigration() {
      @Override
      public List<Table> listReplacedTables() {
        return Arrays.asList(tables);
      }

      @Override
      public void convertRows(StoreReader source, RowWriter target) {}
    };
  }

  /** Returns the format 1 tables whose rows are not copied to the new store as they are. */
  List<Table> listReplacedTables();

  /** Writes the new rows. {@code source} has every format 1 table, and no converted row. */
  void convertRows(StoreReader source, RowWriter target);
}
