package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.core.testing.TestApp.cancelNote;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestHandovers;

/** The reload after a failed commit keeps the knowledge of which notes never left. */
class FailedCommitTest extends NoteFixture {
  @Test
  void noteThatNeverLeftStaysCancellable() {
    long wrongId =
        TestAttachments.sendReferral(
            sender, destination.getDeviceId(), TestAttachments.createPhoto("a.jpg", 30_000));
    failCommit(() -> sendNote("refused"));

    assertThat(cancelNote(sender, wrongId).state()).isEqualTo(OutboxState.CANCELLED);

    assertThat(MessageInspector.listCopies(sender.getStore())).isEmpty();
    sendNote("later");
    network.runSessions(sender, carrier, destination);
    assertThat(readTexts(destination)).containsExactly("later");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void failedCancellationCanBeRepeatedAndDelaysNoSuccessor(int successorMask) {
    sendNote("first");
    long wrongId = sendNote("wrong");
    if ((successorMask & 1) != 0) {
      sendNote("saved before the failure");
    }
    failCommit(() -> cancelNote(sender, wrongId));
    if ((successorMask & 2) != 0) {
      sendNote("saved after the failure");
    }

    cancelNote(sender, wrongId);
    network.runSessions(sender, carrier, destination);

    assertThat(readTexts(destination))
        .hasSize(1 + Integer.bitCount(successorMask))
        .doesNotContain("wrong", TestApp.GAP);
    network.runSessions(carrier, sender);
    assertThat(MessageInspector.listCopies(sender.getStore())).isEmpty();
  }

  @Test
  void noteThatLeftStaysUncancellable() {
    long messageId = sendNote("left");
    network.runSessions(sender, carrier);
    failCommit(() -> sendNote("refused"));

    assertThatThrownBy(() -> cancelNote(sender, messageId))
        .isInstanceOf(RequestRejectedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void notesOfThisStartAreReaddressed(boolean leftAfterFence) {
    commitDeferredWrites();
    network.runFor(Micros.HOUR);
    restoreAndBoot(destination, new MemoryStore());
    network.runFor(leftAfterFence ? Micros.HOUR : 0);
    sendNote("first");
    if (leftAfterFence) {
      network.runSessions(sender, carrier);
    }
    failCommit(() -> sendNote("refused"));
    sendNote("second");

    network.runSessions(sender, destination);

    assertThat(readTexts(destination)).containsExactly("first", "second");
  }

  @Test
  void shownNoteIsNotReaddressedAfterItsResealing() {
    long messageId = sendNote("shown");
    TestHandovers.importFile(
        destination, sender.call(services -> TestHandovers.exportNote(services, messageId)));
    assertThat(readTexts(destination)).containsExactly("shown");
    sender.getStore().loseRow(MessageTables.SEALED_NOTE, MessageTables.encodeKey(messageId));
    commitDeferredWrites();
    network.runFor(Micros.HOUR);
    restoreAndBoot(destination, new MemoryStore());

    network.runSessions(sender, destination);

    assertThat(readTexts(destination)).isEmpty();
    assertThat(TestApp.getState(sender, messageId)).isEqualTo(OutboxState.UNDELIVERABLE);
  }

  @Test
  void noteWithAResealedFragmentIsUncancellable() {
    long messageId =
        TestAttachments.sendReferral(
            sender, destination.getDeviceId(), TestAttachments.createPhoto("a.jpg", 30_000));
    sender
        .getStore()
        .takeSnapshot()
        .scan(
            MessageTables.SEALED_NOTE,
            (key, row) -> {
              if (!Arrays.equals(key, MessageTables.encodeKey(messageId))) {
                sender.getStore().loseRow(MessageTables.SEALED_NOTE, key);
              }
            });
    commitDeferredWrites();

    assertThatThrownBy(() -> cancelNote(sender, messageId))
        .isInstanceOf(RequestRejectedException.class);
  }

  private void failCommit(Runnable request) {
    sender.getStore().setFull(true, true);
    assertThatThrownBy(request::run).isInstanceOf(StoreFullException.class);
    sender.getStore().setFull(false, true);
  }
}
