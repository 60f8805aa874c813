package org.vikela.replay.settings;

import java.util.Map;
import java.util.Objects;
import org.vikela.core.platform.RadioProfile;
import org.vikela.scenario.Micros;

/** Reads the {@code radio.*} and {@code energy.*} settings. */
final class RadioSettings {
  private static final String DEFAULT_PROFILE = "default";
  private static final double MILLI_PER_UNIT = 1_000;
  private static final double MAX_MILLI = 1e6;
  private static final double MAX_JOULES = 1e12;
  private static final double MAX_DELAY_SECONDS = 600;
  private static final double MAX_PERIOD_SECONDS = 1e9;
  private static final double MIN_PERIOD_SECONDS = 60;
  private static final double MICROSECOND = 1e-6;
  private static final long MAX_BYTES_PER_SECOND = 1_000_000_000_000L;
  private static final int MAX_LINKS = 1_000;

  /** The defaults that each {@code radio.profile} replaces. */
  private static final Map<String, Map<String, String>> PROFILES =
      Map.of(
          DEFAULT_PROFILE,
          Map.of(),
          "ble-wifi",
          Map.of(
              "radio.listen_mw", "50",
              "radio.wake_mj", "0.3",
              "radio.link_setup_s", "5",
              "radio.link_setup_j", "2",
              "radio.link_idle_mw", "260",
              "radio.broadcast_needs_link", "true"),
          "wifi-direct",
          Map.of(
              "radio.listen_mw", "350",
              "radio.wake_mj", "500",
              "radio.link_setup_s", "8",
              "radio.broadcast_needs_link", "true"));

  private final SettingValues values;

  RadioSettings(SettingValues values) {
    this.values = values;
  }

  RadioProfile readProfile() {
    String name = values.readName("radio.profile", DEFAULT_PROFILE, PROFILES.keySet());
    values.applyDefaults(Objects.requireNonNull(PROFILES.get(name)));
    RadioProfile.Power power = readPower(RadioProfile.DEFAULT.power());
    return new RadioProfile(
        power,
        readLink(RadioProfile.DEFAULT.link(), power.listenWatts()),
        readChannel(RadioProfile.DEFAULT.channel()),
        readBudget(RadioProfile.DEFAULT.budget()));
  }

  /** Reads a short duration given in seconds. */
  long readDelayMicros(String key, long defaultMicros) {
    return readMicros(key, defaultMicros, 0, MAX_DELAY_SECONDS);
  }

  private RadioProfile.Power readPower(RadioProfile.Power defaults) {
    return new RadioProfile.Power(
        readMilli("radio.sleep_mw", defaults.sleepWatts()),
        readMilli("radio.listen_mw", defaults.listenWatts()),
        readMilli("radio.receive_mw", defaults.receiveWatts()),
        readMilli("radio.transmit_mw", defaults.transmitWatts()),
        readMilli("radio.wake_mj", defaults.wakeJoules()));
  }

  private RadioProfile.Link readLink(RadioProfile.Link defaults, double listenWatts) {
    return new RadioProfile.Link(
        readDelayMicros("radio.link_setup_s", defaults.setupMicros()),
        values.readNumber("radio.link_setup_j", defaults.setupJoules(), 0, MAX_JOULES),
        readMilli("radio.link_idle_mw", listenWatts),
        (int) values.readInteger("radio.max_links", defaults.maxLinks(), 1, MAX_LINKS),
        readRate("radio.unicast_bytes_per_s", defaults.bytesPerSecond()));
  }

  private RadioProfile.Channel readChannel(RadioProfile.Channel defaults) {
    return new RadioProfile.Channel(
        readMicros("radio.beacon_s", defaults.beaconMicros(), MICROSECOND, 1),
        readDelayMicros("radio.frame_overhead_s", defaults.frameOverheadMicros()),
        readDelayMicros("radio.latency_s", defaults.latencyMicros()),
        readRate("radio.broadcast_bytes_per_s", defaults.broadcastBytesPerSecond()),
        values.readNumber("radio.broadcast_loss", defaults.broadcastLoss(), 0, 1),
        values.readInteger("radio.broadcast_needs_link", 0, 0, 1) == 1);
  }

  private RadioProfile.Budget readBudget(RadioProfile.Budget defaults) {
    return new RadioProfile.Budget(
        values.readNumber("energy.budget_j", defaults.joules(), 0, MAX_JOULES),
        readMicros(
            "energy.period_s", defaults.periodMicros(), MIN_PERIOD_SECONDS, MAX_PERIOD_SECONDS));
  }

  private double readMilli(String key, double defaultValue) {
    return values.readNumber(key, defaultValue * MILLI_PER_UNIT, 0, MAX_MILLI) / MILLI_PER_UNIT;
  }

  private long readRate(String key, long defaultValue) {
    return values.readInteger(key, defaultValue, 1, MAX_BYTES_PER_SECOND);
  }

  private long readMicros(String key, long defaultMicros, double minSeconds, double maxSeconds) {
    return Micros.fromSeconds(
        values.readNumber(key, Micros.toSeconds(defaultMicros), minSeconds, maxSeconds));
  }
}
