package org.vikela.core.kernel;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.vikela.core.platform.FileScale;
import org.vikela.core.platform.RadioProfile;

/**
 * A device's configuration.
 *
 * @param cacheBytes the size of the file store, in unscaled bytes
 * @param fileScale {@link FileScale#NONE}, except in a simulator
 * @param uplinkEndpoints where the device opens uplinks, besides the roster's hubs; any enrolled
 *     device may answer there
 */
public record DeviceSettings(
    RadioProfile radio,
    int urgentCopyLimit,
    int routineCopyLimit,
    long cacheBytes,
    FileScale fileScale,
    Policies policies,
    List<String> uplinkEndpoints) {
  /** Below this copy limit, the router cannot spare a token. */
  private static final int MIN_LIMIT_WITH_MANUAL_TOKEN = 16;

  public static final DeviceSettings DEFAULT =
      new DeviceSettings(
          RadioProfile.ANDROID, 48, 48, 2_000_000_000L, FileScale.NONE, Policies.DEFAULT);

  public DeviceSettings {
    requireAtLeast("copy_limit.urgent", urgentCopyLimit, 2);
    requireAtLeast("copy_limit.routine", routineCopyLimit, 2);
    requireAtLeast("cache_bytes", cacheBytes, 0);
    uplinkEndpoints = Collections.unmodifiableList(new ArrayList<>(uplinkEndpoints));
  }

  /** Creates the settings of a device that opens uplinks only to the roster's hubs. */
  public DeviceSettings(
      RadioProfile radio,
      int urgentCopyLimit,
      int routineCopyLimit,
      long cacheBytes,
      FileScale fileScale,
      Policies policies) {
    this(
        radio,
        urgentCopyLimit,
        routineCopyLimit,
        cacheBytes,
        fileScale,
        policies,
        Collections.emptyList());
  }

  public DeviceSettings withUplinkEndpoints(List<String> endpoints) {
    return new DeviceSettings(
        radio, urgentCopyLimit, routineCopyLimit, cacheBytes, fileScale, policies, endpoints);
  }

  /** Returns whether the device has no energy budget. */
  public boolean isMainsPowered() {
    return radio.budget().equals(RadioProfile.Budget.UNLIMITED);
  }

  /**
   * Returns the tokens of each own note that are hidden from the router, for a handover or an
   * export (journal/manual-handover.md).
   */
  public int getManualTokenCount() {
    return Math.min(urgentCopyLimit, routineCopyLimit) < MIN_LIMIT_WITH_MANUAL_TOKEN ? 0 : 1;
  }

  private static void requireAtLeast(String key, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(key + " must be at least " + minimum + ", got " + value);
    }
  }
}
