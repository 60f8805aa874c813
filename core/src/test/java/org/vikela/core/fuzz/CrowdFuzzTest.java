package org.vikela.core.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Objects;
import java.util.SplittableRandom;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.FrameFilter;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** Beacons and broadcasts are not authenticated, so anyone in a crowd can send altered ones. */
class CrowdFuzzTest {
  private static final int DEVICE_COUNT = 14;
  private static final int FILE_BYTES = 150_000;
  private static final long CROWD_MICROS = 4 * Micros.MINUTE;

  @FuzzTest
  void survivesAlteredCrowdTraffic(FuzzedDataProvider data) {
    TestNetwork network = new TestNetwork(DEVICE_COUNT);
    TestDevice publisher = network.getDevice(0);
    TestDevice destination = network.getDevice(1);
    byte[] content = new byte[FILE_BYTES];
    new SplittableRandom(1).nextBytes(content);
    TestApp.sendNote(publisher, destination, "first");
    network.getRadio().startGathering(Micros.MINUTE + CROWD_MICROS);
    network.runFor(Micros.MINUTE);
    assertThat(publisher.<Boolean>read(services -> services.crowd().findHeader() != null)).isTrue();
    FileId id =
        publisher.call(
            services -> TestApp.publishFile(services, content, PublishOptions.NO_EXPIRY));
    for (TestDevice device : network.getDevices()) {
      device.call(services -> services.files().requestFile(id, Micros.DAY));
    }
    TestApp.sendNote(publisher, destination, "second", Priority.URGENT);

    boolean editsBeacons = data.consumeBoolean();
    long startMicros = network.getNowMicros() + data.consumeInt(0, 99) * CROWD_MICROS / 100;
    MessageEdits edits = new MessageEdits(data);
    FrameFilter filter =
        (sender, frame) -> network.getNowMicros() < startMicros ? frame : edits.editFrame(frame);
    if (editsBeacons) {
      network.getRadio().setBeaconFilter(filter);
    } else {
      network.getRadio().setBroadcastFilter(filter);
    }
    network.runFor(CROWD_MICROS + Micros.HOUR);

    network.runSessions(publisher, destination);
    assertThat(TestApp.readTexts(destination)).containsExactly("first", "second");
    byte[] received =
        destination.read(
            services -> Objects.requireNonNull(services.files().readContent(id, 0, FILE_BYTES)));
    assertThat(received).isEqualTo(content);
  }
}
