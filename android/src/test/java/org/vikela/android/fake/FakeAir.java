package org.vikela.android.fake;

import static org.assertj.core.api.Assertions.assertThat;

import android.location.LocationManager;
import android.os.Looper;
import android.os.SystemClock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.rules.ExternalResource;
import org.junit.rules.TemporaryFolder;
import org.robolectric.RuntimeEnvironment;
import org.robolectric.Shadows;
import org.vikela.core.platform.RadioProfile;

/**
 * The phones, the clock and the seeded faults of one test. Time passes only inside {@link
 * #runUntil} and {@link #runFor}, faster than real time. This object's lock guards every fake.
 */
public final class FakeAir extends ExternalResource {
  /** Each tick lasts at least one real millisecond. Links need the apps' threads to keep up. */
  private static final long LINK_TICK_MILLIS = 25;

  private static final long IDLE_TICK_MILLIS = 100;

  private static final Duration REAL_TIMEOUT =
      Duration.ofSeconds(
          Long.getLong("vikela.air.timeout", ThreadActivity.HANG_TIMEOUT.toSeconds()));

  private record Event(long dueMillis, long sequence, Runnable action) {}

  final List<FakePhone> phones = new CopyOnWriteArrayList<>();
  final List<FakeLink> links = new CopyOnWriteArrayList<>();
  final ThreadActivity threads = new ThreadActivity();
  final Random advertRandom;
  private final Random dialRandom;
  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::dueMillis).thenComparingLong(Event::sequence));
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final Map<FakeLink.Kind, Long> deliveredBytes = new HashMap<>();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final TemporaryFolder directory = new TemporaryFolder();
  private double dialFailureProbability = RadioProfile.ANDROID.link().dial().failureProbability();
  private long lastSequence;
  private long fixedTickMillis;

  FakeAir(long seed) {
    advertRandom = new Random(seed);
    dialRandom = new Random(advertRandom.nextLong());
  }

  /** Adds a phone in range, with its adapters on and every permission granted. */
  public FakePhone addPhone(String name) throws IOException {
    FakePhone phone = new FakePhone(this, phones.size(), createDirectory(name));
    phones.add(phone);
    return phone;
  }

  public Path createDirectory(String name) throws IOException {
    return directory.newFolder(name).toPath();
  }

  public <T extends AutoCloseable> T closeAfterTest(T resource) {
    resources.push(resource);
    return resource;
  }

  public synchronized void setDialFailureProbability(double probability) {
    dialFailureProbability = probability;
  }

  /** Fixes the clock's resolution, for a test that measures durations. */
  public void setTickMillis(long millis) {
    fixedTickMillis = millis;
  }

  /** Silently cuts the open links of {@code kinds}. */
  public synchronized void cutLinks(FakeLink.Kind... kinds) {
    links.stream().filter(link -> List.of(kinds).contains(link.kind)).forEach(FakeLink::cutLink);
  }

  public int getLinkCount() {
    return links.size();
  }

  public synchronized long getDeliveredBytes(FakeLink.Kind... kinds) {
    return Stream.of(kinds).mapToLong(kind -> deliveredBytes.getOrDefault(kind, 0L)).sum();
  }

  public void runUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    long tickNanos = startNanos;
    while (!condition.call()) {
      assertThat(violations).as("violations of the platform's limits").isEmpty();
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("real time until " + description)
          .isLessThan(REAL_TIMEOUT);
      // On a loaded machine, the apps' computation and syncs would otherwise consume their
      // timeouts.
      if (!threads.isAnyBusy()) {
        long realMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - tickNanos);
        tickNanos = System.nanoTime();
        advanceClock(computeTickMillis(realMillis));
      }
      Thread.sleep(1);
    }
  }

  public void runFor(Duration duration) throws Exception {
    long endMillis = SystemClock.elapsedRealtime() + duration.toMillis();
    runUntil(duration + " has elapsed", () -> SystemClock.elapsedRealtime() >= endMillis);
  }

  @Override
  protected void before() throws IOException {
    directory.create();
    Shadows.shadowOf(RuntimeEnvironment.getApplication().getSystemService(LocationManager.class))
        .setLocationEnabled(true);
    closeAfterTest(directory::delete);
    closeAfterTest(new GroupProxy(this));
  }

  @Override
  protected void after() {
    try {
      for (AutoCloseable resource : resources) {
        resource.close();
      }
    } catch (Exception e) {
      throw new AssertionError("closing a test resource failed", e);
    }
    assertThat(violations).as("violations of the platform's limits").isEmpty();
  }

  void scheduleAfter(long delayMillis, Runnable action) {
    scheduleAt(SystemClock.elapsedRealtime() + delayMillis, action);
  }

  synchronized void scheduleAt(long dueMillis, Runnable action) {
    events.add(new Event(dueMillis, ++lastSequence, action));
  }

  /** Returns {@code respected}. If it is false, the test fails with {@code violation}. */
  boolean checkLimit(boolean respected, String violation) {
    if (!respected) {
      violations.add(violation);
    }
    return respected;
  }

  boolean drawDialFailure() {
    return dialRandom.nextDouble() < dialFailureProbability;
  }

  String createHardwareAddress() {
    return HexFormat.ofDelimiter(":")
        .withUpperCase()
        .formatHex(ByteBuffer.allocate(Long.BYTES).putLong(++lastSequence).array(), 2, Long.BYTES);
  }

  void recordDelivery(FakeLink.Kind kind, long byteCount) {
    deliveredBytes.merge(kind, byteCount, Long::sum);
  }

  /**
   * The apps' timeouts for a dial and a join use the real clock, so this clock must keep up with it
   * when a loaded machine makes each tick slow. Only time with no event is added to a tick.
   */
  private synchronized long computeTickMillis(long realMillis) {
    long defaultTickMillis = links.isEmpty() ? IDLE_TICK_MILLIS : LINK_TICK_MILLIS;
    long idleMillis =
        events.isEmpty()
            ? IDLE_TICK_MILLIS
            : Math.min(
                IDLE_TICK_MILLIS, events.element().dueMillis() - SystemClock.elapsedRealtime());
    return Math.max(
        fixedTickMillis == 0 ? defaultTickMillis : fixedTickMillis,
        Math.min(realMillis, idleMillis));
  }

  private void advanceClock(long millis) {
    Shadows.shadowOf(Looper.getMainLooper()).idleFor(Duration.ofMillis(millis));
    // The clock waits for the radios' handler threads, however loaded the machine is.
    phones.forEach(phone -> phone.process.waitForHandlers());
    synchronized (this) {
      while (!events.isEmpty() && events.element().dueMillis() <= SystemClock.elapsedRealtime()) {
        events.remove().action().run();
      }
    }
  }
}
