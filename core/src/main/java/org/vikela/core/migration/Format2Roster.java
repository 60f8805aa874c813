package org.vikela.core.migration;

import org.vikela.core.platform.Table;

/** Deletes the times by which format 2 ordered catalog entries and withdrawals of handsets. */
final class Format2Roster implements RowConverter {
  private static final Table RELEASE_TIMES = new Table(48, "catalog_release_time");
  private static final Table ROSTER_STATE = new Table(8, "roster_state");
  private static final byte WITHDRAWAL_TIME_PREFIX = 4;

  @Override
  public void convertRows(Conversion conversion) {
    conversion.dropTable(RELEASE_TIMES);
    conversion.scanOldRows(
        ROSTER_STATE,
        (key, row) -> {
          if (key[0] == WITHDRAWAL_TIME_PREFIX) {
            conversion.getTransaction().delete(ROSTER_STATE, key);
          }
        });
  }
}
