package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestDevice;

/** A member receives the notes that her device sent before its wipe. */
class WipedSenderPlaceholderTest extends FacilityFixture {
  static IntStream listStepIndexes() {
    return IntStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("listStepIndexes")
  void cancelledNoteGetsNoEntryIfTheFlashIsFullForOneStep(int fullStepIndex) {
    long cancelledId = sendNote("cancelled");
    sendNote(worker, "referral", Priority.URGENT, Micros.DAY);
    worker.call(services -> services.messages().getRecalls().cancelNote(cancelledId));
    discardSpareTokens(Copy::isPlaceholder);
    network.runSessions(worker, carrier, dayNurse);
    wipeDevice(worker);
    addMember(worker);
    authority.pushRoster(carrier);
    network.addObserver(
        new NetworkObserver() {
          private int stepCount;

          @Override
          public void onStepCompleted(TestDevice device) {
            if (device.equals(worker)) {
              stepCount++;
              worker
                  .getStore()
                  .setMaxFreeBytes(stepCount == fullStepIndex ? 512 << 10 : Long.MAX_VALUE);
            }
          }
        });

    network.runSessions(carrier, worker, carrier, worker);

    assertThat(readEntries(worker)).containsExactly("referral");
  }
}
