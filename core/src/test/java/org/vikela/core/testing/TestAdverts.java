package org.vikela.core.testing;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.ScanMode;

/**
 * Adverts and scans. By default a device hears each one in range every low-power scan period,
 * whatever its scan, so that tests of other features do not depend on the listening policy.
 */
public final class TestAdverts {
  private static final long PERIOD_MICROS = ScanMode.LOW_POWER.getPeriodMicros();

  /** From a new advert, or the start of a continuous scan, until the advert is heard. */
  private static final long FIRST_DELAY_MICROS = 500 * Micros.MILLISECOND;

  private final TestNetwork network;
  private final Map<TestDevice, RadioCommand.SetAdvert> adverts = new HashMap<>();
  private final Map<TestDevice, ScanMode> scans = new HashMap<>();
  private FrameFilter filter = (sender, payload) -> payload;
  private boolean scanRequired;

  TestAdverts(TestNetwork network) {
    this.network = network;
  }

  public void setFilter(FrameFilter filter) {
    this.filter = filter;
  }

  /** From now on, a device hears nothing while its scan is off. */
  public void requireScan() {
    scanRequired = true;
  }

  public RadioCommand.SetAdvert getAdvert(TestDevice device) {
    return adverts.getOrDefault(device, RadioCommand.SetAdvert.OFF);
  }

  public ScanMode getScan(TestDevice device) {
    return scans.getOrDefault(device, ScanMode.OFF);
  }

  void setAdvert(TestDevice sender, RadioCommand.SetAdvert advert) {
    adverts.put(sender, advert);
    network.getDevices().forEach(receiver -> scheduleAdvert(sender, receiver));
  }

  void setScan(TestDevice receiver, ScanMode scan) {
    scans.put(receiver, scan);
    if (scan == ScanMode.CONTINUOUS) {
      network.getDevices().forEach(sender -> scheduleAdvert(sender, receiver));
    }
  }

  /** Delivers an advert now and once in each period while {@code inContact} holds. */
  void repeatAdvert(TestDevice sender, TestDevice receiver, BooleanSupplier inContact) {
    if (inContact.getAsBoolean()) {
      deliverAdvert(sender, receiver);
      network
          .getQueue()
          .scheduleAfter(PERIOD_MICROS, () -> repeatAdvert(sender, receiver, inContact));
    }
  }

  private void scheduleAdvert(TestDevice sender, TestDevice receiver) {
    if (network.getRadio().isReachable(sender, receiver)) {
      network.getQueue().scheduleAfter(FIRST_DELAY_MICROS, () -> deliverAdvert(sender, receiver));
    }
  }

  private void deliverAdvert(TestDevice sender, TestDevice receiver) {
    RadioCommand.SetAdvert advert = getAdvert(sender);
    if (advert.interval() != AdvertInterval.OFF
        && (!scanRequired || getScan(receiver) != ScanMode.OFF)
        && network.getRadio().isReachable(sender, receiver)) {
      receiver.deliverEvent(
          new RadioEvent.AdvertHeard(
              sender.getIndex(),
              filter.filterFrame(sender, advert.payload()),
              network.getRadio().isUplink(sender, receiver)));
    }
  }
}
