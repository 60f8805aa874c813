package org.vikela.scenario;

import java.util.OptionalLong;

/**
 * A row of {@code devices.csv}.
 *
 * @param cacheBytes overrides the {@code cache_bytes} setting for this device
 * @param facility the id of the shared address that the device serves, or empty
 * @param district empty for a device that replicates every district
 */
public record DeviceSpec(
    String id,
    String village,
    String role,
    double clockDriftPpm,
    long clockOffsetMicros,
    OptionalLong cacheBytes,
    Lifecycle lifecycle,
    String facility,
    Installation installation,
    String district) {
  /** Creates a device that is enrolled for the whole run. */
  public DeviceSpec(
      String id,
      String village,
      String role,
      double clockDriftPpm,
      long clockOffsetMicros,
      OptionalLong cacheBytes) {
    this(
        id,
        village,
        role,
        clockDriftPpm,
        clockOffsetMicros,
        cacheBytes,
        Lifecycle.WHOLE_RUN,
        "",
        Installation.BATTERY,
        "");
  }

  /** Returns whether the device is an always-online server that accepts uplinks. */
  public boolean hub() {
    return installation == Installation.HUB;
  }

  /** Returns whether the device has no energy budget, which is so for every hub. */
  public boolean mains() {
    return installation != Installation.BATTERY;
  }

  public long enrolledMicros() {
    return lifecycle.enrolledMicros();
  }

  public DeviceSpec withCacheBytes(long newCacheBytes) {
    return new DeviceSpec(
        id,
        village,
        role,
        clockDriftPpm,
        clockOffsetMicros,
        OptionalLong.of(newCacheBytes),
        lifecycle,
        facility,
        installation,
        district);
  }

  public DeviceSpec withEnrolledMicros(long newEnrolledMicros) {
    return withLifecycle(
        new Lifecycle(newEnrolledMicros, lifecycle.replacedMicros(), lifecycle.revokedMicros()));
  }

  public DeviceSpec withLifecycle(Lifecycle newLifecycle) {
    return new DeviceSpec(
        id,
        village,
        role,
        clockDriftPpm,
        clockOffsetMicros,
        cacheBytes,
        newLifecycle,
        facility,
        installation,
        district);
  }

  public DeviceSpec withFacility(String newFacility) {
    return new DeviceSpec(
        id,
        village,
        role,
        clockDriftPpm,
        clockOffsetMicros,
        cacheBytes,
        lifecycle,
        newFacility,
        installation,
        district);
  }

  public DeviceSpec withInstallation(Installation newInstallation) {
    return new DeviceSpec(
        id,
        village,
        role,
        clockDriftPpm,
        clockOffsetMicros,
        cacheBytes,
        lifecycle,
        facility,
        newInstallation,
        district);
  }

  public DeviceSpec withDistrict(String newDistrict) {
    return new DeviceSpec(
        id,
        village,
        role,
        clockDriftPpm,
        clockOffsetMicros,
        cacheBytes,
        lifecycle,
        facility,
        installation,
        newDistrict);
  }
}
