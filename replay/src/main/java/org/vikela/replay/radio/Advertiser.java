package org.vikela.replay.radio;

import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioCommand;
import org.vikela.replay.settings.RandomStream;
import org.vikela.replay.state.RadioState;

/** A radio's adverts, in closed form: they cause no events, and scanners compute their times. */
final class Advertiser {
  private final RadioContext context;
  private final int address;
  private RadioState.Advert advert;
  private RadioState.Advert previous;

  /** The mean interval, or 0 while no advert is sent. */
  private long intervalMicros;

  private double advertsPerSecond;
  private boolean enabled;
  private long enabledMicros;

  Advertiser(RadioContext context, int address, RadioState.Advert advert) {
    this.context = context;
    this.address = address;
    this.advert = advert;
    previous = advert;
  }

  RadioState.Advert exportState() {
    return advert;
  }

  /** Replaces the advert. Only a new interval changes the phase. */
  void setAdvert(RadioCommand.SetAdvert command) {
    long nowMicros = context.getNowMicros();
    long firstMicros = advert.firstMicros();
    if (command.interval() != advert.interval()) {
      double phase = context.drawUniform(RandomStream.ADVERT_PHASE, address, nowMicros, 0);
      firstMicros = nowMicros + (long) (phase * command.interval().getMeanMicros());
    }
    previous = advert;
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
    if (intervalMicros == 0 || limitMicros <= advert.firstMicros()) {
      return -1;
    }
    long timeMicros = limitMicros - 1 - (limitMicros - 1 - advert.firstMicros()) % intervalMicros;
    return timeMicros < enabledMicros ? -1 : timeMicros;
  }

  /** Returns the recent advert that was sent at {@code timeMicros}. */
  RadioState.Advert getAdvert(long timeMicros) {
    return timeMicros < advert.changeMicros() ? previous : advert;
  }

  private void updateRate() {
    AdvertInterval interval = enabled ? advert.interval() : AdvertInterval.OFF;
    intervalMicros = interval.getMeanMicros();
    advertsPerSecond = interval.getAdvertsPerSecond();
  }
}
