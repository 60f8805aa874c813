package org.vikela.android;

import android.content.Context;
import android.os.Handler;
import android.os.Looper;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.android.fieldtest.AndroidFieldHost;
import org.vikela.android.power.Sensors;
import org.vikela.android.power.WakeTimer;
import org.vikela.android.radio.AndroidRadio;
import org.vikela.android.radio.NetworkRouter;
import org.vikela.android.radio.OfflineWifi;
import org.vikela.android.store.AndroidKeystore;
import org.vikela.android.store.AndroidSqlConnection;
import org.vikela.android.store.WrappedKeyStorage;
import org.vikela.android.update.AndroidUpdates;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.runtime.RunningDevice;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.enrol.EnrolmentClient;
import org.vikela.runtime.enrol.EnrolmentCode;
import org.vikela.runtime.enrol.ServerDiscovery;
import org.vikela.runtime.fieldtest.ContactLog;
import org.vikela.runtime.fieldtest.FieldTester;
import org.vikela.runtime.lan.LanSettings;
import org.vikela.runtime.notice.NoticeFeed;
import org.vikela.runtime.server.ApiServer;
import org.vikela.runtime.server.DeviceEndpoint;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.FileKeyStorage;
import org.vikela.runtime.store.KeyRecovery;
import org.vikela.runtime.store.MissingKeyException;
import org.vikela.runtime.store.SystemFiles;
import org.vikela.runtime.store.port.KeyStorage;
import org.vikela.runtime.store.port.StorePorts;
import org.vikela.runtime.update.UpdateFinder;

/** The device of one phone, with all of its files in no-backup storage. Thread-safe. */
public final class Handset implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Handset.class);

  /** Whether the device runs, and if not, why. */
  public enum State {
    NOT_ENROLLED(R.string.state_not_enrolled),
    STARTING(R.string.state_starting),
    RUNNING(R.string.state_running),
    /** The store is intact, but its key is lost. */
    KEY_MISSING(R.string.state_key_missing),
    /** The last start failed. The next alarm tries again. */
    FAILED(R.string.state_failed);

    private final int messageId;

    State(int messageId) {
      this.messageId = messageId;
    }

    public int getMessageId() {
      return messageId;
    }
  }

  /**
   * What a test replaces.
   *
   * @param apiPort the API's usual port, or 0 for any
   */
  public record Ports(KeyStorage keys, LanSettings lan, int apiPort) {
    static Ports createDefault(Context context) {
      return new Ports(
          new WrappedKeyStorage(
              new FileKeyStorage(context.getNoBackupFilesDir().toPath().resolve("keys")),
              new AndroidKeystore()),
          new LanSettings(new InetSocketAddress(LanSettings.DEFAULT_PORT), List.of()),
          ApiServer.DEFAULT_PORT);
    }
  }

  private final Ports ports;
  private final Path rootDirectory;
  private final WakeTimer timer;
  private final Sensors sensors;
  private final AndroidHost host;
  private final @Nullable OfflineWifi offlineWifi;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile @Nullable RunningDevice<AndroidRadio> device;
  private volatile State state = State.STARTING;
  private volatile String failure = "";
  private boolean closed;

  public Handset(Context context, Ports ports) {
    this.ports = ports;
    rootDirectory = context.getNoBackupFilesDir().toPath();
    timer = new WakeTimer(context, WakeReceiver.createAlarmIntent(context));
    sensors =
        new Sensors(
            context,
            AndroidRadio.getProfile().budget(),
            () -> findRadio().ifPresent(AndroidRadio::refillBudget));
    Notifications notifications = new Notifications(context);
    notifications.cancelNotification(Notifications.UNLOCK_ID);
    host =
        new AndroidHost(
            context,
            ports,
            sensors,
            timer,
            new OutageMonitor(context, this::notifyListeners),
            new NoticeFeed(
                getDataDirectory().path().resolve("notices"),
                notifications.readGeneration(),
                notifications::showNotice),
            AndroidUpdates.createFinder(
                context,
                rootDirectory.resolve("updates"),
                notifications.createUpdateListener(this::notifyListeners)),
            new FieldTester(
                rootDirectory,
                new AndroidFieldHost(context, sensors, () -> findRadio().get()),
                this::handleTestStatus),
            new ContactLog(rootDirectory.resolve("contacts")));
    offlineWifi =
        Requirement.OFFLINE_WIFI.isApplicable()
            ? new OfflineWifi(context, this::notifyListeners)
            : null;
  }

  public DataDirectory getDataDirectory() {
    return new DataDirectory(rootDirectory.resolve("device"));
  }

  /** Enrols this phone, but does not start its device. Blocks on the network. */
  public Member enrollDevice(EnrolmentCode code) throws IOException {
    NetworkRouter router = new NetworkRouter(host.context());
    Member member =
        new EnrolmentClient(
                getDataDirectory(),
                ports.keys(),
                ServerDiscovery.listProbeTargets(ports.lan(), router),
                router)
            .enrollDevice(code);
    notifyListeners();
    return member;
  }

  public KeyRecovery getKeyRecovery() {
    return new KeyRecovery(ports.keys());
  }

  public UpdateFinder getUpdateFinder() {
    return host.updates();
  }

  /** Returns the tester, which can start a test only while the device runs. */
  public FieldTester getFieldTester() {
    return host.fieldTester();
  }

  public OutageMonitor getOutageMonitor() {
    return host.outages();
  }

  public ContactLog getContactLog() {
    return host.contacts();
  }

  public State getState() {
    return device != null || getDataDirectory().isEnrolled() ? state : State.NOT_ENROLLED;
  }

  /** Returns a sentence for each reason why notes may not pass, or an empty string. */
  public String formatWarnings() {
    Context context = Languages.wrapContext(host.context());
    String testWarning =
        getFieldTester().getStatus().isRadioSuspended()
            ? context.getString(R.string.field_warning)
            : "";
    return (Requirement.formatWarnings(context) + " " + testWarning).trim();
  }

  /** Returns the cause of the state {@code FAILED}, and otherwise an empty string. */
  public String getFailure() {
    return failure;
  }

  public Optional<DeviceEndpoint> findEndpoint() {
    return Optional.ofNullable(device).map(RunningDevice::getEndpoint);
  }

  public Optional<AndroidRadio> findRadio() {
    return Optional.ofNullable(device).map(RunningDevice::getRadio);
  }

  /** Returns an empty result below API 29. */
  public Optional<OfflineWifi> findOfflineWifi() {
    return Optional.ofNullable(offlineWifi);
  }

  /** Returns whether another app held the API's usual port when the device started. */
  public boolean isApiPortTaken() {
    return ports.apiPort() != 0
        && findEndpoint()
            .filter(endpoint -> endpoint.url().getPort() != ports.apiPort())
            .isPresent();
  }

  /** Requests a step, or starts the device on another thread. Holds the wake lock until then. */
  public void wakeDevice() {
    timer.scheduleWake(0);
    DaemonThreads.startThread("device-wake", this::startDevice);
  }

  /** Returns once the device runs or has failed to start; {@link #getState} tells which. */
  public synchronized void startDevice() {
    if (closed) {
      return;
    }
    getOutageMonitor().recordHeartbeat(sensors.getBootId());
    findOfflineWifi().ifPresent(OfflineWifi::renewSuggestions);
    if (device != null) {
      device.requestStep();
      return;
    }
    failure = "";
    try {
      RunningDevice<AndroidRadio> started =
          RunningDevice.start(createStorage(), createSettings(), host);
      device = started;
      state = State.RUNNING;
      // A storage failure is uncaught on this thread, so it ends the process.
      DaemonThreads.startThread("device-monitor", started::waitUntilStopped);
    } catch (IOException | RuntimeException e) {
      LOG.error("The device did not start", e);
      state = e instanceof MissingKeyException ? State.KEY_MISSING : State.FAILED;
      failure = state == State.FAILED ? e.toString() : "";
      timer.scheduleWake(Long.MAX_VALUE);
    }
    notifyListeners();
  }

  /** Has the radio and the listeners read the permissions and settings again. */
  public void refreshRequirements() {
    findRadio().ifPresent(AndroidRadio::refreshState);
    notifyListeners();
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      getFieldTester().stopTest();
      Optional.ofNullable(device).ifPresent(RunningDevice::close);
      findOfflineWifi().ifPresent(OfflineWifi::close);
      sensors.close();
      timer.close();
    }
  }

  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  /** The step schedules the device's next wake, which depends on the running test. */
  private void handleTestStatus() {
    wakeDevice();
    notifyListeners();
  }

  private void notifyListeners() {
    new Handler(Looper.getMainLooper()).post(() -> listeners.forEach(Runnable::run));
  }

  private RunningDevice.Storage createStorage() {
    return new RunningDevice.Storage(
        getDataDirectory(),
        rootDirectory.resolve("counter"),
        ports.keys(),
        new StorePorts(AndroidSqlConnection::new, new SystemFiles()));
  }

  private static DeviceSettings createSettings() {
    DeviceSettings defaults = DeviceSettings.DEFAULT;
    return new DeviceSettings(
        AndroidRadio.getProfile(),
        defaults.urgentCopyLimit(),
        defaults.routineCopyLimit(),
        defaults.cacheBytes(),
        defaults.fileScale(),
        defaults.policies());
  }
}
