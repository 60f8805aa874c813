package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.core.testing.TestApp.cancelNote;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;

class CancellationTest extends NoteFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noteAfterACancelledOneIsShownAtOnce(boolean restarts) {
    long wrongId =
        TestAttachments.sendReferral(
            sender, destination.getDeviceId(), TestAttachments.createPhoto("a.jpg", 30_000));
    assertThat(cancelNote(sender, wrongId).overdue()).isFalse();
    assertThat(MessageInspector.listCopies(sender.getStore())).isEmpty();
    if (restarts) {
      sender.boot();
    }
    sendNote("later");
    network.runSessions(sender, carrier, destination);

    assertThat(readTexts(destination)).containsExactly("later");
    assertThat(cancelNote(sender, wrongId).state()).isEqualTo(OutboxState.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void sealedSuccessorArrivesWithThePlaceholder(int ttlDays) {
    sendNote("first");
    long wrongId = sendNote("wrong", ttlDays * Micros.DAY);
    sendNote("third");
    cancelNote(sender, wrongId);
    sender.boot();
    network.runFor(2 * Micros.DAY);
    network.runSessions(sender, carrier, destination);
    assertThat(readTexts(destination)).containsExactly("first", "third");

    network.runSessions(carrier, sender);
    assertThat(MessageInspector.listCopies(sender.getStore())).isEmpty();
    assertThat(getState(sender, wrongId)).isEqualTo(OutboxState.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successorThatLeftFirstIsReleased(boolean successorExpires) {
    long wrongId = sendNote("wrong");
    long successorId = sendNote("left first", Micros.HOUR);
    holdBackAtDestination(successorId);
    network.runFor(successorExpires ? Micros.DAY : Micros.SECOND);

    cancelNote(sender, wrongId);
    network.runSessions(sender, secondCarrier, destination);

    assertThat(readTexts(destination)).containsExactly("left first");
  }

  @Test
  void gapIsUnlistedWhenTheCancellationArrives() {
    long wrongId = sendNote("wrong", Micros.HOUR);
    holdBackAtDestination(sendNote("left first"));
    cancelNote(sender, wrongId);
    network.runFor(2 * Micros.HOUR);
    assertThat(readTexts(destination)).containsExactly(TestApp.GAP, "left first");
    assertThat(countListedEntries()).isEqualTo(2);

    network.runSessions(sender, secondCarrier, destination);

    assertThat(countListedEntries()).isEqualTo(1);
    destination.boot();
    assertThat(countListedEntries()).isEqualTo(1);
    assertThat(readTexts(destination)).endsWith("left first");
  }

  @Test
  void backlogExcludesAPlaceholderBeforeAndAfterARestart() {
    long wrongId = sendNote("wrong");
    sendNote("later");
    cancelNote(sender, wrongId);
    assertThat(TestApp.getStatistics(sender).pendingCount()).isEqualTo(1);

    sender.boot();

    assertThat(TestApp.getStatistics(sender).pendingCount()).isEqualTo(1);
    assertThat(sender.read(services -> services.messages().summarizeOutbox()).pendingCount())
        .isEqualTo(1);
  }

  @Test
  void nothingLeavesOnceEveryNoteIsCancelled() {
    List<Long> messageIds = List.of(sendNote("first"), sendNote("second"), sendNote("third"));
    messageIds.forEach(messageId -> cancelNote(sender, messageId));

    assertThat(MessageInspector.listCopies(sender.getStore())).isEmpty();
  }

  @Test
  void cancelledNotesLifetimeDoesNotDelayTheGapOfALostOne() {
    sendNoteWithoutSpareTokens("lost", Micros.HOUR);
    cancelNote(sender, sendNote("wrong", 30 * Micros.DAY));
    sendNote("later");
    network.runSessions(sender, carrier, destination);
    assertThat(readTexts(destination)).isEmpty();

    network.runFor(2 * Micros.HOUR);
    assertThat(readTexts(destination)).containsExactly(TestApp.GAP, "later");
  }

  @Test
  void cutAtAnyFrameNeverCancelsANoteWhoseBodyWasSent() {
    List<Frame> frames = recordFramesTo(carrier);
    int refusalsWithAllTokens = 0;
    int cancelledCount = 0;
    for (int frameIndex = 0; frameIndex < 12; frameIndex++) {
      frames.clear();
      long messageId = sendNote("x".repeat(5_000), Micros.HOUR);
      network.getRadio().scheduleCut(frameIndex);
      network.runSessions(sender, carrier);
      if (frames.stream().mapToInt(frame -> frame.bytes().length).sum() > 5_000) {
        assertRefused(messageId);
        refusalsWithAllTokens += TestApp.getTokenCount(sender, messageId) == COPY_LIMIT ? 1 : 0;
      } else {
        cancelNote(sender, messageId);
        cancelledCount++;
      }
      network.runFor(2 * Micros.HOUR);
    }
    assertThat(List.of(refusalsWithAllTokens, cancelledCount)).doesNotContain(0);
  }

  @Test
  void senderRestoredWithItsCounterCannotCancelANoteThatLeftOnTheLostBranch() {
    long messageId = sendNote("shown");
    Runnable restore = backUpWithCounter(sender);
    network.runSessions(sender, carrier, destination);
    restore.run();

    assertRefused(messageId);
  }

  @Test
  void receiptOfANoteThatACloneSentCorrectsTheState() {
    long messageId = sendNote("wrong");
    Runnable restoreClone = backUpWithCounter(sender);
    cancelNote(sender, messageId);
    Runnable restoreOriginal = backUpWithCounter(sender);
    restoreClone.run();
    network.runSessions(sender, carrier, destination);
    restoreOriginal.run();
    network.runSessions(destination, sender, destination);

    assertThat(getState(sender, messageId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void cancelledNoteIsNotReaddressed() {
    commitDeferredWrites();
    long wrongId = sendNote("wrong");
    sendNote("second");
    cancelNote(sender, wrongId);
    restoreAndBoot(destination, new MemoryStore());
    network.runSessions(sender, destination);

    assertThat(readTexts(destination)).containsExactly("second");
    assertThat(getState(sender, wrongId)).isEqualTo(OutboxState.CANCELLED);
  }

  /** Delivers {@code successorId} without reading its predecessors at the sender. */
  private void holdBackAtDestination(long successorId) {
    byte[] row =
        sender.getStore().get(MessageTables.SEALED_NOTE, MessageTables.encodeKey(successorId));
    carrier.call(
        services -> {
          Kernel kernel = Internals.getKernel(services);
          SealedNote note = SealedNote.decode(Objects.requireNonNull(row));
          new CopyBuffer(kernel, services.membership().getOwnIndexes(), true, new ChangeQueue())
              .addCopy(
                  new Copy(note, Age.ZERO, kernel.getClock().getAgeMicros()),
                  note,
                  1,
                  NoteEvent.CopyHeld.Cause.RECEIVED,
                  sender.getIndex());
          return services;
        });
    carrier.boot();
    network.runSessions(carrier, destination);
    assertThat(TestApp.getStatistics(destination).heldBackCount()).isEqualTo(1);
  }

  private long countListedEntries() {
    InboxFilter allEntries = new InboxFilter(null, null, null, null, null, null, null);
    return destination
        .read(
            services ->
                services.messages().getInbox().searchEntries(allEntries, null, Long.MAX_VALUE, 10))
        .entries()
        .size();
  }

  private void assertRefused(long messageId) {
    assertThatThrownBy(() -> cancelNote(sender, messageId)).hasMessageContaining("may have left");
  }
}
