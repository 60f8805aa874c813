package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;

/**
 * A copy of the destination has fenced itself, so senders readdress notes that the original shows.
 */
class ReaddressedRepeatTest extends NoteFixture {
  private final List<NoteEvent.NoteResealed> resealings =
      recordEvents(NoteEvent.NoteResealed.class);

  @BeforeEach
  void runCopyOnce() {
    commitDeferredWrites();
    TestDevice copy = network.addDevice(destination.getIdentity(), SETTINGS, 1);
    copy.restoreDisk(destination.getStore().takeSnapshot());
    copy.getCounter().write(CommitCounter.LOST);
    copy.boot();
    network.runSessions(copy, secondCarrier);
    copy.crash();
    network.runFor(Micros.HOUR);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noteIsConfirmedWithoutASecondEntry(boolean deleted) {
    long firstId = sendNote("first");
    network.runSessions(sender, carrier, destination);
    assertThat(TestApp.readTexts(destination)).containsExactly("first");
    if (deleted) {
      destination.call(services -> services.messages().getInbox().deleteEntry(1));
    }
    long secondId = sendNoteWithoutSpareTokens("second", Micros.DAY);

    readdressAsRelease040();
    deliverToOriginal(firstId);

    assertThat(TestApp.readInbox(destination))
        .extracting(InboxEntry::messageId)
        .containsExactly(firstId, secondId);
    assertThat(TestApp.getState(sender, firstId)).isEqualTo(OutboxState.DELIVERED);
    List<byte[]> contents = new ArrayList<>();
    destination.getStore().scan(MessageTables.INBOX_CONTENT, (key, row) -> contents.add(row));
    assertThat(contents).hasSize(deleted ? 1 : 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void crashAtAnyCommitRepeatsNothing(int boundaryIndex) {
    long messageId = sendNote("first");
    network.runSessions(sender, carrier, destination);
    sendNoteWithoutSpareTokens("second", Micros.DAY);
    readdressAsRelease040();
    destination.getStore().scheduleCrash(boundaryIndex);
    network.runSessions(sender, destination);
    if (destination.isRunning()) {
      network.runSessions(sender, destination);
    }
    destination.getStore().scheduleCrash(-1);

    destination.boot();
    deliverToOriginal(messageId);

    assertThat(TestApp.readTexts(destination)).containsExactly("first", "second");
    assertThat(TestApp.getState(sender, messageId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void attachmentStaysCompleteAndIsConfirmed() {
    long messageId =
        TestAttachments.sendReferral(
            sender, destination.getDeviceId(), TestAttachments.createPhoto("wound.jpg", 20_000));
    network.runSessions(sender, carrier, destination);
    sendNoteWithoutSpareTokens("second", Micros.DAY);

    readdressAsRelease040();
    deliverToOriginal(messageId);

    assertThat(TestAttachments.listReceived(destination))
        .extracting(AttachmentList.Item::state)
        .containsExactly(AttachmentState.COMPLETE);
    assertThat(TestAttachments.listSent(sender, messageId).items())
        .extracting(AttachmentList.Item::state)
        .containsExactly(AttachmentState.DELIVERED);
  }

  @Test
  void deliveredNoteIsNotReaddressedToARestoredDestination() {
    MemoryStore backup = destination.getStore().takeSnapshot();
    long messageId = sendNote("first");
    network.runSessions(sender, carrier, destination);
    sendNoteWithoutSpareTokens("second", Micros.DAY);
    readdressAsRelease040();
    network.runSessions(sender, carrier);
    assertThat(resealings).extracting(NoteEvent.NoteResealed::messageId).contains(messageId);
    assertThat(TestApp.getState(sender, messageId)).isEqualTo(OutboxState.DELIVERED);

    restoreAndBoot(destination, backup);
    network.runSessions(sender, destination, sender);

    assertThat(TestApp.readTexts(destination)).contains("second").doesNotContain("first");
    assertThat(TestApp.readInbox(destination)).extracting(InboxEntry::message).doesNotContainNull();
    assertThat(TestApp.getState(sender, messageId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void unconfirmedNoteThatLeftIsNotReaddressedToARestoredDestination() {
    MemoryStore backup = destination.getStore().takeSnapshot();
    long messageId = sendNote("first");
    network.runSessions(sender, carrier, destination);
    assertThat(TestApp.readTexts(destination)).containsExactly("first");
    sendNoteWithoutSpareTokens("second", Micros.DAY);
    readdressToCopy();
    assertThat(resealings).extracting(NoteEvent.NoteResealed::messageId).contains(messageId);

    restoreAndBoot(destination, backup);
    network.runSessions(sender, destination, sender);
    sendNote("later");
    network.runSessions(sender, destination);

    assertThat(TestApp.readTexts(destination))
        .endsWith("later")
        .doesNotContain("first", TestApp.GAP);
    assertThat(TestApp.getState(sender, messageId)).isEqualTo(OutboxState.UNDELIVERABLE);
  }

  /** The offer of a third note, which has spare tokens, fetches the news of the copy's fence. */
  private void readdressToCopy() {
    sendNote("third");
    network.runSessions(sender, secondCarrier);
  }

  /** Release 0.4.0 treats a new form as one that never left, whatever became of the first. */
  private void readdressAsRelease040() {
    readdressToCopy();
    sender.read(
        services -> {
          try {
            Field relayField = Messages.class.getDeclaredField("relay");
            Field mayHaveLeft = Copy.class.getDeclaredField("mayHaveLeft");
            relayField.setAccessible(true);
            mayHaveLeft.setAccessible(true);
            CopyBuffer buffer = ((Relay) relayField.get(services.messages())).buffer();
            for (Copy copy : buffer.getOwnCopies(destination.getIndex()).subList(0, 2)) {
              mayHaveLeft.setBoolean(copy, false);
            }
          } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot clear Copy.mayHaveLeft", e);
          }
          return services;
        });
  }

  /** The original fences itself in the first session, so the sender readdresses once more. */
  private void deliverToOriginal(long messageId) {
    network.runSessions(sender, destination, sender);
    assertThat(resealings)
        .filteredOn(event -> event.messageId() == messageId)
        .hasSizeGreaterThan(1);
  }
}
