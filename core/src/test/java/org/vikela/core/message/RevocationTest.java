package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.vikela.core.testing.TestApp.getTokenCount;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.Services;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestProgram;

class RevocationTest extends NoteFixture {
  private static final int OFFER_BYTES = 67;
  private static final int NOTICE_OVERHEAD_BYTES = 68;

  private final TestAuthority authority = new TestAuthority(network);

  @Test
  void revocationSpreadsAndSenderReportsUndeliverable() {
    long messageId = sendNote("referral");
    network.runSessions(sender, carrier);
    authority.revokeDevice(destination, secondCarrier);
    network.runSessions(secondCarrier, carrier, sender);
    assertThat(TestApp.getOutboxEntry(sender, messageId).reason())
        .isEqualTo(UndeliverableReason.DESTINATION_REVOKED);
    assertThat(countTokens(messageId)).isZero();
    assertThatThrownBy(() -> sendNote("another")).hasMessageContaining("has been revoked");
  }

  @Test
  void replacementReceivesOnlyNotesSealedForIt() {
    long messageId = sendNote("for the lost handset");
    authority.replaceHandset(destination);
    network.runSessions(destination, carrier, sender);
    assertThat(TestApp.getOutboxEntry(sender, messageId).reason())
        .isEqualTo(UndeliverableReason.DESTINATION_REPLACED);
    sendNote("for the new handset");
    network.runSessions(sender, carrier, destination);
    assertThat(readTexts(destination)).containsExactly("for the new handset");
  }

  @Test
  void noteOfRevokedHandsetIsQuarantinedUntilAPersonAcceptsIt() {
    long messageId = sendNote("referral");
    network.runSessions(sender, carrier);
    authority.revokeDevice(sender, carrier);
    authority.replaceHandset(sender);
    network.runSessions(sender, carrier, secondCarrier, destination);
    assertThat(TestApp.readInbox(destination))
        .extracting(InboxEntry::kind, InboxEntry::senderStatus)
        .containsExactly(tuple(InboxEntry.Kind.QUARANTINED, Standing.REVOKED));

    assertThat(acceptEntry(1).index()).isEqualTo(2);
    destination.boot();
    assertThat(acceptEntry(1).index()).isEqualTo(2);

    assertThat(TestApp.readInbox(destination))
        .extracting("kind", "message.messageId", "successorIndex", "acceptedFromIndex")
        .containsExactly(
            tuple(InboxEntry.Kind.QUARANTINED, messageId, 2L, 0L),
            tuple(InboxEntry.Kind.MESSAGE, messageId, 0L, 1L));
    assertThatThrownBy(() -> acceptEntry(2)).hasMessageContaining("is not quarantined");
    assertThatThrownBy(() -> acceptEntry(0)).hasMessageContaining("no entry");
  }

  @Test
  void noteOfReplacedHandsetArrivesMarked() {
    sendNote("from the broken handset");
    network.runSessions(sender, carrier);
    authority.replaceHandset(sender);
    sendNote("from the new handset");

    network.runSessions(sender, carrier, secondCarrier, destination);

    assertThat(TestApp.readInbox(destination))
        .extracting(InboxEntry::kind, InboxEntry::senderStatus)
        .containsExactlyInAnyOrder(
            tuple(InboxEntry.Kind.MESSAGE, Standing.REPLACED),
            tuple(InboxEntry.Kind.MESSAGE, Standing.ENROLLED));
  }

  @Test
  void withdrawnHandsetReportsItsNotesAndRefusesNewOnes() {
    long messageId = sendNote("referral");
    authority.revokeDevice(sender, sender);

    assertThat(TestApp.getOutboxEntry(sender, messageId).reason())
        .isEqualTo(UndeliverableReason.SENDER_REVOKED);
    assertThatThrownBy(() -> sendNote("another")).hasMessageContaining("revoked or replaced");
  }

  @Test
  void wipedDestinationDoesNotVouchForASenderUntilAnotherPeerHas() {
    authority.revokeDevice(sender, carrier);
    network.runSessions(carrier, destination);
    // A counter of release 0.4.0 names no handset, so the destination cannot refuse the session.
    destination.getCounter().getRosterRecords().clear();
    restoreAndBoot(destination, new MemoryStore());
    sendNote("from a stolen handset");

    network.runSessions(sender, destination);
    assertThat(TestApp.readInbox(destination))
        .extracting(InboxEntry::kind, InboxEntry::senderStatus)
        .containsExactly(tuple(InboxEntry.Kind.QUARANTINED, Standing.REVOKED));

    network.runSessions(carrier, destination);
    assertThat(TestApp.readInbox(destination))
        .extracting(InboxEntry::senderStatus)
        .containsExactly(Standing.REVOKED);
  }

  @Test
  void revocationQuarantinesTheUnhandledNotesOfAWipedDestination() {
    deliverAfterLosingStoreAndCounter();
    sendNote("read");
    network.runSessions(sender, destination);
    new TestInbox(destination).markEntries(TestInbox.READ, 2);

    authority.pushRoster(destination);

    assertThat(new TestInbox(destination).listKinds())
        .containsExactly(InboxEntry.Kind.QUARANTINED, InboxEntry.Kind.MESSAGE);
    assertThat(acceptEntry(1).kind()).isEqualTo(InboxEntry.Kind.MESSAGE);
  }

  @Test
  void destinationThatLostStoreAndCounterQuarantinesOnlyAfterAPush() {
    deliverAfterLosingStoreAndCounter();
    assertThat(new TestInbox(destination).listKinds()).containsExactly(InboxEntry.Kind.MESSAGE);

    authority.pushRoster(destination);

    assertThat(new TestInbox(destination).listKinds()).containsExactly(InboxEntry.Kind.QUARANTINED);
  }

  @Test
  void revocationThatFollowsItsReplacementsEntryQuarantinesAndEntersTheCounter() {
    int version = authority.revokeDevice(sender).getVersion();
    network.runFor(Micros.MINUTE);
    sendNote("forged");
    network.runSessions(sender, destination);
    authority.replaceHandset(sender);

    network.runSessions(sender, destination);

    assertThat(new TestInbox(destination).listKinds()).containsExactly(InboxEntry.Kind.QUARANTINED);
    assertThat(destination.getCounter().readRevocationVersion()).isEqualTo(version);
  }

  @Test
  void retractionAfterThePushToAnotherDeviceCeasesToApply() {
    long messageId = TestApp.sendNote(sender, destination, "referral");
    network.runSessions(sender, destination);
    authority.revokeDevice(sender, carrier);
    network.runFor(Micros.HOUR);
    TestApp.retractNote(sender, messageId, "");
    network.runSessions(sender, destination);
    network.runFor(Micros.HOUR);

    network.runSessions(carrier, destination);

    assertThat(TestApp.getMessage(destination, messageId).retractionId()).isNull();
  }

  @Test
  void restoreAppliesNoRetractionFromAfterTheCutoff() {
    long messageId = TestApp.sendNote(sender, destination, "referral");
    network.runSessions(sender, destination);
    authority.revokeDevice(sender, carrier);
    network.runFor(Micros.HOUR);
    TestApp.retractNote(sender, messageId, "");
    network.runSessions(sender, destination);
    MemoryStore snapshot = destination.getStore().takeSnapshot();
    network.runSessions(carrier, destination);

    restoreAndBoot(destination, snapshot);

    assertThat(TestApp.getMessage(destination, messageId).retractionId()).isNull();
  }

  @Test
  void restoreKeepsTheQuarantineForAnotherBranchsRevocation() {
    authority.revokeDevice(thirdCarrier, destination);
    new TestAuthority(network).revokeDevice(sender, secondCarrier);
    network.runFor(Micros.HOUR);
    sendNote("forged");
    network.runSessions(sender, destination);
    MemoryStore snapshot = destination.getStore().takeSnapshot();
    network.runSessions(secondCarrier, destination);
    restoreAndBoot(destination, snapshot);
    network.runSessions(destination, carrier);
    network.runFor(Micros.HOUR);

    sendNote("forged after the restore");
    network.runSessions(sender, destination, sender, carrier, destination);

    assertThat(new TestInbox(destination).listKinds()).containsExactly(InboxEntry.Kind.QUARANTINED);
  }

  @Test
  void noteCarriedInAfterARestoreIsQuarantinedForAnotherBranchsRevocation() {
    authority.revokeDevice(thirdCarrier, destination);
    MemoryStore snapshot = destination.getStore().takeSnapshot();
    new TestAuthority(network).revokeDevice(sender, secondCarrier);
    network.runSessions(secondCarrier, destination);
    // The sender must learn of the fence, or its note is refused, but not of its revocation.
    List<byte[]> rosterRecords = List.copyOf(destination.getCounter().getRosterRecords());
    destination.getCounter().getRosterRecords().clear();
    restoreAndBoot(destination, snapshot);
    network.runSessions(destination, carrier, sender);
    destination.getCounter().appendRosterRecords(rosterRecords);
    destination.boot();
    network.runFor(Micros.HOUR);

    sendNote("forged");
    network.runSessions(sender, carrier);
    network.runSessions(carrier, destination);

    assertThat(TestApp.readInbox(destination))
        .extracting(InboxEntry::kind, InboxEntry::senderStatus)
        .containsExactly(tuple(InboxEntry.Kind.QUARANTINED, Standing.REVOKED));
  }

  @Test
  void restoreOfStoreAndCommitNumberRepeatsTheQuarantine() {
    authority.revokeDevice(sender);
    network.runFor(Micros.HOUR);
    sendNote("forged");
    network.runSessions(sender, destination);
    MemoryStore snapshot = destination.getStore().takeSnapshot();
    long commitNumber = destination.getCounter().read();
    authority.pushRoster(destination);
    destination.getCounter().write(commitNumber);

    restoreAndBoot(destination, snapshot);

    boolean fenced = destination.read(services -> services.status().isFencedAtBoot());
    assertThat(fenced).isFalse();
    assertThat(new TestInbox(destination).listKinds()).containsExactly(InboxEntry.Kind.QUARANTINED);
    destination.boot();
    assertThat(new TestInbox(destination).listKinds()).containsExactly(InboxEntry.Kind.QUARANTINED);
  }

  @Test
  void retractionBeforeALateFirstPushCeasesToApply() {
    assertLatePushEndsRetraction(() -> authority.pushRoster(destination));
  }

  @Test
  void retractionBeforeAPushToAnotherDeviceCeasesToApply() {
    assertLatePushEndsRetraction(
        () -> {
          authority.pushRoster(carrier);
          network.runSessions(carrier, destination);
        });
  }

  @Test
  void retractionWhileTheRevocationsCarrierWasOffCeasesToApply() {
    long messageId = TestApp.sendNote(sender, destination, "referral");
    network.runSessions(sender, destination);
    authority.revokeDevice(sender, carrier);
    carrier.crash();
    network.runFor(Micros.HOUR);
    TestApp.retractNote(sender, messageId, "");
    network.runSessions(sender, destination);
    network.runFor(Micros.HOUR);
    carrier.boot();

    network.runSessions(carrier, destination);

    assertThat(TestApp.getMessage(destination, messageId).retractionId()).isNull();
  }

  private void assertLatePushEndsRetraction(Runnable push) {
    long messageId = TestApp.sendNote(sender, destination, "referral");
    network.runSessions(sender, destination);
    authority.revokeDevice(sender);
    network.runFor(Micros.HOUR);
    TestApp.retractNote(sender, messageId, "");
    network.runSessions(sender, destination);
    network.runFor(Micros.MINUTE);

    push.run();

    assertThat(TestApp.getMessage(destination, messageId).retractionId())
        .as("the thief's retraction")
        .isNull();
  }

  @Test
  void revocationBehindARosterBacklogPrecedesTheHandsetsNote() {
    TestApp.sendNote(sender, destination, "forged", Priority.URGENT);
    network.runSessions(sender, carrier);
    for (int index = 1; index <= 1_500; index++) {
      authority.getAuthority().setSettings(new ProgramSettings(3_600 * index));
    }
    authority.revokeDevice(sender, carrier);

    network.runSessions(carrier, destination);

    assertThat(new TestInbox(destination).listKinds()).containsExactly(InboxEntry.Kind.QUARANTINED);
  }

  @Test
  void newlyEnrolledDeviceSendsThroughCarrierWithOlderRoster() {
    TestDevice newcomer = authority.enrollDevice(SETTINGS);
    TestApp.sendNote(newcomer, destination, "hello");
    network.runSessions(newcomer, carrier, destination);
    assertThat(readTexts(destination)).containsExactly("hello");
  }

  @Test
  void revokedPeerGetsOnlyItsRevocation() {
    authority.revokeDevice(carrier, sender);
    int noticeBytes =
        NOTICE_OVERHEAD_BYTES
            + sender
                .read(Services::membership)
                .findWithdrawal(carrier.getIdentity().getMember())
                .getEncoded()
                .length;
    assertNoSessionWith(carrier, OFFER_BYTES, OFFER_BYTES, noticeBytes, OFFER_BYTES, noticeBytes);
  }

  @Test
  void unenrolledPeerGetsNothing() {
    TestProgram otherProgram =
        new TestProgram(2, List.of(TestNetwork.createEnrolment(0), TestNetwork.createEnrolment(1)));
    assertNoSessionWith(network.addDevice(otherProgram.getIdentity(1), SETTINGS, 2), OFFER_BYTES);
  }

  private void assertNoSessionWith(TestDevice peer, Integer... expectedFrameSizes) {
    long messageId = sendNote("referral");
    List<Frame> frames = recordFramesTo(peer);
    network.runSessions(sender, peer, sender);
    assertThat(frames).map(frame -> frame.bytes().length).containsExactly(expectedFrameSizes);
    assertThat(getTokenCount(sender, messageId)).isEqualTo(COPY_LIMIT);
  }

  private InboxEntry acceptEntry(long index) {
    return destination.call(services -> services.messages().getInbox().acceptEntry(index));
  }

  private void deliverAfterLosingStoreAndCounter() {
    authority.revokeDevice(sender, destination);
    destination.replaceHandset(destination.getIdentity());
    destination.boot();
    sendNote("from a stolen handset");
    network.runSessions(carrier, destination, sender);
  }
}
