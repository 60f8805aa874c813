package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;

/** Both ends are restored, and the destination's counter with it, so it meets no witness. */
class RestoredOrderTest extends NoteFixture {
  @Test
  void imageShowsNoNoteAfterASuccessorThatWasSentAfterItsReceipt() {
    Runnable restoreImage = backUpWithCounter(destination);
    sendNote("first");
    MemoryStore senderBackup = sender.getStore().takeSnapshot();
    network.runSessions(sender, destination);
    sender.boot();
    sendNote("second");
    network.runSessions(sender, destination);
    sendNote("third");
    network.runSessions(sender, carrier);

    restoreImage.run();
    network.runSessions(carrier, destination);
    restoreAndBoot(sender, senderBackup);
    network.runSessions(sender, secondCarrier, destination);
    network.runSessions(sender, destination);

    assertThat(TestApp.readTexts(destination)).doesNotContainSubsequence("third", "first");
  }
}
