package org.vikela.runtime.store;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.vikela.core.StoreEncryption;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Rewrites the file content that earlier releases stored as plaintext, in place and in key order.
 * Each commit stores its last key, so the next start resumes an interrupted pass.
 */
public final class ContentEncrypter {
  /** One row: the table id and key of the last rewritten row, or no bytes once all are. */
  static final Table CURSOR = new Table(111, "content_encryption");

  private static final byte[] CURSOR_KEY = {0};
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final SqliteStore store;
  private @Nullable NavigableSet<StoreKey> contentKeys;

  /** The device must have converted {@code store}, so that earlier releases refuse it. */
  public ContentEncrypter(SqliteStore store) {
    this.store = store;
  }

  /** Commits the next rows, and returns whether all content is encrypted. */
  public boolean encryptBatch() {
    byte[] cursor = store.get(CURSOR, CURSOR_KEY);
    if (cursor != null && cursor.length == 0) {
      return true;
    }
    NavigableSet<StoreKey> keys = getContentKeys();
    StoreKey key = keys.higher(cursor == null ? new StoreKey(0, Row.NO_BYTES) : decodeKey(cursor));
    boolean hadContent = cursor != null || key != null;
    List<WriteBatch.Write> writes = new ArrayList<>();
    for (int byteCount = 0; key != null && byteCount < MAX_BATCH_BYTES; key = keys.higher(key)) {
      Table table = Table.ofId(key.tableId());
      byte[] value = store.get(table, key.bytes());
      if (value != null) {
        writes.add(new WriteBatch.Write(table, key.bytes(), value));
        byteCount += value.length;
      }
      cursor = new ByteWriter().writeInt(key.tableId()).writeRaw(key.bytes()).toByteArray();
    }
    boolean finished = key == null;
    writes.add(new WriteBatch.Write(CURSOR, CURSOR_KEY, finished ? Row.NO_BYTES : cursor));
    store.commit(new WriteBatch(writes, List.of(), finished && hadContent));
    return finished;
  }

  /** A row that the device writes after the first call is encrypted already. */
  private NavigableSet<StoreKey> getContentKeys() {
    if (contentKeys == null) {
      NavigableSet<StoreKey> keys = new TreeSet<>();
      store.scanValueLengths(
          (key, length) -> {
            if (StoreEncryption.mayHavePlaintextValues(key.tableId())) {
              keys.add(key);
            }
          });
      contentKeys = keys;
    }
    return contentKeys;
  }

  private static StoreKey decodeKey(byte[] cursor) {
    ByteReader reader = new ByteReader(cursor);
    return new StoreKey(reader.readInt(), reader.readRaw(cursor.length - Integer.BYTES));
  }
}
