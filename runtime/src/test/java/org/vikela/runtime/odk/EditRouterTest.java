package org.vikela.runtime.odk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
  private static final String RETRACTION = "retraction";

  private final TestNetwork network =
      new TestNetwork(1, 3, TestSettings.create(TestSettings.SPRAY_AND_WAIT, 8));
  private final TestDevice worker = network.getDevice(0);
  private final TestDevice clinic = network.getDevice(1);
  private final TestDevice hospital = network.getDevice(2);
  private TestDevice namedDestination = clinic;

  @BeforeEach
  void deliverForm() {
    resendVersion(0, submitVersion(0), hospital);
    network.runSessions(clinic, worker, hospital);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editOfADeletedFormReachesBothDestinations(boolean lastNoteAtClinic) {
    if (lastNoteAtClinic) {
      resendVersion(0, listOutbox().get(1), clinic);
      network.runSessions(clinic, worker, hospital);
    }
    for (int number = 1; number <= 3; number++) {
      deleteSentNotes();
      worker.boot();
      submitVersion(number);

      assertValidEverywhere(number);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editThatNamesTheOtherRecipientOfADeletedFormMovesIt(boolean edited) {
    int number = edited ? 2 : 1;
    if (edited) {
      submitVersion(1);
      assertValidEverywhere(1);
    }
    deleteSentNotes();
    namedDestination = hospital;
    submitVersion(number);
    network.runSessions(clinic, worker, hospital);

    assertThat(listValidForms(clinic)).containsOnly(RETRACTION);
    assertThat(listValidForms(hospital)).containsExactly(formatVersion(number));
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
      assertThat(listValidForms(device))
          .as("valid versions at " + device.getDeviceId())
          .containsExactly(formatVersion(number));
    }
  }

  private static List<String> listValidForms(TestDevice device) {
    return TestApp.readInbox(device).stream()
        .filter(entry -> entry.kind() == InboxEntry.Kind.MESSAGE)
        .map(entry -> Objects.requireNonNull(entry.message()))
        .filter(note -> note.correctionId() == null && note.retractionId() == null)
        .map(
            note ->
                note.content().retraction() ? RETRACTION : new String(note.content().body(), UTF_8))
        .toList();
  }

  private void deleteSentNotes() {
    for (OutboxEntry note : listOutbox()) {
      worker.call(
          services -> {
            services.messages().deleteSentNote(note.messageId());
            return note;
          });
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
    return worker.call(services -> submission.sendTo(services, namedDestination.getDeviceId()));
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
            namedDestination.getDeviceId(),
            number,
            number == 0 ? "" : "<deprecatedID>%d</deprecatedID>".formatted(number - 1));
  }
}
