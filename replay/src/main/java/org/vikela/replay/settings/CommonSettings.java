package org.vikela.replay.settings;

import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Policies;
import org.vikela.core.platform.FileScale;
import org.vikela.core.platform.RadioProfile;

/** The values of {@link DeviceSettings}, in a form that a run can send to its processes. */
public record CommonSettings(
    RadioProfile radio,
    int urgentCopyLimit,
    int routineCopyLimit,
    long cacheBytes,
    int fileScale,
    Policies policies) {
  CommonSettings withFileScale(int divisor) {
    return new CommonSettings(
        radio, urgentCopyLimit, routineCopyLimit, cacheBytes, divisor, policies);
  }

  DeviceSettings createDeviceSettings(long deviceCacheBytes, boolean mains) {
    return new DeviceSettings(
        mains ? createMainsProfile() : radio,
        urgentCopyLimit,
        routineCopyLimit,
        deviceCacheBytes,
        fileScale == 1 ? FileScale.NONE : new DivisorScale(fileScale),
        policies);
  }

  private RadioProfile createMainsProfile() {
    return new RadioProfile(
        radio.advert(),
        radio.scan(),
        radio.cpu(),
        radio.link(),
        radio.wifi(),
        RadioProfile.Budget.UNLIMITED,
        radio.uplink());
  }
}
