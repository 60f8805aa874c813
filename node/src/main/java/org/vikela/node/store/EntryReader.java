package org.vikela.node.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;

/** Reads entries from a database and the chunk files that its rows name. */
final class EntryReader implements StoreReader {
  private static final String SELECT_ONE =
      "SELECT file_id, value FROM entry WHERE table_id = ? AND key = ?";
  private static final String SELECT_TABLE =
      "SELECT file_id, value, key FROM entry WHERE table_id = ? ORDER BY key";

  private final Database database;
  private final ChunkFiles chunkFiles;
  private final Path directory;

  EntryReader(Database database, Path directory) {
    this.database = database;
    this.directory = directory;
    chunkFiles = new ChunkFiles(directory);
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    try {
      PreparedStatement select = database.prepareStatement(SELECT_ONE);
      select.setInt(1, table.id());
      select.setBytes(2, key);
      try (ResultSet rows = select.executeQuery()) {
        return rows.next() ? readValue(rows) : null;
      }
    } catch (SQLException | IOException e) {
      throw wrapFailure(directory, e);
    }
  }

  @Override
  public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
    try (PreparedStatement select = database.prepareUncachedStatement(SELECT_TABLE)) {
      select.setInt(1, table.id());
      try (ResultSet rows = select.executeQuery()) {
        while (rows.next()) {
          byte[] value = readValue(rows);
          if (value != null) {
            visitor.accept(rows.getBytes(3), value);
          }
        }
      }
    } catch (SQLException | IOException e) {
      throw wrapFailure(directory, e);
    }
  }

  static UncheckedIOException wrapFailure(Path directory, Exception cause) {
    return new UncheckedIOException(
        new IOException("store " + directory + ": " + cause.getMessage(), cause));
  }

  private byte @Nullable [] readValue(ResultSet row) throws SQLException, IOException {
    long fileId = row.getLong(1);
    return fileId == 0 ? row.getBytes(2) : chunkFiles.readFile(fileId);
  }
}
