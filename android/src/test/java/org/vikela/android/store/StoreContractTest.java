package org.vikela.android.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.Test;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.annotation.SQLiteMode;
import org.vikela.node.store.JdbcConnection;

/**
 * Runs the JVM's tests that upgrade a store, unchanged, with Android's SQLite classes in place of
 * JDBC.
 */
@RunWith(RobolectricTestRunner.class)
@SQLiteMode(SQLiteMode.Mode.NATIVE)
@Config(shadows = StoreContractTest.ShadowJdbcConnection.class)
public class StoreContractTest {
  private static final AtomicInteger CONNECTION_COUNT = new AtomicInteger();

  @Test
  public void passesTheDriverTest() throws Exception {
    runTests("org.vikela.node.store.JdbcConnectionTest");
  }

  @Test
  public void passesTheStoreTests() throws Exception {
    runTests("org.vikela.runtime.store.SqliteStoreTest");
  }

  @Test
  @Config(sdk = 26)
  public void passesTheDamageTests() throws Exception {
    runTests("org.vikela.runtime.store.Format2DamageTest");
  }

  @Test
  @Config(sdk = 26)
  public void passesThePowerLossTests() throws Exception {
    runTests("org.vikela.runtime.store.StorePowerLossTest");
  }

  /** Robolectric has no JUnit 5 runner, so a launcher runs the class inside the sandbox. */
  private static void runTests(String className) throws ClassNotFoundException {
    CONNECTION_COUNT.set(0);
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(DiscoverySelectors.selectClass(Class.forName(className)))
                .build(),
            listener);
    StringWriter failures = new StringWriter();
    listener.getSummary().printFailuresTo(new PrintWriter(failures));
    assertThat(failures.toString()).isEmpty();
    assertThat(listener.getSummary().getTestsSucceededCount()).isPositive();
    assertThat(CONNECTION_COUNT).hasPositiveValue();
  }

  /** Passes every call to an {@link AndroidSqlConnection}. */
  @Implements(value = JdbcConnection.class, isInAndroidSdk = false)
  public static class ShadowJdbcConnection {
    private AndroidSqlConnection connection;

    @Implementation(methodName = "__constructor__")
    protected void openConnection(Path file) {
      CONNECTION_COUNT.incrementAndGet();
      connection = new AndroidSqlConnection(file);
    }

    @Implementation
    protected void executeStatement(String sql, Object... arguments) throws IOException {
      connection.executeStatement(sql, arguments);
    }

    @Implementation
    protected List<byte[][]> queryRows(String sql, Object... arguments) throws IOException {
      return connection.queryRows(sql, arguments);
    }

    @Implementation
    protected long queryLong(String sql) throws IOException {
      return connection.queryLong(sql);
    }

    @Implementation
    protected void close() {
      connection.close();
    }
  }
}
