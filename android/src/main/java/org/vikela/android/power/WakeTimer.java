package org.vikela.android.power;

import android.app.AlarmManager;
import android.app.PendingIntent;
import android.content.Context;
import android.os.PowerManager;
import android.os.SystemClock;
import java.util.concurrent.TimeUnit;
import org.vikela.core.fleet.Heartbeat;

/**
 * Has the processor running when the device's timer is due, and suspended otherwise. Thread-safe.
 */
public final class WakeTimer implements AutoCloseable {
  /** Android delays a nearer alarm, so a shorter wait holds the wake lock. */
  private static final long MIN_ALARM_MILLIS = 5_000;

  /** An alarm is always pending within this time. It restarts a killed process. */
  private static final long MAX_ALARM_MILLIS =
      TimeUnit.MICROSECONDS.toMillis(Heartbeat.INTERVAL_MICROS);

  /** Bounds the energy that a hung step costs. */
  private static final long LOCK_TIMEOUT_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private final AlarmManager alarms;
  private final PowerManager.WakeLock wakeLock;
  private final PendingIntent alarmIntent;
  private long alarmMillis;
  private long lockRenewalMillis;
  private boolean closed;

  /** The receiver of {@code alarmIntent} must call {@link #scheduleWake} before it returns. */
  public WakeTimer(Context context, PendingIntent alarmIntent) {
    this.alarmIntent = alarmIntent;
    alarms = context.getSystemService(AlarmManager.class);
    wakeLock = WakeLocks.createLock(context, "vikela:step");
  }

  /** Replaces the previous request. {@code dueMicros} counts from boot; 0 means now. */
  public synchronized void scheduleWake(long dueMicros) {
    if (closed) {
      return;
    }
    long nowMillis = SystemClock.elapsedRealtime();
    long dueMillis = TimeUnit.MICROSECONDS.toMillis(dueMicros) + 1;
    if (dueMillis - nowMillis >= MIN_ALARM_MILLIS) {
      setAlarm(Math.min(dueMillis, nowMillis + MAX_ALARM_MILLIS));
      releaseLock();
      return;
    }
    if (nowMillis >= lockRenewalMillis) {
      wakeLock.acquire(LOCK_TIMEOUT_MILLIS);
      lockRenewalMillis = nowMillis + LOCK_TIMEOUT_MILLIS / 2;
    }
    if (alarmMillis <= nowMillis) {
      setAlarm(nowMillis + MAX_ALARM_MILLIS);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    alarms.cancel(alarmIntent);
    releaseLock();
  }

  private void releaseLock() {
    wakeLock.release();
    lockRenewalMillis = 0;
  }

  private void setAlarm(long dueMillis) {
    if (dueMillis == alarmMillis) {
      return;
    }
    alarmMillis = dueMillis;
    try {
      alarms.setExactAndAllowWhileIdle(
          AlarmManager.ELAPSED_REALTIME_WAKEUP, dueMillis, alarmIntent);
    } catch (SecurityException e) {
      // From API 31, an exact alarm needs the battery exemption or a permission.
      alarms.setAndAllowWhileIdle(AlarmManager.ELAPSED_REALTIME_WAKEUP, dueMillis, alarmIntent);
    }
  }
}
