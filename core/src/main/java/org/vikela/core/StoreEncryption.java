package org.vikela.core;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.vikela.core.file.FileInspector;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.migration.MigrationTables;
import org.vikela.core.platform.StoreDamage;

/** Which parts of a row a host encrypts at rest. A new table has plain keys and secret values. */
public final class StoreEncryption {
  /** What {@code inspect} decodes without a key, and the chunk hashes of files. */
  private static final BitSet PLAINTEXT_TABLE_IDS = new BitSet();

  private static final BitSet CONTENT_TABLE_IDS = new BitSet();

  static {
    Stream.of(
            List.of(StoreDamage.TABLE, MessageTables.COPY, MessageTables.HELD_BACK),
            FileInspector.listPublicTables())
        .flatMap(List::stream)
        .forEach(table -> PLAINTEXT_TABLE_IDS.set(table.id()));
    FileInspector.listContentTables().forEach(table -> CONTENT_TABLE_IDS.set(table.id()));
  }

  private StoreEncryption() {}

  public static boolean hasSecretValues(int tableId) {
    return !PLAINTEXT_TABLE_IDS.get(tableId);
  }

  /**
   * Returns whether the table holds file content, which earlier releases did not encrypt. The
   * device verifies such a value by its hash, so it needs no authentication.
   */
  public static boolean mayHavePlaintextValues(int tableId) {
    return CONTENT_TABLE_IDS.get(tableId);
  }

  /**
   * Returns whether the table's keys are users' text or digests of it. An encrypted store scans
   * such a table in no order.
   */
  public static boolean hasSecretKeys(int tableId) {
    return tableId == MigrationTables.STAGED_WRITE.id()
        || tableId == MessageTables.IDEMPOTENCY_KEY.id()
        || tableId == MessageTables.SHOWN_REQUEST.id();
  }
}
