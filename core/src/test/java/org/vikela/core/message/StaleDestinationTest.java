package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestDevice;

/** An image, restored with its counter, that predates a fence of which only the sender knows. */
class StaleDestinationTest extends NoteFixture {
  @Test
  void carrierOfANoteForTheLaterIncarnationFencesTheImage() {
    commitDeferredWrites();
    Runnable restoreImage = backUpWithCounter(destination);
    restoreAndBoot(destination, new MemoryStore());
    network.runSessions(destination, sender);
    long announcedIncarnation = getIncarnation(destination);
    sendNote("referral");
    restoreImage.run();

    network.runSessions(sender, carrier, destination);

    assertThat(getIncarnation(destination)).isGreaterThan(announcedIncarnation);
  }

  private static long getIncarnation(TestDevice device) {
    return device.read(services -> Internals.getKernel(services).getIncarnation());
  }
}
