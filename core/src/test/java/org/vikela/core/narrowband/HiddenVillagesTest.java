package org.vikela.core.narrowband;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestChannel;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/**
 * Villages that cannot hear each other share one channel to their clinic, and no carrier helps.
 * Each has 31 referrals in a day's 10 working hours, of 1 to 5 kB, after 2.6 routine notes each.
 * The {@code narrowband.*} properties vary that for the figures in the manual.
 */
class HiddenVillagesTest {
  private static final int WORKER_COUNT = 12;
  private static final double DAILY_REFERRALS = 31;
  private static final double MEAN_PREDECESSORS = 2.6;
  private static final long WORKING_MICROS = 10 * Micros.HOUR;

  private final int villageCount = Integer.getInteger("narrowband.villages", 4);
  private final int dayCount = Integer.getInteger("narrowband.days", 1);
  private final double loadFactor = readProperty("narrowband.load", 1);
  private final double sizeFactor = readProperty("narrowband.size", 1);
  private final long seed = Long.getLong("narrowband.seed", 100);
  private final SplittableRandom random = new SplittableRandom(seed);
  private final TestNetwork network =
      new TestNetwork(
          seed,
          IntStream.rangeClosed(0, villageCount * (1 + WORKER_COUNT))
              .mapToObj(HiddenVillagesTest::createEnrolment)
              .toList(),
          DeviceSettings.DEFAULT);
  private final TestChannel channel =
      network
          .getRadio()
          .addChannel(
              TestChannel.createProfile(
                  Integer.getInteger("narrowband.bits_per_s", 1_760),
                  readProperty("narrowband.duty", 0.1)),
              seed);
  private final TestDevice clinic = network.getDevice(0);
  private final Map<Long, Long> sentMicrosById = new HashMap<>();
  private final List<Long> waitsMicros = new ArrayList<>();
  private long noteBytes;

  @Test
  void mostReferralsAreShownWithinAnHour() {
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onCommit(TestDevice device, WriteBatch batch) {
            batch.events().forEach(HiddenVillagesTest.this::recordEvent);
          }
        });
    clinic.connectToMains();
    for (int village = 0; village < villageCount; village++) {
      TestDevice post = network.getDevice(1 + village * (1 + WORKER_COUNT));
      post.connectToMains();
      channel.connectPair(post, clinic, readProperty("narrowband.loss", 0.1));
      for (int count = 0; count < DAILY_REFERRALS * loadFactor * dayCount; count++) {
        // The first workers of a village write far more than the last.
        int rank = (int) (WORKER_COUNT * Math.pow(random.nextDouble(), 2));
        TestDevice worker = network.getDevice(post.getIndex() + 1 + rank);
        long delayMicros =
            Micros.HOUR + random.nextInt(dayCount) * Micros.DAY + random.nextLong(WORKING_MICROS);
        long noteSeed = random.nextLong();
        network.getQueue().scheduleAfter(delayMicros, () -> sendReferral(worker, post, noteSeed));
      }
    }

    network.runFor((dayCount + 1) * Micros.DAY);

    waitsMicros.sort(null);
    System.out.printf(
        "%d referrals: %.1f%% in 1 h, %.1f%% in 6 h, %.1f%% in 24 h, median %d s;"
            + " %.3f frame bytes for each byte of notes; %d collisions; clinic airtime %d s%n",
        sentMicrosById.size(),
        100 * computeShare(Micros.HOUR),
        100 * computeShare(6 * Micros.HOUR),
        100 * computeShare(Micros.DAY),
        waitsMicros.get(waitsMicros.size() / 2) / Micros.SECOND,
        (double) channel.getByteCount() / noteBytes,
        channel.getCollisionCount(),
        channel.getAirtimeMicros(clinic) / Micros.SECOND);
    assertThat(computeShare(Micros.HOUR)).isGreaterThan(0.85);
  }

  private void sendReferral(TestDevice worker, TestDevice post, long noteSeed) {
    SplittableRandom noteRandom = new SplittableRandom(noteSeed);
    while (noteRandom.nextDouble() < MEAN_PREDECESSORS / (1 + MEAN_PREDECESSORS)) {
      sendNote(worker, Priority.ROUTINE, noteRandom);
    }
    sentMicrosById.put(sendNote(worker, Priority.URGENT, noteRandom), network.getNowMicros());
    network.getRadio().openLink(worker, post);
  }

  private long sendNote(TestDevice worker, Priority priority, SplittableRandom noteRandom) {
    byte[] body = new byte[(int) (sizeFactor * noteRandom.nextInt(1_000, 5_001))];
    noteRandom.nextBytes(body);
    noteBytes += body.length;
    NoteRequest request = NoteRequest.of(clinic.getDeviceId(), body, priority);
    return worker.call(services -> services.messages().send(request)).messageId();
  }

  private void recordEvent(Object event) {
    if (event instanceof NoteEvent.MessageAppended appended
        && sentMicrosById.containsKey(appended.messageId())) {
      waitsMicros.add(network.getNowMicros() - sentMicrosById.get(appended.messageId()));
    }
  }

  private double computeShare(long maxWaitMicros) {
    return (double) waitsMicros.stream().filter(micros -> micros <= maxWaitMicros).count()
        / sentMicrosById.size();
  }

  private static Enrolment createEnrolment(int index) {
    int village = (index + WORKER_COUNT) / (1 + WORKER_COUNT);
    return new Enrolment("device-" + index, "Device " + index, "village-" + village, false);
  }

  private static double readProperty(String name, double defaultValue) {
    return Double.parseDouble(System.getProperty(name, Double.toString(defaultValue)));
  }
}
