package org.vikela.android;

import android.app.ActivityManager;
import android.app.Application;
import android.content.ComponentName;
import android.content.Context;
import android.content.Intent;
import android.os.Process;
import android.os.UserManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the {@link Handset} for the life of the process. The API's port is therefore never free
 * while the WebView exists, and no other app can bind it to receive the token.
 */
public class VikelaApplication extends Application {
  private static final Logger LOG = LoggerFactory.getLogger(VikelaApplication.class);

  private @Nullable Handset handset;
  private volatile boolean serviceRunning;

  public static VikelaApplication fromContext(Context context) {
    return (VikelaApplication) context.getApplicationContext();
  }

  /**
   * Android restarts a killed process. After two crashes within a minute, it withholds restarts and
   * alarms until the user opens the app. A failed background thread therefore kills the process.
   */
  @Override
  public void onCreate() {
    super.onCreate();
    if (getSystemService(UserManager.class).isUserUnlocked()) {
      Languages.migratePreferences(this);
    }
    getMainLooper()
        .getThread()
        .setUncaughtExceptionHandler(Thread.getDefaultUncaughtExceptionHandler());
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          try {
            LOG.error("Thread {} failed; a new process will recover", thread.getName(), failure);
          } finally {
            Process.killProcess(Process.myPid());
          }
        });
  }

  public synchronized Handset getHandset() {
    if (handset == null) {
      handset = new Handset(this, Handset.Ports.createDefault(this));
    }
    return handset;
  }

  /** Starts or wakes an enrolled device, and starts the service that keeps its process alive. */
  public void wakeDevice() {
    if (getHandset().getState() == Handset.State.NOT_ENROLLED) {
      return;
    }
    getHandset().wakeDevice();
    if (!serviceRunning || isServiceDemoted()) {
      try {
        startForegroundService(new Intent(this, DeviceService.class));
      } catch (IllegalStateException e) {
        // From API 31, in the background without the battery exemption. The next alarm tries again.
        LOG.warn("Android refused to start the service: {}", e.getMessage());
      }
    }
  }

  void setServiceRunning(boolean running) {
    serviceRunning = running;
  }

  /**
   * Under a background restriction, Android takes the service out of the foreground with no
   * callback, and does not return it there when the user lifts the restriction.
   */
  @SuppressWarnings("deprecation") // getRunningServices still returns the caller's own services.
  private boolean isServiceDemoted() {
    ComponentName component = new ComponentName(this, DeviceService.class);
    return getSystemService(ActivityManager.class).getRunningServices(Integer.MAX_VALUE).stream()
        .anyMatch(info -> component.equals(info.service) && !info.foreground);
  }
}
