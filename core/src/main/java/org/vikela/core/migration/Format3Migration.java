package org.vikela.core.migration;

import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.Table;

/**
 * Converts a store from format 3 to format 4. Each step can be repeated, and the last commit
 * changes the format, so the next start finishes an interrupted conversion.
 */
public final class Format3Migration {
  private static final Table COMMIT_HEADER = Format1Tables.COMMIT_HEADER;
  private static final byte[] KEY = {0};

  private Format3Migration() {}

  /** Brings {@code store}, which has at least format 3, to format 4. */
  public static void migrateStore(Store store) {
    byte[] header = store.get(COMMIT_HEADER, KEY);
    if (header != null
        ? header[0] >= Kernel.FORMAT_VERSION
        : !new LostRows(store).affectsAny(COMMIT_HEADER)) {
      return;
    }
    store.raiseFormatVersion();
    BatchWriter writer = new BatchWriter(store);
    writer.deleteRows(SearchIndexConverter.SEARCH_INDEX);
    ForkedWithdrawals withdrawals = new ForkedWithdrawals();
    store.scan(
        ForkedWithdrawals.ROSTER_STATE,
        (key, row) ->
            withdrawals
                .convertRow(key, row)
                .forEach(write -> writer.addWrite(write.table(), write.key(), write.value())));
    if (header != null) {
      header = header.clone();
      header[0] = Kernel.FORMAT_VERSION;
      writer.addWrite(COMMIT_HEADER, KEY, header);
    }
    writer.commitBatch(false);
  }
}
