package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreKey;
import org.vikela.runtime.store.port.DamagedFileException;
import org.vikela.runtime.store.port.FilePort;
import org.vikela.runtime.store.port.SqlConnection;
import org.vikela.runtime.store.port.StorePorts;

/**
 * Copies what is intact in a damaged {@link Format2Database} to a new file, which then replaces it
 * atomically. The header's digest tells which key table is whole. A row whose blob is lost keeps
 * its descriptor, so the caller finds and names it.
 */
final class Format2Salvage {
  /** The offset of the page count in SQLite's file header; with 0 it uses the file's length. */
  private static final int PAGE_COUNT_OFFSET = 28;

  /**
   * What a scan of one key table found.
   *
   * @param stopKey the last key before SQLite failed, or null if the scan reached the end
   */
  private record TableScan(long digest, @Nullable StoreKey stopKey) {}

  private final StorePorts ports;
  private final Path file;
  private final Path stagingFile;

  Format2Salvage(StorePorts ports, Path directory) {
    this.ports = ports;
    file = directory.resolve(Database.FILE_NAME);
    stagingFile = directory.resolve(DatabaseCreator.STAGING_FILE_NAME);
  }

  /** Rebuilds the database. {@code logSalt} is used if its header is lost. */
  void rebuildDatabase(long logSalt) throws IOException {
    ports.files().deleteFile(stagingFile);
    try {
      try (Format2Database target = new Format2Database(ports.sql(), stagingFile);
          FilePort.Handle damaged = ports.files().openFile(file, true)) {
        target.createSchema();
        restoreSchemaPage(damaged);
        try (SqlConnection source = ports.sql().openConnection(file)) {
          Format2Header header = findHeader(source);
          target.runTransaction(
              header == null ? logSalt : header.logSalt(),
              () -> copyRows(source, header, new RecordScanner(damaged), target));
        }
      }
      replaceDatabase();
    } finally {
      ports.files().deleteFile(stagingFile);
    }
  }

  /** Every database has the same schema and root pages, so the new file's first page fits. */
  private void restoreSchemaPage(FilePort.Handle damaged) throws IOException {
    try (FilePort.Handle template = ports.files().openFile(stagingFile, false)) {
      byte[] page = template.readBytes(0, Format2Database.PAGE_BYTES);
      damaged.writeBytes(0, ByteBuffer.wrap(page).putInt(PAGE_COUNT_OFFSET, 0).array());
    }
  }

  private void replaceDatabase() throws IOException {
    ports.files().deleteFile(file.resolveSibling(Format2Database.JOURNAL_FILE_NAME));
    ports.files().moveFile(stagingFile, file);
    ports.files().syncDirectory(DurableFiles.getParent(file));
  }

  private void copyRows(
      SqlConnection source,
      @Nullable Format2Header header,
      RecordScanner scanner,
      Format2Database target)
      throws IOException {
    boolean hasAllKeys = copyDescriptors(source, header, scanner, target);
    scanner.scanBlobs(
        (encodedKey, valueLength, reader) -> {
          Row row = target.findRow(KeyEncoding.decodeKey(encodedKey));
          if (row != null
              && row.descriptor().isBlob()
              && row.descriptor().length() == valueLength) {
            byte[] value = reader.readValue();
            if (row.descriptor().matchesValue(value)) {
              target.writeBlob(row, value);
            }
          }
        });
    for (Row row :
        Row.listDamageRows(hasAllKeys ? StoreDamage.REPAIRED : StoreDamage.UNKNOWN_ROWS)) {
      target.writeRow(row);
    }
    if (!hasAllKeys) {
      DurableFiles.keepDamagedFile(file);
    }
  }

  /** Returns whether {@code target} then has exactly the keys and descriptors that were stored. */
  private static boolean copyDescriptors(
      SqlConnection source,
      @Nullable Format2Header header,
      RecordScanner scanner,
      Format2Database target)
      throws IOException {
    TableScan primary = scanTable(source, KeyTable.PRIMARY, row -> {});
    TableScan mirror = scanTable(source, KeyTable.MIRROR, row -> {});
    RowVisitor copier = row -> copyIfNewer(row, target);
    if (header != null && mirror.digest() == header.digest()) {
      scanTable(source, KeyTable.MIRROR, copier);
    } else if (header != null && primary.digest() == header.digest()) {
      scanTable(source, KeyTable.PRIMARY, copier);
    } else {
      scanTable(source, KeyTable.PRIMARY, copier);
      scanTable(source, KeyTable.MIRROR, copier);
      copyUnreachedRows(scanner, primary.stopKey(), mirror.stopKey(), copier);
    }
    return header != null
        ? target.getHeader().digest() == header.digest()
        : primary.stopKey() == null && primary.equals(mirror);
  }

  /** Searches the file's bytes for the keys that neither table's scan reached. */
  private static void copyUnreachedRows(
      RecordScanner scanner,
      @Nullable StoreKey primaryStopKey,
      @Nullable StoreKey mirrorStopKey,
      RowVisitor copier)
      throws IOException {
    if (primaryStopKey == null || mirrorStopKey == null) {
      return;
    }
    StoreKey stopKey = Collections.max(List.of(primaryStopKey, mirrorStopKey));
    scanner.scanDescriptors(
        (encodedKey, valueLength, reader) -> {
          Row row =
              valueLength > 2 * Descriptor.MAX_INLINE_BYTES
                  ? null
                  : KeyTable.decodeRow(encodedKey, reader.readValue());
          if (row != null && row.key().compareTo(stopKey) > 0) {
            copier.visitRow(row);
          }
        });
  }

  private static void copyIfNewer(Row row, Format2Database target) throws IOException {
    Row copied = target.findRow(row.key());
    if (copied == null || copied.descriptor().position() < row.descriptor().position()) {
      target.writeDescriptor(row);
    }
  }

  /** Visits the intact rows of {@code table} that are in ascending key order. */
  private static TableScan scanTable(SqlConnection source, KeyTable table, RowVisitor visitor)
      throws IOException {
    byte[] endKey = KeyEncoding.encodeFirstKey(KeyEncoding.END_TABLE_ID);
    StoreKey lastKey = new StoreKey(0, Row.NO_BYTES);
    long digest = 0;
    while (true) {
      StoreKey previousKey = lastKey;
      List<byte[][]> batch;
      try {
        batch =
            table.readBatch(source, KeyEncoding.getNextKey(KeyEncoding.encodeKey(lastKey)), endKey);
      } catch (DamagedFileException e) {
        return new TableScan(digest, lastKey);
      }
      for (byte[][] columns : batch) {
        Row row = KeyTable.decodeRow(columns[0], columns[1]);
        if (row != null && row.key().compareTo(lastKey) > 0) {
          visitor.visitRow(row);
          digest += KeyTable.computeDigest(row.descriptor());
          lastKey = row.key();
        }
      }
      if (lastKey.equals(previousKey)) {
        return new TableScan(digest, batch.isEmpty() ? null : lastKey);
      }
    }
  }

  private static @Nullable Format2Header findHeader(SqlConnection source) throws IOException {
    try {
      return Format2Header.read(source);
    } catch (DamagedFileException e) {
      return null;
    }
  }
}
