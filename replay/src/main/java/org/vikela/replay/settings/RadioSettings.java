package org.vikela.replay.settings;

import java.util.Map;
import java.util.Objects;
import org.vikela.core.platform.RadioProfile;
import org.vikela.scenario.Micros;

/** Reads the {@code radio.*}, {@code uplink.*} and {@code energy.*} settings. */
final class RadioSettings {
  private static final String DEFAULT_PROFILE = "android";
  private static final double MILLI_PER_UNIT = 1_000;
  private static final double MAX_MILLI = 1e6;
  private static final double MIN_ENERGY_SCALE = 1e-6;
  private static final double MAX_JOULES = 1e12;
  private static final double MAX_DELAY_SECONDS = 600;
  private static final double MIN_ROUND_TRIP_SECONDS = 0.001;
  private static final double MAX_ROUND_TRIP_SECONDS = 10;
  private static final double MAX_PERIOD_SECONDS = 1e9;
  private static final double MIN_PERIOD_SECONDS = 60;

  private static final long MAX_BYTES_PER_SECOND = 1_000_000_000_000L;
  private static final double DEFAULT_RANGE_METERS = 40;
  private static final double MAX_RANGE_METERS = 1e6;
  private static final Map<String, RadioProfile> PROFILES =
      Map.of(
          DEFAULT_PROFILE,
          RadioProfile.ANDROID,
          "android-slow",
          RadioProfile.ANDROID_SLOW,
          "ideal",
          RadioProfile.IDEAL);

  private final SettingValues values;

  RadioSettings(SettingValues values) {
    this.values = values;
  }

  RadioProfile readProfile() {
    String name = values.readName("radio.profile", DEFAULT_PROFILE, PROFILES.keySet());
    RadioProfile defaults = Objects.requireNonNull(PROFILES.get(name));
    values.recordText("radio.source");
    double energyScale =
        values.readNumber(
            "radio.discovery_energy_scale", 1, MIN_ENERGY_SCALE, 1 / MIN_ENERGY_SCALE);
    return new RadioProfile(
        readAdvert(defaults.advert(), energyScale),
        scaleScan(defaults.scan(), energyScale),
        readCpu(defaults.cpu(), energyScale),
        readLink(defaults.link()),
        readWifi(Objects.requireNonNull(defaults.wifi())),
        readBudget(defaults.budget()),
        readUplink(defaults.uplink()));
  }

  double readRangeMeters() {
    return values.readNumber("radio.range_m", DEFAULT_RANGE_METERS, 0, MAX_RANGE_METERS);
  }

  /** Reads a short duration given in seconds. */
  long readDelayMicros(String key, long defaultMicros) {
    return readMicros(key, defaultMicros, 0, MAX_DELAY_SECONDS);
  }

  private RadioProfile.Advert readAdvert(RadioProfile.Advert defaults, double energyScale) {
    return new RadioProfile.Advert(
        energyScale * defaults.joules(),
        values.readNumber("radio.advert_loss", defaults.lossProbability(), 0, 1),
        defaults.collisionSeconds());
  }

  private static RadioProfile.Scan scaleScan(RadioProfile.Scan defaults, double energyScale) {
    return new RadioProfile.Scan(
        energyScale * defaults.windowWatts(),
        defaults.alwaysContinuous(),
        defaults.maxStarts(),
        defaults.startWindowMicros(),
        defaults.downgradeMicros());
  }

  private RadioProfile.Cpu readCpu(RadioProfile.Cpu defaults, double energyScale) {
    return new RadioProfile.Cpu(
        readMilli("radio.sleep_mw", defaults.sleepWatts()),
        energyScale * readMilli("radio.wake_mj", defaults.wakeJoules()),
        defaults.wakeMicros(),
        defaults.minTimerMicros());
  }

  private RadioProfile.Link readLink(RadioProfile.Link defaults) {
    return new RadioProfile.Link(
        new RadioProfile.Dial(
            readDelayMicros("radio.link_setup_s", defaults.dial().micros()),
            defaults.dial().joules(),
            values.readNumber("radio.dial_failure", defaults.dial().failureProbability(), 0, 1)),
        defaults.addressTtlMicros(),
        defaults.maxLinks(),
        defaults.idleWatts(),
        defaults.busyWatts(),
        values.readInteger(
            "radio.ble_bytes_per_s", defaults.bytesPerSecond(), 1, MAX_BYTES_PER_SECOND),
        defaults.sharedRateFactor(),
        readDelayMicros("radio.frame_overhead_s", defaults.frameOverheadMicros()),
        readDelayMicros("radio.latency_s", defaults.latencyMicros()),
        defaults.lossTimeoutMicros());
  }

  private RadioProfile.Wifi readWifi(RadioProfile.Wifi defaults) {
    return new RadioProfile.Wifi(
        defaults.channelCount(),
        defaults.maxClients(),
        readDelayMicros("radio.wifi_create_s", defaults.createMicros()),
        readDelayMicros("radio.wifi_join_s", defaults.joinMicros()),
        defaults.joinJoules(),
        values.readInteger(
            "radio.wifi_bytes_per_s", defaults.bytesPerSecond(), 1, MAX_BYTES_PER_SECOND),
        defaults.idleWatts(),
        defaults.receiveWatts(),
        defaults.sendWatts());
  }

  private RadioProfile.Budget readBudget(RadioProfile.Budget defaults) {
    return new RadioProfile.Budget(
        values.readNumber("energy.budget_j", defaults.joules(), 0, MAX_JOULES),
        readMicros(
            "energy.period_s", defaults.periodMicros(), MIN_PERIOD_SECONDS, MAX_PERIOD_SECONDS));
  }

  private RadioProfile.Uplink readUplink(RadioProfile.Uplink defaults) {
    return new RadioProfile.Uplink(
        readMicros(
            "uplink.round_trip_s",
            defaults.roundTripMicros(),
            MIN_ROUND_TRIP_SECONDS,
            MAX_ROUND_TRIP_SECONDS),
        values.readNumber("uplink.wake_j", defaults.wakeJoules(), 0, MAX_JOULES),
        defaults.tailMicros(),
        readMilli("uplink.active_mw", defaults.activeWatts()));
  }

  private double readMilli(String key, double defaultValue) {
    return values.readNumber(key, defaultValue * MILLI_PER_UNIT, 0, MAX_MILLI) / MILLI_PER_UNIT;
  }

  private long readMicros(String key, long defaultMicros, double minSeconds, double maxSeconds) {
    return Micros.fromSeconds(
        values.readNumber(key, Micros.toSeconds(defaultMicros), minSeconds, maxSeconds));
  }
}
