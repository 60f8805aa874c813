package org.vikela.core.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.Frame;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class SlowLinkTest {
  /** The note is saved at several phases of a batch, all before Wi-Fi takes over the link. */
  @ParameterizedTest
  @ValueSource(ints = {12_000, 50_000})
  void urgentNoteWaitsUnderASecondBehindAFile(int bytesPerSecond) {
    for (int phase = 0; phase < 10; phase++) {
      TestNetwork network = new TestNetwork(2);
      network.getRadio().setBaseBytesPerSecond(bytesPerSecond);
      TestDevice sender = network.getDevice(0);
      TestDevice clinic = network.getDevice(1);
      FileId fileId =
          sender.call(
              services ->
                  TestApp.publishFile(services, new byte[3 << 20], PublishOptions.NO_EXPIRY));
      clinic.call(services -> services.files().requestFile(fileId, Micros.DAY));
      AtomicLong fileBytes = new AtomicLong();
      network.addObserver(
          new NetworkObserver() {
            @Override
            public void onFrameSent(TestDevice source, TestDevice receiver, Frame frame) {
              fileBytes.addAndGet(frame.payloadBytes());
            }
          });
      network.getRadio().openLink(sender, clinic);
      network.runFor(4 * Micros.SECOND + phase * 70 * Micros.MILLISECOND);
      assertThat(fileBytes).as("the file fills the link").hasValueGreaterThan(3L * bytesPerSecond);

      TestApp.sendNote(sender, clinic, "referral", Priority.URGENT);

      network.runUntil(() -> !TestApp.readTexts(clinic).isEmpty(), Micros.SECOND);
    }
  }
}
