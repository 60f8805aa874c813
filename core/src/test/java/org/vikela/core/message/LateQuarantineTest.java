package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.message.api.InboxEntry.Kind.MESSAGE;
import static org.vikela.core.message.api.InboxEntry.Kind.QUARANTINED;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestNetwork;

/** A revocation reaches a clinic whose date is three hours behind the authority's. */
class LateQuarantineTest {
  private final TestNetwork network = new TestNetwork(3);
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice clinic = network.getDevice(0);
  private final TestDevice office = network.getDevice(1);
  private final TestDevice sender = network.getDevice(2);
  private long messageId;

  @BeforeEach
  void deliverReferral() {
    clinic.setWallMillis(clinic.getWallMillis() - 3 * Micros.HOUR / Micros.MILLISECOND);
    messageId = TestApp.sendNote(sender, clinic, "referral");
    network.runSessions(sender, clinic);
  }

  @Test
  void onlyLaterNotesAndRetractionsAreQuarantined() {
    authority.revokeDevice(sender, office);
    network.runFor(Micros.MINUTE);
    TestApp.sendNote(sender, clinic, "forged");
    TestApp.retractNote(sender, messageId, "");
    network.runSessions(sender, clinic);

    network.runSessions(office, clinic);

    assertThat(new TestInbox(clinic).listKinds())
        .containsExactly(MESSAGE, QUARANTINED, QUARANTINED);
    assertThat(TestApp.getMessage(clinic, messageId).retractionId()).isNull();
  }

  @Test
  @ExpectedToFail(message = "kinds after the push")
  void laterNoteOfAReplacedHandsetIsQuarantinedIfItsDeviceIsRevoked() {
    authority.enrollReplacement(sender);
    authority.revokeDevice(sender);
    network.runFor(Micros.MINUTE);
    TestApp.sendNote(sender, clinic, "forged");
    network.runSessions(sender, clinic);
    assertThat(new TestInbox(clinic).listKinds()).containsExactly(MESSAGE, MESSAGE);

    authority.pushRoster(clinic);

    assertThat(new TestInbox(clinic).listKinds())
        .as("kinds after the push")
        .containsExactly(MESSAGE, QUARANTINED);
  }

  @Test
  void revocationAfterAPushedReplacementKeepsEarlierEntries() {
    authority.enrollReplacement(sender);
    authority.pushRoster(office);
    network.runFor(Micros.MINUTE);
    long retractionId = TestApp.retractNote(sender, messageId, "");
    network.runSessions(sender, clinic);
    network.runFor(Micros.MINUTE);
    network.runSessions(office, clinic);

    authority.revokeDevice(sender, clinic);

    assertThat(new TestInbox(clinic).listKinds()).containsExactly(MESSAGE, MESSAGE);
    assertThat(TestApp.getMessage(clinic, messageId).retractionId()).isEqualTo(retractionId);
  }

  @Test
  @ExpectedToFail(message = "QUARANTINED")
  void carriedNoteOfAReplacedHandsetIsQuarantinedOnArrival() {
    authority.enrollReplacement(sender);
    authority.revokeDevice(sender, clinic);
    TestApp.sendNote(sender, clinic, "forged", Priority.URGENT);
    network.runSessions(sender, office);

    network.runSessions(office, clinic);

    assertThat(new TestInbox(clinic).listKinds()).containsExactly(MESSAGE, QUARANTINED);
  }

  @Test
  void handsetThatIsEnrolledAfterTheRevocationIsNotQuarantined() {
    authority.enrollReplacement(sender);
    authority.revokeDevice(sender, clinic);
    authority.replaceHandset(sender);
    TestApp.sendNote(sender, clinic, "referral");

    network.runSessions(sender, clinic, sender);

    assertThat(new TestInbox(clinic).listKinds()).containsExactly(MESSAGE, MESSAGE);
  }

  @Test
  @ExpectedToFail(message = "QUARANTINED")
  void colleagueQuarantinesOnlyTheLaterNoteOfAReplacedHandset() {
    authority.createFacility("ward", clinic, office);
    NoteRequest request =
        new NoteRequest("ward", new byte[1], Priority.ROUTINE, Micros.DAY, "", null);
    authority.enrollReplacement(sender);
    sender.call(services -> services.messages().send(request));
    network.runSessions(sender, clinic);
    network.runFor(Micros.MINUTE);
    authority.revokeDevice(sender, office);
    network.runFor(Micros.MINUTE);
    sender.call(services -> services.messages().send(request));
    network.runSessions(sender, clinic);

    network.runSessions(clinic, office, clinic);

    assertThat(new TestInbox(clinic).listKinds()).containsExactly(MESSAGE, MESSAGE, QUARANTINED);
    assertThat(new TestInbox(office).listKinds()).containsExactly(MESSAGE, QUARANTINED);
  }

  @Test
  void laterNoteIsNotExemptOnAColleague() {
    authority.createFacility("ward", clinic, office);
    authority.revokeDevice(sender, office);
    network.runFor(Micros.MINUTE);
    NoteRequest request =
        new NoteRequest("ward", new byte[1], Priority.ROUTINE, Micros.DAY, "", null);
    sender.call(services -> services.messages().send(request));
    network.runSessions(sender, clinic);

    network.runSessions(clinic, office, clinic);

    assertThat(new TestInbox(clinic).listKinds()).containsExactly(MESSAGE, QUARANTINED);
    assertThat(new TestInbox(office).listKinds()).containsExactly(QUARANTINED);
  }

  @Test
  void laterRetractionCeasesToApplyAfterAReboot() {
    authority.revokeDevice(sender, office);
    network.runFor(Micros.MINUTE);
    TestApp.retractNote(sender, messageId, "");
    network.runSessions(sender, clinic);
    clinic.crash();
    clinic.boot();

    network.runSessions(office, clinic);

    assertThat(TestApp.getMessage(clinic, messageId).retractionId())
        .as("retraction in force")
        .isNull();
  }

  @Test
  void laterRetractionCeasesToApplyAfterTheAuthoritysReboot() {
    assertLatePushEndsRetraction();
  }

  @Test
  @ExpectedToFail(message = "retraction in force")
  void backdatedRetractionCeasesToApplyAfterTheAuthoritysReboot() {
    sender.setWallMillis(clinic.getWallMillis());

    assertLatePushEndsRetraction();
  }

  private void assertLatePushEndsRetraction() {
    authority.revokeDevice(sender);
    network.runFor(Micros.HOUR);
    TestApp.retractNote(sender, messageId, "");
    network.runSessions(sender, clinic);
    network.runFor(Micros.MINUTE);

    authority.pushRosterAfterReboot(clinic);

    assertThat(TestApp.getMessage(clinic, messageId).retractionId())
        .as("retraction in force")
        .isNull();
  }

  @Test
  void earlierRetractionStillAppliesAfterAReboot() {
    long retractionId = TestApp.retractNote(sender, messageId, "");
    network.runSessions(sender, clinic);
    clinic.crash();
    network.runFor(Micros.MINUTE);
    authority.revokeDevice(sender, office);
    network.runFor(Micros.HOUR);
    clinic.boot();

    network.runSessions(office, clinic);

    assertThat(TestApp.getMessage(clinic, messageId).retractionId()).isEqualTo(retractionId);
  }

  /** The clinic's clocks read as in {@link #laterRetractionCeasesToApplyAfterAReboot}. */
  @Test
  void retractionBeforeAnUncountedOutageNeedsAcceptance() {
    long retractionId = TestApp.retractNote(sender, messageId, "");
    network.runSessions(sender, clinic);
    long stopMillis = clinic.getWallMillis();
    clinic.crash();
    authority.revokeDevice(sender, office);
    network.runFor(Micros.HOUR);
    clinic.setWallMillis(stopMillis);
    clinic.boot();

    network.runSessions(office, clinic);

    assertThat(new TestInbox(clinic).listKinds()).endsWith(QUARANTINED);
    assertThat(TestApp.getMessage(clinic, messageId).retractionId()).isNull();
    new TestInbox(clinic).runAction(inbox -> inbox.acceptEntry(2));
    assertThat(TestApp.getMessage(clinic, messageId).retractionId()).isEqualTo(retractionId);
  }
}
