package org.vikela.core.uplink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.readTexts;
import static org.vikela.core.testing.TestApp.sendNote;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

/** Bounds the bytes of frames and the modem's wakes, which are deterministic, and prints them. */
class UplinkCostTest extends UplinkFixture {
  private final Map<TestDevice, Integer> wakeCounts = new HashMap<>();
  private final Map<TestDevice, Long> activityMicros = new HashMap<>();
  private final Map<TestDevice, Integer> frameCounts = new HashMap<>();

  @BeforeEach
  void countWakes() {
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onFrameSent(TestDevice sender, TestDevice receiver, Frame frame) {
            for (TestDevice end : List.of(sender, receiver)) {
              recordActivity(end);
              frameCounts.merge(end, 1, Integer::sum);
            }
          }

          @Override
          public void onRadioCommand(TestDevice device, RadioCommand command) {
            if (command instanceof RadioCommand.OpenUplink
                || command instanceof RadioCommand.Close) {
              recordActivity(device);
            }
          }
        });
  }

  @Test
  void phoneThatWasSuspendedDuringADialIsNotChargedForThatTime() {
    authority.setHubs(hub);
    connectSite(clinic);
    startCoverage(worker);
    network.runUntil(() -> internet.getDialCount(worker) > 0, Micros.HOUR);
    worker.setPaused(true);
    network.runFor(Micros.HOUR);
    worker.setPaused(false);
    network.runFor(Micros.MINUTE);

    waitUntilDelivered(clinic, TestApp.sendNote(clinic, worker, REFERRAL), Micros.HOUR);

    assertThat(TestApp.readInbox(worker)).hasSize(1);
  }

  @Test
  void aNoteAndItsReceiptCostLittleInANewSession() {
    authority.setHubs(hub);
    connectSite(clinic);
    passThroughCoverage(worker);
    network.runFor(Micros.HOUR);

    assertThat(measureOverhead("new session", () -> passThroughCoverage(worker))).isLessThan(800);
  }

  @Test
  void aNoteAndItsReceiptCostLittleInAnOpenSession() {
    authority.setHubs(hub);
    connectSite(clinic);
    connectSite(worker);

    assertThat(measureOverhead("open session", () -> network.runFor(10 * Micros.SECOND)))
        .isLessThan(300);
  }

  /** {@code -Duplink.note_count=20000} gives the figure in the manual. */
  @Test
  void anIdleSitePaysNothingForTheNotesOfOthers() {
    authority.setHubs(hub, secondHub);
    List.of(worker, clinic, courier).forEach(this::connectSite);
    int noteCount = Integer.getInteger("uplink.note_count", 500);

    for (int index = 0; index < noteCount; index++) {
      sendNote(worker, clinic, "note " + index);
      network.runFor(Micros.DAY / noteCount);
    }

    // Each frame is a packet, and is acknowledged by another.
    long wireBytes = internet.getByteCount(courier) + 2 * 40L * frameCounts.get(courier);
    System.out.println(
        "idle site: "
            + internet.getByteCount(courier)
            + " B of frames, "
            + wireBytes
            + " B with headers");
    assertThat(readTexts(clinic)).hasSize(noteCount);
    assertThat(wireBytes).isLessThan(400_000);
  }

  @ParameterizedTest
  @CsvSource({"steady, 0", "flapping, 30", "flapping with dead hubs, 30", "ended, 0"})
  void theModemKeepsToItsShareOfEnergy(String coverage, int periodSeconds) {
    authority.setHubs(hub, secondHub);
    connectSite(clinic);
    if (coverage.endsWith("dead hubs")) {
      List.of(hub, secondHub).forEach(TestDevice::crash);
      sendNote(worker, clinic, REFERRAL, Priority.URGENT);
    }
    RadioProfile radio = RadioProfile.ANDROID;
    passThroughCoverage(worker);

    for (long endMicros = network.getNowMicros() + radio.budget().periodMicros();
        network.getNowMicros() < endMicros; ) {
      if (!coverage.equals("ended")) {
        startCoverage(worker);
      }
      network.runFor(
          periodSeconds == 0 ? radio.budget().periodMicros() : periodSeconds * Micros.SECOND);
    }

    double joules = wakeCounts.get(worker) * radio.uplink().wakeJoules();
    System.out.println(
        coverage
            + ": "
            + joules
            + " J of wakes, "
            + getStatus(worker).usedBytes()
            + " B in 3 days");
    assertThat(joules)
        .isLessThan((coverage.equals("ended") ? 0.025 : 0.25) * radio.budget().joules());
  }

  /** Returns the bytes beyond the sealed note on the worker's uplink. */
  private long measureOverhead(String name, Runnable transfer) {
    long startBytes = internet.getByteCount(worker);
    int startFrameCount = frameCounts.get(worker);
    long messageId = sendNote(worker, clinic, REFERRAL, Priority.URGENT);
    int sealedBytes = CopyBuffer.readCopies(worker.getStore()).get(0).getSizeBytes();
    transfer.run();
    assertThat(getState(worker, messageId)).isEqualTo(OutboxState.DELIVERED);
    long overheadBytes = internet.getByteCount(worker) - startBytes - sealedBytes;
    System.out.println(
        name
            + ": "
            + overheadBytes
            + " B in "
            + (frameCounts.get(worker) - startFrameCount)
            + " frames");
    return overheadBytes;
  }

  private void recordActivity(TestDevice device) {
    Long previousMicros = activityMicros.put(device, network.getNowMicros());
    if (previousMicros == null
        || network.getNowMicros() - previousMicros > RadioProfile.Uplink.MOBILE_DATA.tailMicros()) {
      wakeCounts.merge(device, 1, Integer::sum);
    }
  }
}
