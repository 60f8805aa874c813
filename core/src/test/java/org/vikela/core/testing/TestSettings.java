package org.vikela.core.testing;

import java.util.HashMap;
import java.util.Map;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Policies;
import org.vikela.core.message.cursor.CursorPublisher;
import org.vikela.core.message.note.CompressedEnvelope;
import org.vikela.core.platform.FileScale;
import org.vikela.core.platform.RadioProfile;

/** Device settings that differ from the defaults in a few values. */
public final class TestSettings {
  /** A router whose token split does not depend on the history of meetings. */
  public static final String SPRAY_AND_WAIT = "spray-and-wait";

  private TestSettings() {}

  public static DeviceSettings create(RadioProfile radio) {
    DeviceSettings defaults = DeviceSettings.DEFAULT;
    return new DeviceSettings(
        radio,
        defaults.urgentCopyLimit(),
        defaults.routineCopyLimit(),
        defaults.cacheBytes(),
        FileScale.NONE,
        defaults.policies());
  }

  public static DeviceSettings create(String routing, int copyLimit) {
    return create(routing, copyLimit, DeviceSettings.DEFAULT.cacheBytes());
  }

  public static DeviceSettings create(String routing, int copyLimit, long cacheBytes) {
    // A test network has too few senders for cursor reports at the default threshold.
    Map<String, Double> overrides = Map.of(CursorPublisher.MIN_SENDERS.key(), 1.0);
    Policies policies = new Policies(routing, Policies.OWN, Policies.OWN, Policies.OWN, overrides);
    return new DeviceSettings(
        RadioProfile.ANDROID, copyLimit, copyLimit, cacheBytes, FileScale.NONE, policies);
  }

  static DeviceSettings disableCompressionNotices(DeviceSettings settings) {
    Policies policies = settings.policies();
    Map<String, Double> overrides = new HashMap<>(policies.overrides());
    overrides.put(CompressedEnvelope.NOTICES.key(), 0.0);
    return new DeviceSettings(
        settings.radio(),
        settings.urgentCopyLimit(),
        settings.routineCopyLimit(),
        settings.cacheBytes(),
        settings.fileScale(),
        new Policies(
            policies.routing(),
            policies.listening(),
            policies.caching(),
            policies.crowd(),
            overrides),
        settings.uplinkEndpoints());
  }

  /** Returns {@code settings} for a device with no energy budget. */
  public static DeviceSettings removeBudget(DeviceSettings settings) {
    RadioProfile radio = settings.radio();
    return new DeviceSettings(
        new RadioProfile(
            radio.advert(),
            radio.scan(),
            radio.cpu(),
            radio.link(),
            radio.wifi(),
            RadioProfile.Budget.UNLIMITED),
        settings.urgentCopyLimit(),
        settings.routineCopyLimit(),
        settings.cacheBytes(),
        settings.fileScale(),
        settings.policies(),
        settings.uplinkEndpoints());
  }

  /** Returns {@code settings} for a radio that has only its base bearer. */
  public static DeviceSettings removeWifi(DeviceSettings settings) {
    RadioProfile radio = settings.radio();
    return new DeviceSettings(
        new RadioProfile(
            radio.advert(), radio.scan(), radio.cpu(), radio.link(), null, radio.budget()),
        settings.urgentCopyLimit(),
        settings.routineCopyLimit(),
        settings.cacheBytes(),
        settings.fileScale(),
        settings.policies());
  }
}
