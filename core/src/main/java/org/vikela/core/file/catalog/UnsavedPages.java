package org.vikela.core.file.catalog;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;

/**
 * The received pages, or the marks of their alerts, that no commit has stored. An app may have
 * listed their entries, so they outlive the reload after a failed commit. They then stay out of
 * commits, which they could keep from freeing space, until there is spare space or a later page
 * needs them.
 */
public final class UnsavedPages {
  private final Kernel kernel;
  private final Table table;
  private final Map<StoreKey, byte[]> rows;
  private boolean inTransaction;

  public UnsavedPages(Kernel kernel, Table table) {
    this.kernel = kernel;
    this.table = table;
    rows = kernel.getHistory().getUnsavedRows(table);
    kernel.addCommitListener(this::onCommit);
  }

  /** Returns a mutable view. */
  public Map<StoreKey, byte[]> getRows() {
    return rows;
  }

  byte @Nullable [] findRow(byte[] key) {
    byte[] row = rows.get(new StoreKey(table.id(), key));
    return row != null ? row : kernel.getTransaction().get(table, key);
  }

  /** Adds {@code row} to the next commit, with the unsaved pages that may precede it. */
  public void writeRow(byte[] key, byte[] row) {
    rows.put(new StoreKey(table.id(), key), row);
    if (inTransaction) {
      kernel.getTransaction().writeDeferred(table, key, row);
    } else {
      writeRows();
    }
  }

  private void onCommit() {
    if (inTransaction) {
      rows.clear();
      inTransaction = false;
    } else if (!rows.isEmpty() && kernel.hasSpareSpace()) {
      writeRows();
    }
  }

  private void writeRows() {
    rows.forEach((key, row) -> kernel.getTransaction().writeDeferred(table, key.bytes(), row));
    inTransaction = true;
  }
}
