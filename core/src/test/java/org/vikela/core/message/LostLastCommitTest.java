package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.DamagedItem;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;

/** A store that has lost every sector of its last commit equals its state before that commit. */
class LostLastCommitTest extends NoteFixture {
  private static final DamagedItem STORE = new DamagedItem(DamagedItem.Kind.STORE, "", false);

  @Test
  void reportNamesTheNoteOfTheLostCommitOnce() {
    sendNote("earlier");
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    long messageId = sendNote("referral");

    restoreAndBoot(sender, snapshot);
    sender.boot();

    assertThat(TestApp.listDamagedItems(sender))
        .containsExactly(
            STORE,
            new DamagedItem(DamagedItem.Kind.OUTBOX_NOTE, MessageIds.format(messageId), false));
  }

  @Test
  void restoreReportsNoDeliveredNoteAsLost() {
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    sendNote("referral");
    network.runSessions(sender, destination);

    restoreAndBoot(sender, snapshot);

    assertThat(TestApp.listDamagedItems(sender)).containsExactly(STORE);
  }
}
