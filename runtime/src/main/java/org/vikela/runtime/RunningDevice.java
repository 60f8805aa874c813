package org.vikela.runtime;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import org.bouncycastle.util.encoders.Hex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.Device;
import org.vikela.core.identity.Identity;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.ReceiptObserver;
import org.vikela.runtime.api.note.SearchIndexer;
import org.vikela.runtime.driver.Radio;
import org.vikela.runtime.odk.QueuedSubmissionSender;
import org.vikela.runtime.server.ApiServer;
import org.vikela.runtime.server.DeviceEndpoint;
import org.vikela.runtime.store.ContentEncrypter;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DirectoryLock;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.runtime.store.FileCommitCounter;
import org.vikela.runtime.store.SqliteStore;
import org.vikela.runtime.store.port.KeyStorage;
import org.vikela.runtime.store.port.StorePorts;

/** One enrolled device with its store, radio and HTTP API. */
public final class RunningDevice<R extends Radio & AutoCloseable> implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RunningDevice.class);

  /**
   * Where a device keeps its state.
   *
   * @param counterDirectory holds the commit counter; outside the data directory, and never
   *     restored
   */
  public record Storage(
      DataDirectory directory, Path counterDirectory, KeyStorage keys, StorePorts ports) {}

  private final Deque<AutoCloseable> resources;
  private final String deviceId;
  private final R radio;
  private final DeviceDriver driver;
  private final DeviceEndpoint endpoint;

  private RunningDevice(
      Storage storage, DeviceSettings settings, DeviceHost<R> host, Deque<AutoCloseable> resources)
      throws IOException {
    this.resources = resources;
    DataDirectory directory = storage.directory();
    Identity identity = directory.readIdentity(storage.keys());
    deviceId = identity.getMember().enrolment().deviceId();
    resources.push(directory.acquireLock());
    directory.restrictPermissions();
    Platform platform = openPlatform(storage, identity, resources);
    // The copies mark the directory as one that has run, so the counter must exist before them.
    directory.secureIdentityFiles(storage.keys(), identity);
    radio = host.openRadio();
    resources.push(radio);
    driver =
        new DeviceDriver(
            new Device(identity, settings, platform, host.takeReading(radio)),
            radio,
            () -> host.takeReading(radio),
            host::scheduleWake);
    resources.push(driver);
    if (driver.query(services -> services.status().isFencedAtBoot())) {
      LOG.warn(
          "The store in {} is old or empty, so the device took a new incarnation",
          directory.path());
    }
    ApiServer server = host.startServer(driver, radio);
    resources.push(server);
    endpoint = server.addRootDevice(directory.getOrCreateToken(), driver);
    driver.startDevice(
        committed -> {
          if (committed) {
            endpoint.notifyChanged();
          }
          host.finishStep(driver, committed);
        });
    ContentEncryptionTask.startEncrypting(
        driver, new ContentEncrypter((SqliteStore) platform.store()));
    resources.push(SearchIndexer.startIndexing(driver, endpoint.changes()));
    resources.push(
        QueuedSubmissionSender.startSending(driver, endpoint.changes(), host::findOdkDestination));
    directory.writeUrl(endpoint.url());
  }

  /** Returns once the device has loaded its state and its API answers. */
  public static <R extends Radio & AutoCloseable> RunningDevice<R> start(
      Storage storage, DeviceSettings settings, DeviceHost<R> host) throws IOException {
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      return new RunningDevice<>(storage, settings, host, resources);
    } catch (IOException | RuntimeException e) {
      closeAll(resources);
      throw e;
    }
  }

  public String getDeviceId() {
    return deviceId;
  }

  public DeviceEndpoint getEndpoint() {
    return endpoint;
  }

  public R getRadio() {
    return radio;
  }

  /** Has the driver's thread run a step now, unless the device has stopped. */
  public void requestStep() {
    driver.requestStep();
  }

  /** Returns after {@link #close}, or throws the storage failure that stopped the device. */
  public void waitUntilStopped() {
    driver.waitUntilStopped();
  }

  @Override
  public synchronized void close() {
    closeAll(resources);
  }

  private static Platform openPlatform(
      Storage storage, Identity identity, Deque<AutoCloseable> resources) throws IOException {
    // Named by the key, so that a moved, copied or restored data directory meets the same counter.
    Path counterDirectory =
        storage
            .counterDirectory()
            .resolve(Hex.toHexString(identity.keys().getPublicKeys().signingKey()));
    DurableFiles.createDirectories(counterDirectory);
    resources.push(DirectoryLock.acquire(counterDirectory));

    FileCommitCounter counter =
        FileCommitCounter.open(counterDirectory.resolve("counter"), storage.directory().hasRun());
    resources.push(counter);
    SqliteStore store =
        storage
            .directory()
            .openStore(storage.ports(), storage.keys(), identity.roster().getProgramKeys());
    resources.push(store);
    store.keepRepairReserve();
    counter.mirrorRosterRecords(storage.directory().path().resolve("roster.changes"));
    return new Platform(
        store,
        counter,
        new SecureRandom()::nextBytes,
        ReceiptObserver.NONE,
        tasks -> tasks.parallelStream().forEach(Runnable::run));
  }

  private static void closeAll(Deque<AutoCloseable> resources) {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOG.warn("Closing the device failed: {}", e.toString());
      }
    }
  }
}
