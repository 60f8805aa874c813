package org.vikela.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.runtime.store.port.DamagedFileException;
import org.vikela.runtime.store.port.FilePort;
import org.vikela.runtime.store.port.SqlConnection;
import org.vikela.runtime.store.port.StorePorts;

/**
 * Reads a store that release 0.3.0 or an earlier one wrote. Its database has one table of rows with
 * no checksums. Each log record is a salt, a length, a chained CRC-32C and the rows.
 */
final class Format1Store implements StoreReader, Closeable {
  /** A null {@code value} is a deletion. */
  private record StoredValue(long fileId, byte @Nullable [] value) {}

  private static final int USER_VERSION_OFFSET = 60;
  private static final int RECORD_HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;
  private static final int CRC32C_POLYNOMIAL = 0x82f63b78;
  private static final String SELECT_ROWS =
      "SELECT file_id, value, table_id, key FROM entry WHERE ";

  private final SqlConnection connection;
  private final ChunkFiles chunkFiles;
  private final NavigableMap<StoreKey, StoredValue> loggedRows = new TreeMap<>();
  private final List<StoreKey> undecodableKeys = new ArrayList<>();
  private final boolean isSalvaged;
  private boolean hasLostRows;

  /** Opens the store in {@code directory}. A damaged database is copied to {@code salvageFile}. */
  Format1Store(StorePorts ports, Path directory, Path salvageFile) throws IOException {
    chunkFiles = new ChunkFiles(ports.files(), directory);
    Path database = directory.resolve(Database.FILE_NAME);
    OptionalLong salt = verifyDatabase(ports, database);
    isSalvaged = !salt.isPresent();
    connection = ports.sql().openConnection(isSalvaged ? salvageFile : database);
    try (FilePort.Handle log =
        ports.files().openFile(directory.resolve(CommitLog.FILE_NAME), true)) {
      if (isSalvaged) {
        try (FilePort.Handle damaged = ports.files().openFile(database, false)) {
          Format1Salvage.copyRows(damaged, connection);
        }
      }
      // If the log's records have been checkpointed, they only repeat the database's values.
      readLog(
          log,
          salt.orElse(ByteBuffer.wrap(new SectorReader(log).readBytes(0, Long.BYTES)).getLong()));
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }

  /** The schema and the version are in different sectors, so either identifies the format. */
  static boolean isFormat1(FilePort files, Path directory) throws IOException {
    Path database = directory.resolve(Database.FILE_NAME);
    if (!Files.exists(database)) {
      return false;
    }
    try (FilePort.Handle file = files.openFile(database, false)) {
      byte[] page = new SectorReader(file).readBytes(0, Format2Database.PAGE_BYTES);
      String schema = new String(page, StandardCharsets.ISO_8859_1);
      return schema.contains("entry_by_key")
          || (ByteBuffer.wrap(page).getInt(USER_VERSION_OFFSET) == 1
              && DatabaseHeader.findLatest(file) == null
              && !schema.contains("entry_mirror"));
    }
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    try {
      StoredValue stored = loggedRows.get(new StoreKey(table.id(), key));
      if (stored == null) {
        List<byte[][]> rows =
            connection.queryRows(SELECT_ROWS + "table_id = ? AND key = ?", (long) table.id(), key);
        return rows.isEmpty() ? null : readValue(parseInteger(rows.get(0)[0]), rows.get(0)[1]);
      }
      return readValue(stored.fileId(), stored.value());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
    try {
      scanRows(
          table.id(),
          table.id() + 1,
          (key, fileId, value) -> convertRow(key, readValue(fileId, value), visitor));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Visits, in key order, the rows from {@code firstTableId} and below {@code endTableId}. */
  void scanRows(int firstTableId, int endTableId, RowSource.Visitor visitor) throws IOException {
    StoreKey startKey = new StoreKey(firstTableId, Row.NO_BYTES);
    List<byte[][]> batch;
    do {
      batch =
          connection.queryRows(
              SELECT_ROWS
                  + "(table_id, key) >= (?, ?) AND table_id < ? ORDER BY table_id, key LIMIT 32",
              (long) startKey.tableId(),
              startKey.bytes(),
              (long) endTableId);
      for (byte[][] columns : batch) {
        StoreKey key = new StoreKey((int) parseInteger(columns[2]), columns[3]);
        Database.requireIntact(key.compareTo(startKey) >= 0);
        visitLoggedRows(startKey, key, visitor);
        StoredValue stored = new StoredValue(parseInteger(columns[0]), columns[1]);
        visitValue(key, loggedRows.getOrDefault(key, stored), visitor);
        startKey = new StoreKey(key.tableId(), KeyEncoding.getNextKey(key.bytes()));
      }
    } while (!batch.isEmpty());
    visitLoggedRows(startKey, new StoreKey(endTableId, Row.NO_BYTES), visitor);
  }

  ChunkFiles getChunkFiles() {
    return chunkFiles;
  }

  /** Returns the keys of the rows that the scans so far have skipped. */
  List<StoreKey> getUndecodableKeys() {
    return undecodableKeys;
  }

  /** Returns whether damage may have cost rows whose keys are unknown. */
  boolean hasLostRows() {
    return isSalvaged || hasLostRows;
  }

  @Override
  public void close() throws IOException {
    connection.close();
  }

  /** Returns the salt of the log's records, or nothing if the database is damaged. */
  private static OptionalLong verifyDatabase(StorePorts ports, Path database) throws IOException {
    try (SqlConnection connection = ports.sql().openConnection(database)) {
      Format2Database.runCheck(connection, "integrity_check");
      return OptionalLong.of(connection.queryLong("SELECT salt FROM commit_log"));
    } catch (DamagedFileException e) {
      return OptionalLong.empty();
    }
  }

  /** With no checksums, only its decoder can find that a value is damaged. */
  private void convertRow(
      StoreKey key, byte @Nullable [] value, BiConsumer<byte[], byte[]> converter) {
    if (value == null) {
      undecodableKeys.add(key);
      return;
    }
    try {
      converter.accept(key.bytes(), value);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      undecodableKeys.add(key);
    }
  }

  private void visitLoggedRows(StoreKey startKey, StoreKey endKey, RowSource.Visitor visitor)
      throws IOException {
    for (Map.Entry<StoreKey, StoredValue> row : loggedRows.subMap(startKey, endKey).entrySet()) {
      visitValue(row.getKey(), row.getValue(), visitor);
    }
  }

  private static void visitValue(StoreKey key, StoredValue stored, RowSource.Visitor visitor)
      throws IOException {
    if (stored.value() != null) {
      visitor.visitRow(key, stored.fileId(), stored.value());
    }
  }

  private byte @Nullable [] readValue(long fileId, byte @Nullable [] value) throws IOException {
    return fileId == Descriptor.NO_FILE ? value : chunkFiles.readFile(fileId);
  }

  private void readLog(FilePort.Handle log, long salt) throws IOException {
    SectorReader reader = new SectorReader(log);
    int previousChecksum = 0;
    boolean followsInvalidRecord = false;
    for (long offset = 0; offset < log.getLength(); ) {
      ByteBuffer header = ByteBuffer.wrap(reader.readBytes(offset, RECORD_HEADER_BYTES));
      int length = header.getInt(Long.BYTES);
      int checksum = header.getInt(Long.BYTES + Integer.BYTES);
      offset += RECORD_HEADER_BYTES;
      if (header.getLong() != salt || length < 0 || length > log.getLength() - offset) {
        followsInvalidRecord = true;
        offset = findSalt(log, salt, offset - RECORD_HEADER_BYTES + 1);
        previousChecksum = checksum;
        continue;
      }
      byte[] payload = reader.readBytes(offset, length);
      ByteWriter covered = new ByteWriter().writeInt(previousChecksum).writeInt(length);
      if (computeCrc32c(covered.writeRaw(payload).toByteArray()) == checksum) {
        hasLostRows = followsInvalidRecord;
        indexRows(new ByteReader(payload));
      } else {
        followsInvalidRecord = true;
      }
      previousChecksum = checksum;
      offset += length;
    }
  }

  /** Returns the first offset of {@code salt} from {@code startOffset}, or the log's length. */
  private static long findSalt(FilePort.Handle log, long salt, long startOffset)
      throws IOException {
    SectorReader reader = new SectorReader(log);
    // A salt of 0 was read from a log with no records, and would match all unused space.
    for (long offset = startOffset;
        salt != 0 && offset < log.getLength();
        offset += Format2Database.PAGE_BYTES) {
      ByteBuffer block =
          ByteBuffer.wrap(reader.readBytes(offset, Format2Database.PAGE_BYTES + Long.BYTES));
      for (int index = 0; index < Format2Database.PAGE_BYTES; index++) {
        if (block.getLong(index) == salt) {
          return offset + index;
        }
      }
    }
    return log.getLength();
  }

  private void indexRows(ByteReader payload) {
    while (payload.hasRemaining()) {
      loggedRows.put(
          new StoreKey(payload.readBounded(Integer.MAX_VALUE), payload.readBytes()),
          payload.readBoolean()
              ? new StoredValue(payload.readVarint(), payload.readBytes())
              : new StoredValue(Descriptor.NO_FILE, null));
    }
  }

  /** The JDK's {@code CRC32C} is above Android API 26. */
  private static int computeCrc32c(byte[] bytes) {
    int remainder = -1;
    for (byte next : bytes) {
      remainder ^= next & 0xff;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        remainder = (remainder >>> 1) ^ (CRC32C_POLYNOMIAL & -(remainder & 1));
      }
    }
    return ~remainder;
  }

  /** SQLite converts an INTEGER to a BLOB of its decimal digits. */
  private static long parseInteger(byte[] column) {
    return Long.parseLong(new String(column, UTF_8));
  }
}
