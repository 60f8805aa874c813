package org.vikela.node.store;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;
import org.vikela.runtime.store.SystemFiles;
import org.vikela.runtime.store.port.DamagedFileException;
import org.vikela.runtime.store.port.DiskFullException;
import org.vikela.runtime.store.port.SqlConnection;
import org.vikela.runtime.store.port.StorePorts;

/** A {@link SqlConnection} through the JDBC driver, which caches its prepared statements. */
public final class JdbcConnection implements SqlConnection {
  /** The JDBC driver and the operating system's files. */
  public static final StorePorts PORTS = new StorePorts(JdbcConnection::new, new SystemFiles());

  /** The store's statements are fixed and valid, so these errors come from the file's content. */
  private static final Set<SQLiteErrorCode> DAMAGE_CODES =
      EnumSet.of(
          SQLiteErrorCode.SQLITE_CORRUPT,
          SQLiteErrorCode.SQLITE_NOTADB,
          SQLiteErrorCode.SQLITE_ERROR,
          SQLiteErrorCode.SQLITE_CONSTRAINT,
          SQLiteErrorCode.SQLITE_MISMATCH,
          SQLiteErrorCode.SQLITE_TOOBIG,
          SQLiteErrorCode.SQLITE_READONLY,
          SQLiteErrorCode.SQLITE_IOERR_READ,
          SQLiteErrorCode.SQLITE_IOERR_CORRUPTFS);

  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  private JdbcConnection(Path file) throws IOException {
    NativeLibrary.loadLibrary();
    SQLiteConfig config = new SQLiteConfig();
    config.setGetGeneratedKeys(false);
    try {
      connection = config.createConnection("jdbc:sqlite:" + file.toUri());
      // In auto-commit mode the driver runs an extra BEGIN and COMMIT after every statement.
      connection.unwrap(SQLiteConnection.class).getConnectionConfig().setAutoCommit(false);
    } catch (SQLException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void executeStatement(String sql, Object... arguments) throws IOException {
    try {
      PreparedStatement statement = prepareStatement(sql, arguments);
      if (statement.execute()) {
        statement.getResultSet().close();
      }
    } catch (SQLException e) {
      throw translateFailure(sql, e);
    }
  }

  @Override
  public List<byte[][]> queryRows(String sql, Object... arguments) throws IOException {
    List<byte[][]> rows = new ArrayList<>();
    try (ResultSet result = prepareStatement(sql, arguments).executeQuery()) {
      while (result.next()) {
        byte[][] columns = new byte[result.getMetaData().getColumnCount()][];
        for (int index = 0; index < columns.length; index++) {
          columns[index] = Objects.requireNonNullElse(result.getBytes(index + 1), new byte[0]);
        }
        rows.add(columns);
      }
      return rows;
    } catch (SQLException e) {
      throw translateFailure(sql, e);
    }
  }

  @Override
  public long queryLong(String sql) throws IOException {
    try (ResultSet result = prepareStatement(sql).executeQuery()) {
      if (!result.next()) {
        throw new DamagedFileException("'" + sql + "' returned no row");
      }
      return result.getLong(1);
    } catch (SQLException e) {
      throw translateFailure(sql, e);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private PreparedStatement prepareStatement(String sql, Object... arguments) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    for (int index = 0; index < arguments.length; index++) {
      statement.setObject(index + 1, arguments[index]);
    }
    return statement;
  }

  private IOException translateFailure(String sql, SQLException failure) {
    // The driver finalizes a statement that failed.
    statements.remove(sql);
    SQLiteErrorCode primaryCode = SQLiteErrorCode.getErrorCode(failure.getErrorCode());
    if (primaryCode == SQLiteErrorCode.SQLITE_FULL) {
      return new DiskFullException(failure);
    }
    boolean damaged =
        failure instanceof SQLiteException extended
            && (DAMAGE_CODES.contains(primaryCode)
                || DAMAGE_CODES.contains(extended.getResultCode()));
    return damaged
        ? new DamagedFileException(failure.toString())
        : new IOException(failure.getMessage(), failure);
  }
}
