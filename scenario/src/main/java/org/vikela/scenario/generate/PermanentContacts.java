package org.vikela.scenario.generate;

import java.util.List;

/** Contacts that last hours or never end: workers who share a house, and a clinic's phones. */
record PermanentContacts(ContactEmitter emitter) {
  private static final double HOME_FROM_S = 18 * Sampler.HOUR_S;
  private static final double HOME_UNTIL_S = 8 * Sampler.HOUR_S;

  /** Pairs {@code percent} of the workers of {@code village}, from each evening to the morning. */
  void emitHouseholds(Village village, int percent) {
    List<Integer> workers = village.workers();
    for (int index = 1; index < workers.size() * percent / 100; index += 2) {
      for (int day = 0; day <= emitter.dayCount(); day++) {
        emitWithinRun(
            (day - 1) * Sampler.DAY_S + HOME_FROM_S,
            day * Sampler.DAY_S + HOME_UNTIL_S,
            workers.get(index - 1),
            workers.get(index));
      }
    }
  }

  /** Keeps all of {@code devices} in range of each other for the whole run. */
  void emitRoom(List<Integer> devices) {
    for (int index = 0; index < devices.size(); index++) {
      for (int peer : devices.subList(0, index)) {
        emitWithinRun(0, Double.POSITIVE_INFINITY, peer, devices.get(index));
      }
    }
  }

  private void emitWithinRun(double startSeconds, double endSeconds, int deviceA, int deviceB) {
    double lastSeconds = emitter.dayCount() * Sampler.DAY_S - 1;
    emitter.emitInterval(
        Math.max(0, startSeconds), Math.min(lastSeconds, endSeconds), deviceA, deviceB);
  }
}
