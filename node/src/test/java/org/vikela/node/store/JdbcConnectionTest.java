package org.vikela.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.runtime.store.port.DiskFullException;
import org.vikela.runtime.store.port.SqlConnection;

class JdbcConnectionTest {
  private static final String INSERT = "INSERT INTO sample VALUES (?)";

  @Test
  void fullDatabaseRefusesAWriteAndRecovers(@TempDir Path directory) throws IOException {
    try (SqlConnection connection =
        JdbcConnection.PORTS.sql().openConnection(directory.resolve("store.db"))) {
      connection.executeStatement("CREATE TABLE sample (value BLOB)");
      connection.executeStatement("PRAGMA max_page_count = 10");
      assertThatThrownBy(() -> connection.executeStatement(INSERT, new byte[100_000]))
          .isInstanceOf(DiskFullException.class);

      connection.executeStatement("PRAGMA max_page_count = 100");
      connection.executeStatement(INSERT, new byte[100_000]);
      assertThat(connection.queryLong("SELECT count(*) FROM sample")).isOne();
    }
  }
}
