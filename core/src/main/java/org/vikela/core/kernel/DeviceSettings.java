package org.vikela.core.kernel;

import org.vikela.core.platform.FileScale;
import org.vikela.core.platform.RadioProfile;

/**
 * A device's configuration.
 *
 * @param cacheBytes the size of the file store, in unscaled bytes
 * @param fileScale {@link FileScale#NONE}, except in a simulator
 */
public record DeviceSettings(
    RadioProfile radio,
    int urgentCopyLimit,
    int routineCopyLimit,
    long cacheBytes,
    FileScale fileScale,
    Policies policies) {
  public static final DeviceSettings DEFAULT =
      new DeviceSettings(
          RadioProfile.ANDROID, 48, 48, 2_000_000_000L, FileScale.NONE, Policies.DEFAULT);

  public DeviceSettings {
    requireAtLeast("copy_limit.urgent", urgentCopyLimit, 2);
    requireAtLeast("copy_limit.routine", routineCopyLimit, 2);
    requireAtLeast("cache_bytes", cacheBytes, 0);
  }

  private static void requireAtLeast(String key, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(key + " must be at least " + minimum + ", got " + value);
    }
  }
}
