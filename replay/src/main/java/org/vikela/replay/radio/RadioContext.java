package org.vikela.replay.radio;

import java.util.Objects;
import java.util.function.Consumer;
import org.vikela.core.platform.RadioProfile;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.settings.RandomStream;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.time.EventQueue;
import org.vikela.replay.time.ParallelLoop;

/** What every part of one encounter's radio model uses. */
public record RadioContext(
    RunSettings settings, EventQueue queue, Consumer<HistoryRecord> history, ParallelLoop loop) {
  RadioProfile profile() {
    return settings.radio();
  }

  long getNowMicros() {
    return queue.getNowMicros();
  }

  /** Returns when something that leaves the air now reaches a device. */
  long getArrivalMicros() {
    return getNowMicros() + profile().link().latencyMicros();
  }

  RadioProfile.Wifi getWifi() {
    return Objects.requireNonNull(profile().wifi(), "the radio profile has no Wi-Fi groups");
  }

  double drawUniform(RandomStream stream, int device, long first, long second) {
    return stream.drawUniform(settings.seed(), device, first, second);
  }
}
