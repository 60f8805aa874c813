package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestInbox;

class EncryptedAnswersTest extends NoteFixture {
  @ParameterizedTest
  @CsvSource({"submission.xml.enc, 1", "photo.jpg, 0"})
  void deliveredUrgentNoteIsOverdueUntilItsAnswersArrive(String name, int expectedCount) {
    long messageId = TestApp.sendNote(sender, destination, "manifest", Priority.URGENT);
    network.runSessions(sender, destination);
    new TestInbox(destination).markEntries(TestInbox.READ, 1);
    network.runSessions(sender, destination);
    List<Attachment> files = List.of(Attachment.of(name, "", new byte[1]));
    sender.call(
        services -> {
          services.messages().getAttachments().addAttachments(messageId, files);
          return services;
        });
    assertThat(listOverdue()).isEmpty();

    network.runFor(25 * Micros.HOUR);
    assertThat(listOverdue()).hasSize(expectedCount).allMatch(OutboxEntry::overdue);

    network.runSessions(sender, destination);
    assertThat(listOverdue()).isEmpty();
  }

  private List<OutboxEntry> listOverdue() {
    return sender.read(services -> services.messages().listOverdue(0, 10));
  }
}
