package org.vikela.runtime.odk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestSettings;

/** Edits a form that names the clinic, and that both the clinic and the hospital have. */
class EditRouterTest {
  private final TestNetwork network =
      new TestNetwork(1, 3, TestSettings.create(TestSettings.SPRAY_AND_WAIT, 8));
  private final TestDevice worker = network.getDevice(0);
  private final TestDevice clinic = network.getDevice(1);
  private final TestDevice hospital = network.getDevice(2);

  @BeforeEach
  void deliverForm() {
    resendVersion(0, submitVersion(0), hospital);
    network.runSessions(clinic, worker, hospital);
  }

  @Test
  void editOfADeletedFormReachesBothDestinations() {
    for (OutboxEntry note : listOutbox()) {
      worker.call(
          services -> {
            services.messages().deleteSentNote(note.messageId());
            return note;
          });
    }
    submitVersion(1);

    assertValidEverywhere(1);
  }

  @Test
  void laterEditReachesTheDestinationOfAnExpiredEdit() {
    expireEditForClinic();
    submitVersion(2);

    assertValidEverywhere(2);
  }

  @Test
  void expiredEditCanBeSentAgain() {
    OutboxEntry expired = expireEditForClinic();
    boolean isReplaced =
        worker.read(services -> services.messages().getRecalls().findResend(expired) != null);
    assertThat(isReplaced).as("the expired edit counts as sent again").isFalse();
    resendVersion(1, expired, clinic);

    assertValidEverywhere(1);
  }

  private OutboxEntry expireEditForClinic() {
    submitVersion(1);
    network.runSessions(worker, hospital);
    network.runFor(60 * Micros.DAY);
    return listOutbox().get(2);
  }

  private void assertValidEverywhere(int number) {
    network.runSessions(clinic, worker, hospital);
    for (TestDevice device : List.of(clinic, hospital)) {
      assertThat(
              TestApp.readInbox(device).stream()
                  .filter(entry -> entry.kind() == InboxEntry.Kind.MESSAGE)
                  .map(entry -> Objects.requireNonNull(entry.message()))
                  .filter(note -> note.correctionId() == null && note.retractionId() == null)
                  .map(note -> new String(note.content().body(), UTF_8)))
          .as("valid versions at " + device.getDeviceId())
          .containsExactly(formatVersion(number));
    }
  }

  private List<OutboxEntry> listOutbox() {
    return worker.read(services -> services.messages().listOutbox(0, Integer.MAX_VALUE));
  }

  private OutboxEntry submitVersion(int number) {
    Submission submission =
        Submission.parseParts(
            SubmissionParts.fromParts(formatVersion(number).getBytes(UTF_8), List.of(), false),
            (formId, formVersion) -> false);
    return worker.call(services -> submission.sendTo(services, clinic.getDeviceId()));
  }

  private void resendVersion(int number, OutboxEntry note, TestDevice destination) {
    NoteRequest request =
        new NoteRequest(
                destination.getDeviceId(),
                formatVersion(number).getBytes(UTF_8),
                Priority.ROUTINE,
                note.ttlMicros(),
                "text/xml",
                null)
            .withReferences(null, note.messageId());
    worker.call(services -> services.messages().send(request));
  }

  private String formatVersion(int number) {
    return "<data id='f'><vikela_destination>%s</vikela_destination><meta><instanceID>%d</instanceID>%s</meta></data>"
        .formatted(
            clinic.getDeviceId(),
            number,
            number == 0 ? "" : "<deprecatedID>%d</deprecatedID>".formatted(number - 1));
  }
}
