package org.vikela.replay.settings;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.vikela.baselines.Baselines;
import org.vikela.baselines.caching.CachingBaselines;
import org.vikela.baselines.listening.ListeningBaselines;
import org.vikela.baselines.routing.RoutingBaselines;
import org.vikela.core.PolicyCatalog;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;
import org.vikela.core.platform.RadioProfile;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.ScenarioException;
import org.vikela.scenario.ScenarioHeader;

/**
 * Everything besides the scenario that a run's results depend on.
 *
 * @param common the settings of a device that has no {@code cache_bytes} of its own
 * @param rangeMeters the range between two attendees of a gathering that both have a position
 * @param values the effective value of every setting by key, defaults included
 * @param overriddenDefaults the default of each setting that a file or an option gave
 */
public record RunSettings(
    long seed,
    CommonSettings common,
    long commitMicros,
    double wanderPpm,
    double rangeMeters,
    NarrowbandSettings narrowband,
    Installations installations,
    Map<String, String> values,
    Map<String, String> overriddenDefaults) {
  /** The largest error of a monotonic clock that devices are specified for. */
  private static final double MAX_CLOCK_ERROR_PPM = 400;

  private static final double MAX_WANDER_PPM = 100;
  private static final double DEFAULT_WANDER_PPM = 2;
  private static final long DEFAULT_COMMIT_MICROS = 20_000;
  private static final int MIN_COPY_LIMIT = 2;
  private static final int MAX_COPY_LIMIT = 1 << 30;
  private static final String DECLARED_TRIP_SHARE = "trips.declared_share";
  private static final String STATUS_COUNT = "inbox.status_count";
  private static final int MAX_STATUS_COUNT = 3;
  private static final long MAX_CACHE_BYTES = 1L << 50;
  private static final long MONTH_HOURS = 365 * 24 / 12;
  private static final long MAX_INTERVAL_HOURS = 1_000_000;

  /**
   * Applies {@code overrides} to the settings of {@code scenario.toml}, at file scale 1.
   *
   * @throws ScenarioException that names the location of an unknown or invalid setting
   */
  public static RunSettings resolve(
      ScenarioHeader header, Map<String, String> overrides, long seed) {
    SettingValues values = new SettingValues(header, overrides);
    values.applyOverrides(
        RoutingBaselines.getForcedSettings(
            values.readPolicyName("routing", RoutingBaselines.NAMES)));
    RadioSettings radio = new RadioSettings(values);
    DeviceSettings defaults = DeviceSettings.DEFAULT;
    CommonSettings common =
        new CommonSettings(
            radio.readProfile(),
            readCopyLimit(values, "copy_limit.urgent", defaults.urgentCopyLimit()),
            readCopyLimit(values, "copy_limit.routine", defaults.routineCopyLimit()),
            values.readInteger("cache_bytes", defaults.cacheBytes(), 0, MAX_CACHE_BYTES),
            1,
            readPolicies(values));
    values.readNumber(DECLARED_TRIP_SHARE, 0, 0, 1);
    values.readInteger(ScenarioHeader.RETENTION_DAYS_KEY, 0, 0, ProgramSettings.MAX_RETENTION_DAYS);
    values.readInteger(ScenarioHeader.READ_INTERVAL_KEY, 0, 0, MAX_INTERVAL_HOURS);
    values.readInteger(STATUS_COUNT, 0, 0, MAX_STATUS_COUNT);
    values.readInteger(ScenarioHeader.PERIOD_HOURS_KEY, MONTH_HOURS, 0, MAX_INTERVAL_HOURS);
    long commitMicros = radio.readDelayMicros("flash.commit_s", DEFAULT_COMMIT_MICROS);
    double wanderPpm = values.readNumber("clock.wander_ppm", DEFAULT_WANDER_PPM, 0, MAX_WANDER_PPM);
    header.devices().forEach(spec -> checkClockError(spec, wanderPpm));
    return new RunSettings(
        seed,
        common,
        commitMicros,
        wanderPpm,
        radio.readRangeMeters(),
        NarrowbandSettings.readSettings(values),
        Installations.fromDevices(header.devices()),
        values.getEffectiveValues(),
        values.getOverriddenDefaults());
  }

  public DeviceSettings device() {
    return common.createDeviceSettings(common.cacheBytes(), false);
  }

  public RadioProfile radio() {
    return common.radio();
  }

  public int fileScale() {
    return common.fileScale();
  }

  public RunSettings withFileScale(int fileScale) {
    return new RunSettings(
        seed,
        common.withFileScale(fileScale),
        commitMicros,
        wanderPpm,
        rangeMeters,
        narrowband,
        installations,
        values,
        overriddenDefaults);
  }

  /** Returns these settings for the hubs and mains-powered devices of {@code header}. */
  public RunSettings withInstallations(ScenarioHeader header) {
    return new RunSettings(
        seed,
        common,
        commitMicros,
        wanderPpm,
        rangeMeters,
        narrowband,
        Installations.fromDevices(header.devices()),
        values,
        overriddenDefaults);
  }

  public double getDeclaredTripShare() {
    return Double.parseDouble(values.getOrDefault(DECLARED_TRIP_SHARE, "0"));
  }

  public ProgramSettings getProgramSettings() {
    return new ProgramSettings(
            TimeUnit.DAYS.toSeconds(getInteger(ScenarioHeader.RETENTION_DAYS_KEY)))
        .withHubs(installations.listHubs());
  }

  /** Returns the time from the end of a packet's transmission to its arrival. */
  public long getUplinkLatencyMicros() {
    return radio().uplink().roundTripMicros() / 2;
  }

  public long getReadIntervalMicros() {
    return TimeUnit.HOURS.toMicros(getInteger(ScenarioHeader.READ_INTERVAL_KEY));
  }

  /** Returns how many statuses users set on each urgent note, one at each reading. */
  public int getStatusCount() {
    return (int) getInteger(STATUS_COUNT);
  }

  public long getPeriodMicros() {
    return TimeUnit.HOURS.toMicros(getInteger(ScenarioHeader.PERIOD_HOURS_KEY));
  }

  public DeviceSettings getDeviceSettings(DeviceSpec spec) {
    return common.createDeviceSettings(spec.cacheBytes().orElse(common.cacheBytes()), spec.mains());
  }

  private long getInteger(String key) {
    return Long.parseLong(values.getOrDefault(key, "0"));
  }

  private static int readCopyLimit(SettingValues values, String key, int defaultLimit) {
    return (int) values.readInteger(key, defaultLimit, MIN_COPY_LIMIT, MAX_COPY_LIMIT);
  }

  private static Policies readPolicies(SettingValues values) {
    Map<String, Double> overrides = new HashMap<>();
    for (Parameter parameter : PolicyCatalog.getParameters(Baselines.PARAMETERS).values()) {
      double value =
          values.readNumber(
              parameter.key(), parameter.defaultValue(), parameter.minimum(), parameter.maximum());
      if (values.isGiven(parameter.key())) {
        overrides.put(parameter.key(), value);
      }
    }
    return new Policies(
        values.readPolicyName("routing", RoutingBaselines.NAMES),
        values.readPolicyName("listening", ListeningBaselines.NAMES),
        values.readPolicyName("caching", CachingBaselines.NAMES),
        values.readPolicyName("crowd", Baselines.CROWD_NAMES),
        overrides);
  }

  private static void checkClockError(DeviceSpec spec, double wanderPpm) {
    if (Math.abs(spec.clockDriftPpm()) + 2 * wanderPpm > MAX_CLOCK_ERROR_PPM) {
      throw new ScenarioException(
          "devices.csv",
          "clock_drift_ppm %s of device '%s' plus twice clock.wander_ppm %s exceeds %s"
              .formatted(spec.clockDriftPpm(), spec.id(), wanderPpm, MAX_CLOCK_ERROR_PPM));
    }
  }
}
