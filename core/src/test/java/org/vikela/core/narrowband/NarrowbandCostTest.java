package org.vikela.core.narrowband;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.ModemProfile;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestChannel;
import org.vikela.core.testing.TestDevice;

/** Bounds the bytes of frames, without preambles, and prints them. They are deterministic. */
class NarrowbandCostTest extends NarrowbandFixture {
  private static final int NOTE_COUNT = 100;

  /**
   * Counts the frames of both ends from the save, or the handover, until the gateway has the
   * receipt.
   */
  @ParameterizedTest
  @CsvSource({
    "0, false, false, 1400",
    "0, true, false, 1400",
    "0, true, true, 1500",
    "0.1, false, false, 1650",
    "0.1, true, false, 1650",
    "0.1, true, true, 1750"
  })
  void aKilobyteAndItsReceiptCostLittle(
      double lossRate, boolean carried, boolean toFacility, int maxBytes) {
    authority.createFacility("ward", clinic);
    authority.pushRoster(clinic, post, worker);
    connectPath(lossRate, post, clinic);
    TestDevice sender = carried ? worker : post;
    long totalBytes = 0;

    for (int index = 0; index < NOTE_COUNT; index++) {
      long startBytes = channel.getByteCount();
      sendBytes(sender, toFacility ? "ward" : clinic.getDeviceId(), 1_000, Priority.URGENT);
      if (carried) {
        network.getRadio().openLink(worker, post);
      }
      network.runUntil(() -> TestApp.getStatistics(post).urgentCount() > 0, Micros.MINUTE);
      network.runUntil(() -> TestApp.getStatistics(post).urgentCount() == 0, Micros.HOUR);
      totalBytes += channel.getByteCount() - startBytes;
      network.runFor(5 * Micros.MINUTE);
    }

    System.out.printf(
        "1 kB at loss %s, carried %s, to a facility %s: %d B%n",
        lossRate, carried, toFacility, totalBytes / NOTE_COUNT);
    assertThat(totalBytes / NOTE_COUNT).isLessThan(maxBytes);
  }

  /** The bound fills the whole duty cycle with full frames that carry only notes' bodies. */
  @Test
  void aBackloggedLinkIsNearTheChannelsBound() {
    connectPath(0.1, post, clinic);
    long startMicros = network.getNowMicros();
    long noteId = 0;
    for (int index = 0; index < NOTE_COUNT; index++) {
      noteId = sendReferral(post, clinic, 3_000);
    }
    waitUntilDelivered(post, noteId, Micros.DAY);

    ModemProfile profile = TestChannel.SF9;
    double bytesPerMicro = 3_000.0 * NOTE_COUNT / (double) (network.getNowMicros() - startMicros);
    double bound =
        0.9
            * profile.dutyCycle()
            * profile.maxFrameBytes()
            / (double) profile.getAirtimeMicros(profile.maxFrameBytes());
    System.out.printf(
        "backlog: %.1f B/s; bound: %.1f B/s%n",
        bytesPerMicro * Micros.SECOND, bound * Micros.SECOND);
    assertThat(bytesPerMicro / bound).isGreaterThan(0.75);
  }

  @Test
  void aNewSessionAndAnIdleDayCostLittle() {
    connectPath(0, post, clinic);
    long setupBytes = channel.getByteCount();
    network.runFor(Micros.DAY);
    long idleBytes = channel.getByteCount() - setupBytes;

    System.out.printf("first half hour: %d B; idle day: %d B%n", setupBytes, idleBytes);
    assertThat(setupBytes).isLessThan(1_500);
    assertThat(idleBytes).isLessThan(4_000);
  }
}
