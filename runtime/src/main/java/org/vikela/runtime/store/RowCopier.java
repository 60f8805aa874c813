package org.vikela.runtime.store;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.TableMigration;
import org.vikela.core.platform.WriteBatch;

/** Fills the new store of a migration, in commits of bounded size. */
final class RowCopier implements TableMigration.RowWriter {
  private static final int MAX_BATCH_BYTES = 256 << 10;

  private final SqliteStore target;
  private List<WriteBatch.Write> writes = new ArrayList<>();
  private int batchBytes;

  /** Random, because the source may have the damage records of an earlier migration. */
  private long damageRecordId = new SecureRandom().nextLong() >>> 2;

  RowCopier(SqliteStore target) {
    this.target = target;
  }

  /**
   * Copies the rows of {@code source}, and links the chunk files that the target can read as they
   * are.
   */
  void copyRows(RowSource source, ChunkFiles sourceFiles, RowCipher sourceCipher)
      throws IOException {
    List<Row> linkedRows = new ArrayList<>();
    Map<StoreKey, Long> secretFileIds = new LinkedHashMap<>();
    source.scanStoredRows(
        (key, fileId, value) -> {
          if (fileId == Descriptor.NO_FILE) {
            copyRow(key, value, sourceCipher);
          } else if (sourceCipher.encryptsValues(key.tableId())
              || target.getCipher().requiresCiphertext(key.tableId())) {
            secretFileIds.put(key, fileId);
          } else {
            linkedRows.addAll(describeFile(key, fileId, sourceFiles));
          }
        });
    // Linked files keep their ids, so they precede the new ones.
    target.importFiles(linkedRows, sourceFiles);
    for (Map.Entry<StoreKey, Long> file : secretFileIds.entrySet()) {
      copyRow(file.getKey(), readWholeFile(file.getValue(), sourceFiles), sourceCipher);
    }
  }

  @Override
  public void put(Table table, byte[] key, byte[] value) {
    writes.add(new WriteBatch.Write(table, key, value));
    batchBytes += key.length + value.length;
    if (batchBytes >= MAX_BATCH_BYTES) {
      commitBatch();
    }
  }

  void putDamage(StoreDamage damage) {
    writes.add(damage.toWrite(damageRecordId++));
  }

  void commitBatch() {
    target.commit(new WriteBatch(writes, List.of()));
    writes = new ArrayList<>();
    batchBytes = 0;
  }

  private void copyRow(StoreKey storedKey, byte @Nullable [] storedValue, RowCipher cipher) {
    byte[] key = cipher.decryptKey(storedKey);
    byte[] value = storedValue == null ? null : cipher.decryptValue(storedKey, storedValue);
    if (key == null || value == null) {
      putDamage(StoreDamage.ofRow(storedKey));
    } else {
      put(Table.ofId(storedKey.tableId()), key, value);
    }
  }

  /** Returns the row that names a chunk file, or those that record its loss. */
  private static List<Row> describeFile(StoreKey key, long fileId, ChunkFiles files)
      throws IOException {
    byte[] content = readWholeFile(fileId, files);
    return content == null
        ? Row.listDamageRows(StoreDamage.ofRow(key))
        : List.of(new Row(key, Row.create(key, content, fileId).descriptor(), Row.NO_BYTES));
  }

  private static byte @Nullable [] readWholeFile(long fileId, ChunkFiles files) throws IOException {
    byte[] content = files.readFile(fileId);
    return content == null || content.length < SqliteStore.MIN_FILE_VALUE_BYTES ? null : content;
  }
}
