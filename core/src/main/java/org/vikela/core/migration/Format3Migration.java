package org.vikela.core.migration;

import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteWriter;

/**
 * Converts a store from format 3 to format 4. Each step can be repeated, and the last commit
 * changes the format, so the next start finishes an interrupted conversion.
 */
public final class Format3Migration {
  private static final Table COMMIT_HEADER = Format1Tables.COMMIT_HEADER;
  private static final Table ROSTER_ENTRIES = new Table(2, "roster_update");
  private static final Table ROSTER_STATE = new Table(8, "roster_state");
  private static final Table SEARCH_INDEX = new Table(69, "search_index");
  private static final byte[] KEY = {0};
  private static final byte FORKED_WITHDRAWAL_PREFIX = 3;

  private final Store store;
  private final BatchWriter writer;

  /** The row number of an entry of format 3 is its version. */
  private int lastRowNumber = Member.MAX_VERSION;

  private Format3Migration(Store store) {
    this.store = store;
    writer = new BatchWriter(store);
  }

  /** Brings {@code store}, which has at least format 3, to format 4. */
  public static void migrateStore(Store store) {
    byte[] header = store.get(COMMIT_HEADER, KEY);
    if (header != null
        ? header[0] < Kernel.FORMAT_VERSION
        : new LostRows(store).affectsAny(COMMIT_HEADER)) {
      new Format3Migration(store).convertRows();
    }
  }

  private void convertRows() {
    store.raiseFormatVersion();
    // The pages have another encoding. The host indexes the notes again.
    writer.deleteRows(SEARCH_INDEX);
    store.scan(ROSTER_STATE, this::moveForkedWithdrawal);
    byte[] header = store.get(COMMIT_HEADER, KEY);
    if (header != null) {
      header = header.clone();
      header[0] = Kernel.FORMAT_VERSION;
      writer.addWrite(COMMIT_HEADER, KEY, header);
    }
    writer.commitBatch(false);
  }

  /** Stores a withdrawal from another branch of the roster as an ordinary entry. */
  private void moveForkedWithdrawal(byte[] key, byte[] row) {
    if (key[0] == FORKED_WITHDRAWAL_PREFIX) {
      writer.addWrite(
          ROSTER_ENTRIES, new ByteWriter().writeInt(++lastRowNumber).toByteArray(), row);
      writer.addWrite(ROSTER_STATE, key, null);
    }
  }
}
