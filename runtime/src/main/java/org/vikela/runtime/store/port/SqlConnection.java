package org.vikela.runtime.store.port;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A connection to a SQLite file. An argument is a {@code Long} or a {@code byte[]}. A method throws
 * {@link DiskFullException} if there is no space, and {@link DamagedFileException} if the file is
 * malformed or has an unreadable sector. A driver must not delete such a file.
 */
public interface SqlConnection extends Closeable {
  /** Opens or creates a database file. */
  @FunctionalInterface
  interface Driver {
    SqlConnection openConnection(Path file) throws IOException;
  }

  /** Runs one statement, and discards any result. */
  void executeStatement(String sql, Object... arguments) throws IOException;

  /** Returns all rows of a result, with each column as a BLOB; NULL becomes an empty array. */
  List<byte[][]> queryRows(String sql, Object... arguments) throws IOException;

  /** Returns the integer in the first row and column. */
  long queryLong(String sql) throws IOException;
}
