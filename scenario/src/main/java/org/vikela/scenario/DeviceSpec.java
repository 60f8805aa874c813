package org.vikela.scenario;

import java.util.OptionalLong;

/**
 * A row of {@code devices.csv}.
 *
 * @param cacheBytes overrides the {@code cache_bytes} setting for this device
 */
public record DeviceSpec(
    String id,
    String village,
    String role,
    double clockDriftPpm,
    long clockOffsetMicros,
    OptionalLong cacheBytes) {
  public DeviceSpec withCacheBytes(long newCacheBytes) {
    return new DeviceSpec(
        id, village, role, clockDriftPpm, clockOffsetMicros, OptionalLong.of(newCacheBytes));
  }
}
