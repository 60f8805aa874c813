package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.inbox.LegacyFormRows;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** An edit that names its original only by {@code deprecatedID}, as release 0.5.0 sends it. */
class FormEditTest extends FacilityFixture {
  @Test
  void latestEditReplacesEveryEarlierVersionOnEveryMember() {
    long firstId = sendForm(worker, "a", "");
    long unrelatedId = sendForm(worker, "x", "");
    long secondId = sendForm(worker, "b", "a");
    long thirdId = sendForm(worker, "c", "b");

    network.runSessions(worker, dayNurse, nightNurse);

    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(findCorrectionId(member, firstId)).isEqualTo(thirdId);
      assertThat(findCorrectionId(member, secondId)).isEqualTo(thirdId);
      assertThat(findCorrectionId(member, thirdId)).isNull();
      assertThat(findCorrectionId(member, unrelatedId)).isNull();
      assertThat(getEntry(member, thirdId).replacedIds()).containsExactly(secondId, firstId);
    }
  }

  @Test
  void linkOutlivesTheEditAndReachesANewMember() {
    long originalId = sendForm(worker, "a", "");
    long editId = sendForm(worker, "b", "a");
    network.runSessions(worker, dayNurse);
    new TestInbox(dayNurse).deleteEntry(2);

    addMember(newNurse);
    network.runSessions(newNurse, dayNurse, newNurse);

    assertThat(findCorrectionId(newNurse, originalId)).isEqualTo(editId);
  }

  @Test
  void originalThatIsSentAgainAfterItsEditIsReplaced() {
    long editId = sendForm(worker, "b", "a");
    long resentId = sendForm(worker, "a", "");

    network.runSessions(worker, dayNurse);

    assertThat(findCorrectionId(dayNurse, resentId)).isEqualTo(editId);
    assertThat(findCorrectionId(dayNurse, editId)).isNull();
  }

  @Test
  void lateEditJoinsTheVersionsAroundItAlsoAfterADeletion() {
    long firstId = sendForm(worker, "a", "");
    long thirdId = sendForm(worker, "c", "b");
    network.runSessions(worker, dayNurse);
    new TestInbox(dayNurse).deleteEntry(2);
    long secondId = sendForm(worker, "b", "a");

    network.runSessions(worker, dayNurse);

    assertThat(findCorrectionId(dayNurse, firstId)).isEqualTo(thirdId);
    assertThat(findCorrectionId(dayNurse, secondId)).isEqualTo(thirdId);
    assertThat(TestApp.readInbox(dayNurse).get(1).replacedIds()).containsExactly(secondId, firstId);
  }

  @Test
  void disputedEditDoesNotLetOneReferralReplaceAnother() {
    long firstId = sendForm(worker, "a", "");
    long secondId = sendForm(worker, "b", "");
    long forgedId = sendForm(worker, "b", "a");
    network.runSessions(worker, dayNurse);
    new TestInbox(dayNurse).markEntries(TestInbox.READ, 1, 2);

    authority.revokeDevice(worker, dayNurse);

    assertThat(findCorrectionId(dayNurse, firstId)).isNull();
    assertThat(TestApp.getMessage(dayNurse, firstId).disputedCorrectionId()).isEqualTo(forgedId);
    assertThat(getEntry(dayNurse, secondId).replacedIds()).isEmpty();
  }

  @Test
  void editReplacesAFormThatAnEarlierReleaseStoredWithoutItsIds() {
    long originalId = sendForm(worker, "a", "");
    network.runSessions(worker, dayNurse);
    LegacyFormRows.removeFormIds(dayNurse);
    long editId = sendForm(worker, "b", "a");

    network.runSessions(worker, dayNurse);

    assertThat(findCorrectionId(dayNurse, originalId)).isEqualTo(editId);
  }

  @Test
  void editThatIsHeldBackMarksItsOriginal() {
    long originalId = sendForm(worker, "a", "");
    network.runSessions(worker, dayNurse, nightNurse, worker);
    sendNote("delayed");
    discardSpareTokens(copy -> true);
    long editId = sendForm(worker, "b", "a");

    network.runSessions(worker, carrier, dayNurse, nightNurse);

    assertThat(TestApp.getMessage(nightNurse, originalId).missingCorrectionId()).isEqualTo(editId);
  }

  @Test
  void editThatIsHeldBackMarksAnOriginalThatArrivesAfterIt() {
    long originalId = sendForm(worker, "a", "");
    network.runSessions(worker, secondCarrier);
    discardSpareTokens(copy -> true);
    long delayedId = sendNote("delayed");
    discardSpareTokens(copy -> copy.getMessageId() == delayedId);
    long editId = sendForm(worker, "b", "a");
    network.runSessions(worker, carrier, dayNurse);

    network.runSessions(secondCarrier, nightNurse, dayNurse, nightNurse);

    assertThat(TestApp.getMessage(nightNurse, originalId).missingCorrectionId()).isEqualTo(editId);
  }

  @Test
  void editReplacesNoFormOfAnotherSenderAndNoCycleHidesEveryVersion() {
    long foreignId = sendForm(carrier, "a", "");
    long firstId = sendForm(worker, "a", "b");
    long secondId = sendForm(worker, "b", "a");

    network.runSessions(carrier, dayNurse, worker);

    assertThat(findCorrectionId(dayNurse, foreignId)).isNull();
    assertThat(findCorrectionId(dayNurse, firstId)).isEqualTo(secondId);
    assertThat(findCorrectionId(dayNurse, secondId)).isNull();
  }

  @Test
  void editOfARevokedHandsetIsDisputed() {
    long originalId = sendForm(worker, "a", "");
    long editId = sendForm(worker, "b", "a");
    network.runSessions(worker, dayNurse);

    authority.revokeDevice(worker, dayNurse);

    assertThat(findCorrectionId(dayNurse, originalId)).isNull();
    assertThat(TestApp.getMessage(dayNurse, originalId).disputedCorrectionId()).isEqualTo(editId);
  }

  @Test
  void editReplacesAnOriginalThatIsFarBack() {
    long originalId = sendForm(worker, "a", "");
    for (int count = 0; count < 600; count++) {
      sendForm(worker, "other-" + count, "");
    }
    long editId = sendForm(worker, "b", "a");

    network.runSessions(worker, dayNurse);

    assertThat(findCorrectionId(dayNurse, originalId)).isEqualTo(editId);
  }

  @Test
  void deletedEditOfARevokedHandsetCanBeAccepted() {
    long originalId = sendForm(worker, "a", "");
    long editId = sendForm(worker, "b", "a");
    network.runSessions(worker, dayNurse);
    new TestInbox(dayNurse).deleteEntry(2);
    authority.revokeDevice(worker, dayNurse);

    new TestInbox(dayNurse).runAction(inbox -> inbox.acceptEntry(2));

    assertThat(findCorrectionId(dayNurse, originalId)).isEqualTo(editId);
  }

  /** The envelope of an encrypted edit has no deprecatedID, so it equals that of a new form. */
  @Test
  void editWithoutAReadableDeprecatedIdIsASecondValidForm() {
    long originalId = sendForm(worker, "a", "");
    long editId = sendForm(worker, "b", "");

    network.runSessions(worker, dayNurse);

    assertThat(findCorrectionId(dayNurse, originalId)).isNull();
    assertThat(getEntry(dayNurse, editId).kind()).isEqualTo(InboxEntry.Kind.MESSAGE);
  }

  private static long sendForm(TestDevice sender, String instanceId, String deprecatedId) {
    String document =
        "<data id='referral' xmlns:orx='http://openrosa.org/xforms'><orx:meta>"
            + "<orx:instanceID>%s</orx:instanceID><orx:deprecatedID>%s</orx:deprecatedID>"
                .formatted(instanceId, deprecatedId)
            + "</orx:meta></data>";
    NoteRequest request =
        new NoteRequest(
            CLINIC, document.getBytes(UTF_8), Priority.ROUTINE, Micros.DAY, "text/xml", null);
    return sender.call(services -> services.messages().send(request)).messageId();
  }

  private static InboxEntry getEntry(TestDevice member, long messageId) {
    return Objects.requireNonNull(
        member.read(services -> services.messages().getInbox().findEntry(messageId)));
  }

  private static @Nullable Long findCorrectionId(TestDevice member, long messageId) {
    return TestApp.getMessage(member, messageId).correctionId();
  }
}
