package org.vikela.android;

import android.app.KeyguardManager;
import android.content.Context;
import android.content.SharedPreferences;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.vikela.android.power.Sensors;
import org.vikela.core.fleet.Heartbeat;
import org.vikela.core.fleet.Heartbeat.Outage;

/**
 * Stores the {@link Heartbeat} at wakes that occur anyway, and notifies the user of each outage. It
 * uses device-protected storage, which is readable before the first unlock. Thread-safe.
 */
public final class OutageMonitor {
  private static final String BOOT_ID_KEY = "boot_id";
  private static final String TIME_KEY = "monotonic_micros";
  private static final String SINCE_BOOT_KEY = "outage_since_boot";
  private static final String DURATION_KEY = "outage_duration_micros";
  private static final String AGE_KEY = "outage_age_micros";
  private static final String ACKNOWLEDGED_KEY = "outage_acknowledged";

  private final Context context;
  private final SharedPreferences preferences;
  private final Runnable changeListener;

  /** {@code changeListener} runs when {@link #findUnacknowledgedOutage} may have changed. */
  OutageMonitor(Context context, Runnable changeListener) {
    this.context = context;
    this.changeListener = changeListener;
    preferences = getPreferences(context);
  }

  /** Returns whether an enrolled device has ever run. */
  static boolean hasHeartbeat(Context context) {
    return getPreferences(context).contains(TIME_KEY);
  }

  /** Returns whether the app's storage stays locked after a boot, until the user unlocks it. */
  public static boolean hasScreenLock(Context context) {
    return context.getSystemService(KeyguardManager.class).isDeviceSecure();
  }

  public static Optional<Outage> findUnacknowledgedOutage(Context context) {
    SharedPreferences preferences = getPreferences(context);
    return Optional.ofNullable(
        preferences.getBoolean(ACKNOWLEDGED_KEY, false) ? null : readOutage(preferences));
  }

  public synchronized void acknowledgeOutage() {
    preferences.edit().putBoolean(ACKNOWLEDGED_KEY, true).apply();
    new Notifications(context).cancelNotification(Notifications.OUTAGE_ID);
    changeListener.run();
  }

  /** Returns the duration of the latest outage, acknowledged or not, or 0 if there is none. */
  long getOutageMicros() {
    return preferences.getLong(DURATION_KEY, 0);
  }

  synchronized void recordHeartbeat(long bootId) {
    long nowMicros = Sensors.getBootMicros();
    if (!preferences.contains(TIME_KEY)) {
      saveHeartbeat(new Heartbeat(bootId, nowMicros, null));
      return;
    }
    Heartbeat previous =
        new Heartbeat(
            preferences.getLong(BOOT_ID_KEY, 0),
            preferences.getLong(TIME_KEY, 0),
            readOutage(preferences));
    Heartbeat next = previous.advanceTo(bootId, nowMicros);
    if (next.equals(previous)) {
      return;
    }
    saveHeartbeat(next);
    if (next.endsOutage()) {
      new Notifications(context).showOutage();
      changeListener.run();
    } else if (previous.outage() != null && next.outage() == null) {
      acknowledgeOutage();
    }
  }

  private static @Nullable Outage readOutage(SharedPreferences preferences) {
    long durationMicros = preferences.getLong(DURATION_KEY, 0);
    return durationMicros == 0
        ? null
        : new Outage(
            preferences.getBoolean(SINCE_BOOT_KEY, false),
            durationMicros,
            preferences.getLong(AGE_KEY, 0));
  }

  private void saveHeartbeat(Heartbeat heartbeat) {
    Outage outage = heartbeat.outage();
    SharedPreferences.Editor editor = preferences.edit();
    if (heartbeat.endsOutage()) {
      editor.remove(ACKNOWLEDGED_KEY);
    }
    editor
        .putLong(BOOT_ID_KEY, heartbeat.bootId())
        .putLong(TIME_KEY, heartbeat.monotonicMicros())
        .putBoolean(SINCE_BOOT_KEY, outage != null && outage.sinceBoot())
        .putLong(DURATION_KEY, outage == null ? 0 : outage.durationMicros())
        .putLong(AGE_KEY, outage == null ? 0 : outage.ageMicros())
        .apply();
  }

  private static SharedPreferences getPreferences(Context context) {
    return context
        .createDeviceProtectedStorageContext()
        .getSharedPreferences("heartbeat", Context.MODE_PRIVATE);
  }
}
