package org.vikela.core.migration;

/**
 * Converts one feature's rows from format 2 to format 3. After a crash it runs again on the same
 * rows, with none of its earlier writes, so it needs no cursor and need not be idempotent. Rows
 * that no converter writes or deletes stay as they are. An exception fails the start and changes no
 * row.
 */
@FunctionalInterface
interface RowConverter {
  void convertRows(Conversion conversion);
}
