package org.vikela.android.radio;

import android.bluetooth.BluetoothAdapter;
import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.os.Build;
import android.os.Handler;
import android.os.HandlerThread;
import android.os.PowerManager;
import android.os.SystemClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.vikela.android.power.WakeLocks;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.ScanMode;
import org.vikela.runtime.direct.DirectTransport;
import org.vikela.runtime.direct.ResourceScope;
import org.vikela.runtime.driver.Radio;
import org.vikela.runtime.driver.Transport;
import org.vikela.runtime.lan.LanSettings;
import org.vikela.runtime.radio.CombinedTransport;
import org.vikela.runtime.radio.EnergyBudget;
import org.vikela.runtime.radio.LeasableTransport;

/**
 * A handset's BLE, Wi-Fi groups, LAN and uplinks as one radio. Each part works whenever its adapter
 * is on and its permissions are granted, and resumes by itself.
 */
public final class AndroidRadio implements Radio, AutoCloseable {
  /** Keeps the CPU awake while a command reaches the platform, or an advert the device. */
  private static final long HANDOVER_MILLIS = 500;

  private final Context context;
  private final ResourceScope resources = new ResourceScope();
  private final Handler handler;
  private final EnergyBudget energy;
  private final AndroidBle ble;
  private final LinkActivity activity;
  private final PowerManager.WakeLock handoverLock;
  private final LeasableTransport direct;
  private final Transport transport;
  private final AndroidUplinks uplinks;
  private AdvertInterval advertInterval = AdvertInterval.OFF;
  private ScanMode scanMode = ScanMode.OFF;

  /**
   * Creates a radio whose advert and scan are off.
   *
   * @param lanSettings null for no LAN radio
   * @param apiLevel at most the platform's; a lower one selects an older handset's bearers
   */
  AndroidRadio(Context context, @Nullable LanSettings lanSettings, int apiLevel) {
    this.context = context;
    HandlerThread thread = new HandlerThread("radio");
    thread.start();
    resources.addResource(thread::quitSafely);
    handler = new Handler(thread.getLooper());
    RadioProfile profile = getProfile(apiLevel);
    LongSupplier clock = () -> TimeUnit.NANOSECONDS.toMicros(SystemClock.elapsedRealtimeNanos());
    energy = new EnergyBudget(profile, clock);
    energy.persistTo(context.getNoBackupFilesDir().toPath().resolve("radio-budget"));
    resources.addResource(energy::saveUsage);
    activity = resources.addResource(new LinkActivity(context, energy));
    handoverLock = WakeLocks.createLock(context, "vikela:handover");
    ble = new AndroidBle(context, handler, apiLevel);
    resources.addResource(() -> handler.post(ble::close));
    LocalNetworks networks = new LocalNetworks(context, handler);
    List<Transport> transports = new ArrayList<>();
    if (lanSettings != null) {
      transports.add(
          resources.addResource(new AndroidLan(context, handler, networks, lanSettings, energy)));
    }
    resources.addResource(networks);
    AndroidGroups groups = new AndroidGroups(context, apiLevel, networks::isConnected);
    direct =
        new LeasableTransport(
            resources.addResource(new DirectTransport(ble, groups, profile, energy, clock)));
    transports.add(direct);
    transport = new CombinedTransport(transports, profile.link().addressTtlMicros(), clock);
    uplinks = resources.addResource(new AndroidUplinks(context, handler, energy));
  }

  public static AndroidRadio create(Context context, LanSettings lanSettings) {
    return new AndroidRadio(context, lanSettings, Build.VERSION.SDK_INT);
  }

  /** Returns the costs and limits of this API level's bearers. */
  public static RadioProfile getProfile() {
    return getProfile(Build.VERSION.SDK_INT);
  }

  /** Below API 29, links use GATT and a join is a full association, so both are the slow ones. */
  private static RadioProfile getProfile(int apiLevel) {
    RadioProfile stock = RadioProfile.ANDROID;
    RadioProfile bearers = apiLevel >= 29 ? stock : RadioProfile.ANDROID_SLOW;
    return new RadioProfile(
        stock.advert(), stock.scan(), stock.cpu(), bearers.link(), bearers.wifi(), stock.budget());
  }

  /** Applies a change of permissions at once, and not at the next retry. */
  public void refreshState() {
    handler.post(ble::reconcileState);
  }

  /** Takes BLE and Wi-Fi groups from the device, which keeps the LAN. */
  public LeasableTransport.Lease leaseDirectTransport() {
    return direct.acquireLease();
  }

  /** Starts a new budget period, because the handset is charging. */
  public void refillBudget() {
    energy.refillBudget();
  }

  @Override
  public void startReporting(Consumer<List<RadioEvent>> listener) {
    BroadcastReceiver receiver =
        new BroadcastReceiver() {
          @Override
          public void onReceive(Context receiverContext, Intent intent) {
            // The adapter may already be on again, so its present state says too little.
            if (BluetoothAdapter.ACTION_STATE_CHANGED.equals(intent.getAction())
                && intent.getIntExtra(BluetoothAdapter.EXTRA_STATE, BluetoothAdapter.ERROR)
                    != BluetoothAdapter.STATE_ON) {
              ble.stopRoles();
            }
            ble.reconcileState();
          }
        };
    context.registerReceiver(receiver, RadioAccess.createChangeFilter(), null, handler);
    resources.addResource(() -> context.unregisterReceiver(receiver));
    uplinks.startReporting(listener);
    transport.startReporting(
        events -> {
          if (events.get(0) instanceof RadioEvent.AdvertHeard) {
            handoverLock.acquire(HANDOVER_MILLIS);
          }
          events.forEach(activity::recordEvent);
          listener.accept(events);
        });
  }

  @Override
  public synchronized void executeCommand(RadioCommand command) {
    if (resources.isClosed()) {
      return;
    }
    if (command instanceof RadioCommand.SetAdvert advert) {
      setDiscoveryMode(advert.interval(), scanMode);
    } else if (command instanceof RadioCommand.SetScan scan) {
      setDiscoveryMode(advertInterval, scan.mode());
    } else if (command instanceof RadioCommand.Reset) {
      setDiscoveryMode(AdvertInterval.OFF, ScanMode.OFF);
    }
    activity.recordCommand(command);
    transport.executeCommand(command);
    uplinks.executeCommand(command);
  }

  @Override
  public double getRemainingJoules() {
    return energy.getRemainingJoules();
  }

  @Override
  public long getMicrosUntilCharge() {
    return energy.getMicrosUntilCharge();
  }

  @Override
  public synchronized void close() {
    resources.close();
  }

  private void setDiscoveryMode(AdvertInterval nextInterval, ScanMode nextMode) {
    handoverLock.acquire(HANDOVER_MILLIS);
    advertInterval = nextInterval;
    scanMode = nextMode;
    energy.chargeWake();
    energy.setDiscoveryMode(advertInterval, scanMode);
  }
}
