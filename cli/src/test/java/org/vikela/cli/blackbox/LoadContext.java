package org.vikela.cli.blackbox;

import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.EventLog;

/**
 * What the clients of one machine share.
 *
 * @param earlierEvents the record from before this process started, after a power loss
 */
record LoadContext(
    RunPlan plan,
    RecordingClient client,
    EventLog log,
    TaskGroup tasks,
    List<String> devices,
    List<Event> earlierEvents,
    LoadPeriod period) {
  static void sleepUntil(long timeMillis) throws InterruptedException {
    Thread.sleep(Math.max(0, timeMillis - System.currentTimeMillis()));
  }

  long getStartMillis() {
    return period.getStartMillis();
  }

  long getLoadEndMillis() {
    return period.getEndMillis();
  }

  boolean isLoadRunning() {
    return System.currentTimeMillis() < getLoadEndMillis();
  }

  List<String> listLocalDevices() {
    return devices.stream().filter(client::isLocal).toList();
  }

  <T> List<T> selectEarlierEvents(Class<T> type) {
    return EventLog.selectEvents(earlierEvents, type);
  }

  Random createRandom(String purpose) {
    int hash = Objects.hash(purpose, plan.seed, plan.hostIndex, earlierEvents.size());
    return new Random(new SplittableRandom(hash).nextLong());
  }
}
