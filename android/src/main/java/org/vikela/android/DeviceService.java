package org.vikela.android;

import android.app.Notification;
import android.app.NotificationManager;
import android.app.Service;
import android.content.Intent;
import android.os.IBinder;
import org.jspecify.annotations.Nullable;

/** Keeps the process in the foreground, with a notification that shows the device's state. */
public final class DeviceService extends Service {
  private final StatusObserver observer = new StatusObserver(this, this::updateNotification);

  @Override
  public void onCreate() {
    super.onCreate();
    VikelaApplication.fromContext(this).setServiceRunning(true);
    observer.startObserving();
  }

  @Override
  public int onStartCommand(@Nullable Intent intent, int flags, int startId) {
    try {
      // The service takes the type that the manifest declares.
      startForeground(Notifications.STATUS_ID, createNotification());
    } catch (IllegalStateException e) {
      // From API 31, a restart in the background may be refused. The next alarm tries again.
      stopSelf();
    }
    // VikelaApplication.wakeDevice would start a service that stays demoted again, without end.
    Handset handset = VikelaApplication.fromContext(this).getHandset();
    if (handset.getState() != Handset.State.NOT_ENROLLED) {
      handset.wakeDevice();
    }
    return START_STICKY;
  }

  @Override
  public void onDestroy() {
    observer.stopObserving();
    VikelaApplication.fromContext(this).setServiceRunning(false);
    super.onDestroy();
  }

  @Override
  public @Nullable IBinder onBind(Intent intent) {
    return null;
  }

  private void updateNotification() {
    getSystemService(NotificationManager.class)
        .notify(Notifications.STATUS_ID, createNotification());
  }

  private Notification createNotification() {
    return new Notifications(this).createStatus(VikelaApplication.fromContext(this).getHandset());
  }
}
