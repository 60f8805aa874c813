package org.vikela.core.migration;

import org.vikela.core.identity.Member;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteWriter;

/**
 * Deletes the times by which format 2 ordered the withdrawals of handsets, and stores the
 * withdrawals of a fork as ordinary entries.
 */
final class Format2Roster implements RowConverter {
  private static final Table ROSTER_STATE = new Table(8, "roster_state");
  private static final Table ROSTER_ENTRIES = new Table(2, "roster_update");
  private static final byte FORKED_WITHDRAWAL_PREFIX = 3;
  private static final byte WITHDRAWAL_TIME_PREFIX = 4;

  /** The row number of an entry of format 2 is its version. */
  private int lastRowNumber = Member.MAX_VERSION;

  @Override
  public void convertRows(Conversion conversion) {
    conversion.scanOldRows(
        ROSTER_STATE,
        (key, row) -> {
          if (key[0] == FORKED_WITHDRAWAL_PREFIX) {
            byte[] rowKey = new ByteWriter().writeInt(++lastRowNumber).toByteArray();
            conversion.getTransaction().put(ROSTER_ENTRIES, rowKey, row);
          }
          if (key[0] == FORKED_WITHDRAWAL_PREFIX || key[0] == WITHDRAWAL_TIME_PREFIX) {
            conversion.getTransaction().delete(ROSTER_STATE, key);
          }
        });
  }
}
