package org.vikela.android.power;

import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.content.IntentFilter;
import android.os.BatteryManager;
import android.os.SystemClock;
import android.provider.Settings;
import java.util.concurrent.TimeUnit;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.Reading;
import org.vikela.runtime.fieldtest.BatterySample;

/** The handset's clocks, which count suspend, and its battery as a radio budget. Thread-safe. */
public final class Sensors extends BroadcastReceiver implements AutoCloseable {
  /** Below this battery level, the radio's power falls in proportion to the level. */
  private static final double LOW_LEVEL = 0.15;

  private final Context context;
  private final RadioProfile.Budget budget;
  private final Runnable chargeListener;
  private final long bootId;
  private volatile double level = 1;
  private volatile boolean plugged;
  private volatile double volts;

  /** {@code chargeListener} runs at each battery change on a charger, and when it is unplugged. */
  public Sensors(Context context, RadioProfile.Budget budget, Runnable chargeListener) {
    this.context = context;
    this.budget = budget;
    this.chargeListener = chargeListener;
    int bootCount =
        Settings.Global.getInt(context.getContentResolver(), Settings.Global.BOOT_COUNT, -1);
    bootId = bootCount < 0 ? Reading.UNKNOWN_BOOT_ID : bootCount + 1L;
    Intent battery =
        context.registerReceiver(this, new IntentFilter(Intent.ACTION_BATTERY_CHANGED));
    if (battery != null) {
      readBattery(battery);
    }
  }

  public long getBootId() {
    return bootId;
  }

  public static long getBootMicros() {
    return TimeUnit.NANOSECONDS.toMicros(SystemClock.elapsedRealtimeNanos());
  }

  /**
   * Returns the present reading. The arguments are the radio's modelled budget since the last
   * charge. The battery's level caps both: half a battery holds half the budget, and must be
   * charged within half the period.
   */
  public Reading takeReading(double modelledJoules, long modelledMicrosUntilCharge) {
    double joules = budget.joules();
    long microsUntilCharge = 0;
    if (!plugged) {
      joules = Math.min(modelledJoules, budget.joules() * level);
      microsUntilCharge =
          Math.min(
              modelledMicrosUntilCharge,
              (long) (budget.periodMicros() * Math.max(level, LOW_LEVEL)));
    }
    return new Reading(
        getBootMicros(), System.currentTimeMillis(), joules, microsUntilCharge, bootId, true);
  }

  /** Returns the battery's state. The arguments are those of {@link #takeReading}. */
  public BatterySample sampleBattery(double modelledJoules, long modelledMicrosUntilCharge) {
    long nowMicros = getBootMicros();
    int charge =
        context
            .getSystemService(BatteryManager.class)
            .getIntProperty(BatteryManager.BATTERY_PROPERTY_CHARGE_COUNTER);
    return new BatterySample(
        nowMicros,
        plugged,
        level,
        charge,
        volts,
        modelledJoules,
        nowMicros + modelledMicrosUntilCharge);
  }

  @Override
  public void onReceive(Context receiverContext, Intent battery) {
    boolean wasPlugged = plugged;
    readBattery(battery);
    if (plugged || wasPlugged) {
      chargeListener.run();
    }
  }

  @Override
  public void close() {
    context.unregisterReceiver(this);
  }

  private void readBattery(Intent battery) {
    int rawLevel = battery.getIntExtra(BatteryManager.EXTRA_LEVEL, -1);
    int scale = battery.getIntExtra(BatteryManager.EXTRA_SCALE, 0);
    level = rawLevel < 0 || scale <= 0 ? 1 : (double) rawLevel / scale;
    plugged = battery.getIntExtra(BatteryManager.EXTRA_PLUGGED, 0) != 0;
    volts = battery.getIntExtra(BatteryManager.EXTRA_VOLTAGE, 0) / 1e3;
  }
}
