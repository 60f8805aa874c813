package org.vikela.replay.radio;

import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.replay.settings.RandomStream;
import org.vikela.replay.state.RadioState;

/** A radio's adverts, in closed form: they cause no events, and scanners compute their times. */
final class Advertiser {
  /** The event for a payload that was set at {@code changeMicros}. */
  record Report(RadioEvent.AdvertHeard event, long changeMicros) {}

  private final RadioContext context;
  private final int address;
  private RadioState.Advert advert;

  /** The reports of the current and the previous payload, which all scanners share. */
  private Report report;

  private Report previousReport;

  /** A copy from {@code advert}, which saves each scanner a cache miss. */
  private long firstMicros;

  /** The mean interval, or 0 while no advert is sent. */
  private long intervalMicros;

  private double advertsPerSecond;
  private boolean enabled;
  private long enabledMicros;

  Advertiser(RadioContext context, int address, RadioState.Advert advert) {
    this.context = context;
    this.address = address;
    this.advert = advert;
    firstMicros = advert.firstMicros();
    report =
        new Report(new RadioEvent.AdvertHeard(address, advert.payload()), advert.changeMicros());
    previousReport = report;
  }

  RadioState.Advert exportState() {
    return advert;
  }

  /** Replaces the advert. Only a new interval changes the phase. */
  void setAdvert(RadioCommand.SetAdvert command) {
    long nowMicros = context.getNowMicros();
    if (command.interval() != advert.interval()) {
      double phase = context.drawUniform(RandomStream.ADVERT_PHASE, address, nowMicros, 0);
      firstMicros = nowMicros + (long) (phase * command.interval().getMeanMicros());
    }
    previousReport = report;
    report = new Report(new RadioEvent.AdvertHeard(address, command.payload()), nowMicros);
    advert = new RadioState.Advert(command.payload(), nowMicros, command.interval(), firstMicros);
    updateRate();
  }

  /** Follows the radio's power; the programmed advert is retained while it is off. */
  void setEnabled(boolean nextEnabled) {
    enabled = nextEnabled;
    enabledMicros = context.getNowMicros();
    updateRate();
  }

  boolean isAdvertising() {
    return intervalMicros > 0;
  }

  double getAdvertsPerSecond() {
    return advertsPerSecond;
  }

  /** Returns the time of the last advert before {@code limitMicros}, or -1. */
  long findAdvertBefore(long limitMicros) {
    if (intervalMicros == 0 || limitMicros <= firstMicros) {
      return -1;
    }
    long timeMicros = limitMicros - 1 - (limitMicros - 1 - firstMicros) % intervalMicros;
    return timeMicros < enabledMicros ? -1 : timeMicros;
  }

  /** Returns the report of the recent advert that was sent at {@code timeMicros}. */
  Report getReport(long timeMicros) {
    return timeMicros < report.changeMicros() ? previousReport : report;
  }

  private void updateRate() {
    AdvertInterval interval = enabled ? advert.interval() : AdvertInterval.OFF;
    intervalMicros = interval.getMeanMicros();
    advertsPerSecond = interval.getAdvertsPerSecond();
  }
}
