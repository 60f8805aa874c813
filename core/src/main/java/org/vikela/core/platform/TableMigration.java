package org.vikela.core.platform;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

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

  /**
   * Returns a migration that copies the rows of {@code table} unchanged, except those for whose key
   * and value {@code decoder} throws.
   */
  static TableMigration copyDecodableRows(Table table, BiConsumer<byte[], byte[]> decoder) {
    return new TableMigration() {
      @Override
      public List<Table> listReplacedTables() {
        return List.of(table);
      }

      @Override
      public void convertRows(StoreReader source, RowWriter target) {
        source.scan(
            table,
            (key, row) -> {
              decoder.accept(key, row);
              target.put(table, key, row);
            });
      }
    };
  }

  /**
   * Returns whether a new row may depend on several old ones, so that a loss has no known extent.
   */
  default boolean aggregatesRows() {
    return false;
  }

  /** Returns the format 1 tables whose rows are not copied to the new store as they are. */
  List<Table> listReplacedTables();

  /**
   * Writes the new rows. {@code source} has every format 1 table, and no converted row. If the
   * visitor of a scan cannot decode a row, the source records that row as lost and continues.
   */
  void convertRows(StoreReader source, RowWriter target);
}
