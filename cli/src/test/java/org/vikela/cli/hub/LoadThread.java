package org.vikela.cli.hub;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.radio.Uptime;

/** Runs the sockets, timers and tasks of many sites. Other threads call only {@link #execute}. */
final class LoadThread implements Executor {
  private static final long MAX_WAIT_MILLIS = 1_000;

  private record Timer(long dueMicros, LoadSite site) {}

  private final Selector selector = Selector.open();
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(256 << 10);
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Set<LoadSite> dueSites = new LinkedHashSet<>();
  private final Map<LoadSite, Timer> timersBySite = new HashMap<>();
  private final TreeSet<Timer> timers =
      new TreeSet<>(
          Comparator.comparingLong(Timer::dueMicros)
              .thenComparingInt(timer -> timer.site().getIndex()));

  LoadThread() throws IOException {
    DaemonThreads.startThread("load", this::runLoop);
  }

  Selector getSelector() {
    return selector;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    selector.wakeup();
  }

  void requestStep(LoadSite site) {
    dueSites.add(site);
  }

  private void runLoop() {
    try {
      while (true) {
        waitForWork();
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
          task.run();
        }
        while (!timers.isEmpty() && timers.first().dueMicros() <= Uptime.getMicros()) {
          requestStep(timers.pollFirst().site());
        }
        List<LoadSite> sites = List.copyOf(dueSites);
        dueSites.clear();
        sites.forEach(this::runStep);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void waitForWork() throws IOException {
    long delayMicros =
        timers.isEmpty() ? Long.MAX_VALUE : timers.first().dueMicros() - Uptime.getMicros();
    if (!dueSites.isEmpty() || delayMicros <= 0) {
      selector.selectNow();
    } else {
      selector.select(1 + Math.min(MAX_WAIT_MILLIS, TimeUnit.MICROSECONDS.toMillis(delayMicros)));
    }
    selector.selectedKeys().stream()
        .filter(key -> key.isValid())
        .forEach(key -> ((LoadSite.Uplink) key.attachment()).handleReadiness(buffer));
    selector.selectedKeys().clear();
  }

  private void runStep(LoadSite site) {
    Timer timer = new Timer(site.runStep(), site);
    Timer previous = timersBySite.put(site, timer);
    if (previous != null) {
      timers.remove(previous);
    }
    timers.add(timer);
  }
}
