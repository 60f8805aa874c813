package org.vikela.android.fake;

import android.app.AlarmManager;
import android.bluetooth.BluetoothManager;
import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.ContextWrapper;
import android.content.Intent;
import android.content.IntentFilter;
import android.content.SharedPreferences;
import android.content.pm.PackageManager;
import android.net.ConnectivityManager;
import android.net.wifi.WifiManager;
import android.net.wifi.p2p.WifiP2pManager;
import android.os.Handler;
import android.os.PowerManager;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.robolectric.RuntimeEnvironment;
import org.robolectric.shadow.api.Shadow;

/** The context of one process of the app, with that process's own system services. */
final class FakeProcess extends ContextWrapper {
  /** A shadow that belongs to one process. */
  public abstract static class Bound {
    private @Nullable FakeProcess process;

    final FakeProcess getProcess() {
      return Objects.requireNonNull(process, "this service is not from a FakePhone's context");
    }

    final FakeAir getAir() {
      return getProcess().phone.air;
    }
  }

  final FakePhone phone;
  final FakeBluetooth bluetooth;
  final Map<Object, Runnable> networkListeners = new ConcurrentHashMap<>();
  final Set<Class<?>> boundSocketTypes = ConcurrentHashMap.newKeySet();
  final List<PowerManager.WakeLock> wakeLocks = new CopyOnWriteArrayList<>();
  final List<WifiManager.MulticastLock> multicastLocks = new CopyOnWriteArrayList<>();

  /** Stands in for the receiver of the app's alarm intent. */
  volatile Runnable alarmReceiver = () -> {};

  private final Map<BroadcastReceiver, Consumer<Intent>> receivers = new ConcurrentHashMap<>();
  private final Map<String, Object> services;
  private final Set<Handler> handlers = ConcurrentHashMap.newKeySet();

  FakeProcess(FakePhone phone) {
    super(RuntimeEnvironment.getApplication());
    this.phone = phone;
    bluetooth = new FakeBluetooth(this, phone);
    services =
        Map.of(
            BLUETOOTH_SERVICE, createBound(BluetoothManager.class),
            WIFI_SERVICE, createBound(WifiManager.class),
            WIFI_P2P_SERVICE, createBound(WifiP2pManager.class),
            CONNECTIVITY_SERVICE, createBound(ConnectivityManager.class),
            ALARM_SERVICE, createBound(AlarmManager.class),
            POWER_SERVICE, createBound(PowerManager.class));
  }

  <T> T createBound(Class<T> type) {
    T instance = Shadow.newInstanceOf(type);
    Shadow.<Bound>extract(instance).process = this;
    return instance;
  }

  boolean isAlive() {
    return equals(phone.process);
  }

  /** A dead process's threads still run in a test, so the platform refuses their calls too. */
  void enforcePermission(String permission) {
    if (!isAlive() || phone.deniedPermissions.contains(permission)) {
      throw new SecurityException("the process is dead, or lacks " + permission);
    }
  }

  /** Returns when the threads of the registered receivers have handled their due messages. */
  void waitForHandlers() {
    for (Handler handler : handlers) {
      CompletableFuture<Boolean> reached = new CompletableFuture<>();
      if (handler.post(() -> reached.complete(true))) {
        reached.orTimeout(ThreadActivity.HANG_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
      } else {
        handlers.remove(handler);
      }
    }
  }

  void deliverBroadcast(Intent intent) {
    receivers.values().forEach(receiver -> receiver.accept(intent));
  }

  @Override
  public Object getSystemService(String name) {
    Object service = services.get(name);
    return service == null ? super.getSystemService(name) : service;
  }

  @Override
  public int checkSelfPermission(String permission) {
    return phone.deniedPermissions.contains(permission)
        ? PackageManager.PERMISSION_DENIED
        : PackageManager.PERMISSION_GRANTED;
  }

  @Override
  public Context getApplicationContext() {
    return this;
  }

  @Override
  public File getNoBackupFilesDir() {
    return createDirectory("no_backup");
  }

  @Override
  public File getFilesDir() {
    return createDirectory("files");
  }

  @Override
  public File getCacheDir() {
    return createDirectory("cache");
  }

  @Override
  public SharedPreferences getSharedPreferences(String name, int mode) {
    return super.getSharedPreferences(name + phone.index, mode);
  }

  @Override
  public @Nullable Intent registerReceiver(
      BroadcastReceiver receiver, IntentFilter filter, String permission, Handler handler) {
    handlers.add(handler);
    receivers.put(
        receiver,
        intent -> {
          if (filter.hasAction(intent.getAction())) {
            handler.post(() -> receiver.onReceive(this, intent));
          }
        });
    return null;
  }

  @Override
  public void unregisterReceiver(BroadcastReceiver receiver) {
    if (receivers.remove(receiver) == null) {
      super.unregisterReceiver(receiver);
    }
  }

  private File createDirectory(String name) {
    try {
      return Files.createDirectories(phone.getDirectory().resolve(name)).toFile();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
