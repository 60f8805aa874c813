package org.vikela.android.fake;

import static org.assertj.core.api.Assertions.assertThat;

import android.content.Context;
import android.os.SystemClock;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.vikela.android.Handset;
import org.vikela.android.store.MemoryKeystore;
import org.vikela.android.store.WrappedKeyStorage;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.lan.LanSettings;
import org.vikela.runtime.server.DeviceEndpoint;
import org.vikela.runtime.store.FileKeyStorage;

/** The whole app on a fake phone: the service's {@link Handset}, with its store, radio and API. */
public final class InstalledApp implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  public final FakePhone phone;
  private final MemoryKeystore keystore = new MemoryKeystore();
  private Handset handset;
  private @Nullable DeviceClient client;

  private InstalledApp(FakePhone phone) {
    this.phone = phone;
    handset = createHandset();
  }

  /** Installs the app on a new phone. Enrol its handset's data directory, then start the device. */
  public static InstalledApp installApp(FakeAir air, String phoneName) throws IOException {
    return air.closeAfterTest(new InstalledApp(air.addPhone(phoneName)));
  }

  /** Returns the handset of the present process. */
  public Handset getHandset() {
    return handset;
  }

  public DeviceClient getClient() {
    return Objects.requireNonNull(client, "the device has not started");
  }

  public void startDevice() {
    handset.startDevice();
    assertThat(handset.getState()).as(handset.getFailure()).isEqualTo(Handset.State.RUNNING);
    DeviceEndpoint endpoint = handset.findEndpoint().orElseThrow();
    client = new DeviceClient(endpoint.url(), endpoint.token());
  }

  /** Kills the process, and starts the device in another. */
  public void killAndRestart() throws IOException {
    restartProcess(killProcess());
    startDevice();
  }

  /** Returns the files at the instant of death. A test cannot kill threads, so they still write. */
  public Map<Path, ByteBuffer> killProcess() throws IOException {
    phone.killProcess();
    Map<Path, ByteBuffer> snapshot = readFiles();
    for (Map<Path, ByteBuffer> next = readFiles(); !next.equals(snapshot); next = readFiles()) {
      snapshot = next;
    }
    return snapshot;
  }

  /** Closes the dead process's handset, restores {@code snapshot}, and creates a new handset. */
  public void restartProcess(Map<Path, ByteBuffer> snapshot) throws IOException {
    handset.close();
    phone.air.threads.waitUntilIdle();
    for (Path file : readFiles().keySet()) {
      Files.deleteIfExists(file);
    }
    for (Map.Entry<Path, ByteBuffer> file : snapshot.entrySet()) {
      FileUtils.writeByteArrayToFile(file.getKey().toFile(), file.getValue().array());
    }
    handset = createHandset();
  }

  /** Runs the air until the API's resource at {@code path} satisfies {@code condition}. */
  public void waitForJson(String path, Predicate<JsonNode> condition) throws Exception {
    AtomicLong nextPollMillis = new AtomicLong();
    phone.air.runUntil(
        path + " has the expected value",
        () -> {
          if (SystemClock.elapsedRealtime() < nextPollMillis.get()) {
            return false;
          }
          nextPollMillis.set(SystemClock.elapsedRealtime() + POLL_INTERVAL.toMillis());
          return condition.test(getClient().getJson(path));
        });
  }

  public void waitForState(String path, String expectedState) throws Exception {
    waitForJson(path, json -> json.path("state").asText().equals(expectedState));
  }

  @Override
  public void close() {
    handset.close();
  }

  private Handset createHandset() {
    Context context = phone.getContext();
    FileKeyStorage keyFiles =
        new FileKeyStorage(context.getNoBackupFilesDir().toPath().resolve("keys"));
    Handset created =
        new Handset(
            context,
            new Handset.Ports(
                new WrappedKeyStorage(keyFiles, keystore),
                new LanSettings(TestProgram.FREE_PORT, List.of()),
                0));
    phone.process.alarmReceiver = created::wakeDevice;
    return created;
  }

  private Map<Path, ByteBuffer> readFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(phone.getDirectory())) {
      Map<Path, ByteBuffer> contents = new HashMap<>();
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.put(file, ByteBuffer.wrap(Files.readAllBytes(file)));
      }
      return contents;
    } catch (NoSuchFileException | UncheckedIOException e) {
      // The app deleted a file during the walk.
      return readFiles();
    }
  }
}
