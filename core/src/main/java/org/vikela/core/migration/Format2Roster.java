package org.vikela.core.migration;

import org.vikela.core.kernel.Transaction;

/**
 * Deletes the times by which format 2 ordered the withdrawals of handsets, and converts the {@link
 * ForkedWithdrawals}.
 */
final class Format2Roster implements RowConverter {
  private static final byte WITHDRAWAL_TIME_PREFIX = 4;

  @Override
  public void convertRows(Conversion conversion) {
    Transaction transaction = conversion.getTransaction();
    ForkedWithdrawals withdrawals = new ForkedWithdrawals();
    conversion.scanOldRows(
        ForkedWithdrawals.ROSTER_STATE,
        (key, row) -> {
          withdrawals
              .convertRow(key, row)
              .forEach(
                  write -> transaction.writeDeferred(write.table(), write.key(), write.value()));
          if (key[0] == WITHDRAWAL_TIME_PREFIX) {
            transaction.delete(ForkedWithdrawals.ROSTER_STATE, key);
          }
        });
  }
}
