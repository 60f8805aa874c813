package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.vikela.core.message.api.InboxEntry.Kind.DELETED;
import static org.vikela.core.message.api.InboxEntry.Kind.MESSAGE;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.InboxCounts;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.Table;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

class InboxEditingTest extends NoteFixture {
  private final TestInbox inbox = new TestInbox(destination);

  @Test
  void countsSurviveARestartAndTheLossOfTheirRow() {
    TestApp.sendNote(sender, destination, "bleeding", Priority.URGENT);
    IntStream.range(0, 70).forEach(number -> sendNote("routine"));
    network.runSessions(sender, destination);
    inbox.markEntries(TestInbox.READ, 2, 70);
    inbox.markEntries(TestInbox.SET_ASIDE, 3);

    destination.boot();
    assertThat(inbox.getCounts()).isEqualTo(new InboxCounts(69, 1, 1, 0));
    destination.getStore().loseRow(MessageTables.INBOX_SUMMARY, MessageTables.encodeKey(0));
    destination.boot();
    assertThat(inbox.getCounts()).isEqualTo(new InboxCounts(69, 1, 1, 0));
    destination.getStore().loseRow(MessageTables.INBOX, MessageTables.encodeKey(1));
    destination.boot();
    assertThat(inbox.getCounts()).isEqualTo(new InboxCounts(68, 0, 1, 0));
  }

  @Test
  void replyMarksItsNoteAlthoughDamageHitTheIndex() {
    long messageId = sendNote("referral");
    network.runSessions(sender, destination);
    destination.getStore().loseRow(MessageTables.INBOX_INDEX, MessageTables.encodeKey(messageId));
    destination.boot();

    NoteRequest reply =
        NoteRequest.of(sender.getDeviceId(), new byte[1], Priority.ROUTINE)
            .withReferences(messageId, null);
    destination.call(services -> services.messages().send(reply));

    assertThat(TestApp.readInbox(destination).get(0).marks())
        .isEqualTo(new InboxMarks(true, true, false, null, null, false, false));
  }

  @Test
  void tombstoneKeepsTheIdAndAnswersARepeatWithTheReceipt() {
    long messageId = sendNote("cerebral malaria");
    network.runSessions(sender, carrier, destination);
    long epoch = destination.read(services -> services.messages().findInboxEpoch(1));
    assertThat(dumpStore(destination)).contains("cerebral");

    inbox.deleteEntry(1);
    inbox.deleteEntry(1);
    destination.boot();
    long nextId = sendNote("next");
    network.runSessions(sender, destination);

    assertThat(TestApp.readInbox(destination))
        .extracting(InboxEntry::index, InboxEntry::kind, InboxEntry::messageId)
        .containsExactly(tuple(1L, DELETED, messageId), tuple(2L, MESSAGE, nextId));
    assertThat(TestApp.readInbox(destination).get(0).destinationEpoch()).isEqualTo(epoch);
    assertThat(TestApp.getState(sender, messageId)).isEqualTo(OutboxState.DELIVERED);
    assertThat(dumpStore(destination)).doesNotContain("cerebral");
  }

  @Test
  void deletionErasesEveryEntryOfARetriedNoteWithItsReason() {
    sendNote("cerebral malaria");
    network.runSessions(sender, destination);
    inbox.markEntries(TestInbox.SET_ASIDE, 1);
    inbox.runAction(notes -> notes.acceptEntry(1));
    inbox.markEntries(TestInbox.SET_ASIDE, 2);
    assertThat(inbox.getCounts()).isEqualTo(new InboxCounts(1, 0, 1, 0));

    inbox.deleteEntry(1);

    assertThat(inbox.listKinds()).containsExactly(DELETED, DELETED);
    assertThat(inbox.getCounts()).isEqualTo(new InboxCounts(0, 0, 0, 0));
    assertThat(TestApp.readInbox(destination))
        .allMatch(entry -> entry.marks().setAsideReason() == null);
    assertThat(dumpStore(destination)).doesNotContain("cerebral");
  }

  @Test
  void deletedSentNoteKeepsItsOutcomeAndIdempotencyKey() {
    NoteRequest request =
        new NoteRequest(
                destination.getDeviceId(),
                "cerebral malaria".getBytes(UTF_8),
                Priority.URGENT,
                Micros.DAY,
                "",
                "key")
            .withAttachments(
                List.of(Attachment.of("rash.txt", "text/plain", "petechiae".getBytes(UTF_8))));
    long messageId = sender.call(services -> services.messages().send(request)).messageId();
    assertThatThrownBy(() -> deleteSentNote(messageId)).hasMessageContaining("still on its way");
    network.runSessions(sender, destination);
    assertThat(List.of(dumpStore(sender), dumpStore(destination)))
        .allMatch(rows -> rows.contains("petechiae"));

    deleteSentNote(messageId);
    inbox.deleteEntry(1);
    sender.boot();
    assertThat(sender.call(services -> services.messages().send(request)).messageId())
        .isEqualTo(messageId);
    network.runSessions(sender, destination);

    assertThat(TestApp.getOutboxEntry(sender, messageId))
        .returns(OutboxState.DELIVERED, OutboxEntry::state)
        .returns(true, OutboxEntry::deleted);
    assertThat(inbox.listKinds()).containsExactly(DELETED);
    assertThat(dumpStore(sender) + dumpStore(destination))
        .doesNotContain("cerebral", "rash", "petechiae");
  }

  private void deleteSentNote(long messageId) {
    sender.call(
        services -> {
          services.messages().deleteSentNote(messageId);
          return true;
        });
  }

  private static String dumpStore(TestDevice device) {
    StringBuilder rows = new StringBuilder();
    for (int tableId = 0; tableId < 100; tableId++) {
      device
          .getStore()
          .scan(new Table(tableId, "any"), (key, value) -> rows.append(new String(value, UTF_8)));
    }
    return rows.toString();
  }
}
