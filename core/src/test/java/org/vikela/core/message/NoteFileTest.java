package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.core.testing.TestHandovers.importFile;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteFileReport.Outcome;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Whereabouts;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestHandovers;

class NoteFileTest extends NoteFixture {
  @Test
  void restoredPredecessorIsExportedAndKeepsItsOnlyToken() {
    long earlierId = sendNote("earlier");
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    commitDeferredWrites();
    restoreAndBoot(sender, snapshot);
    long messageId = sendNote("referral");

    importFile(destination, exportNote(sender, messageId));

    assertThat(TestApp.readTexts(destination)).containsExactly("earlier", "referral");
    assertThat(List.of(earlierId, messageId))
        .map(this::countTokens)
        .containsExactly(1, COPY_LIMIT - 1);
  }

  @Test
  void fileSpendsOneTokenShowsEachNoteOnceAndItsReceiptReturns() {
    long earlierId = sendNote("earlier");
    sender.boot();
    Attachment photo = TestAttachments.createPhoto("wound.jpg", Attachment.MAX_BYTES);
    long messageId = TestAttachments.sendReferral(sender, destination.getDeviceId(), photo);
    long laterId = sendNote("later");
    List<byte[]> file = exportNote(sender, messageId);

    assertThat(importFile(destination, file).outcomes())
        .containsExactly(Outcome.IMPORTED, Outcome.IMPORTED);
    destination.boot();
    assertThat(importFile(destination, exportNote(sender, messageId)).outcomes())
        .containsOnly(Outcome.DUPLICATE);

    assertThat(List.of(earlierId, messageId, laterId))
        .map(this::countTokens)
        .containsExactly(COPY_LIMIT - 1, COPY_LIMIT - 1, COPY_LIMIT);
    assertThat(TestHandovers.getWhereabouts(sender, earlierId).location())
        .isEqualTo(Whereabouts.Location.EXPORTED);
    assertThat(
            TestAttachments.readContent(
                destination, TestAttachments.listReceived(destination).get(0).id()))
        .isEqualTo(photo.getContent());
    network.runSessions(destination, carrier, sender);
    assertThat(TestApp.getState(sender, messageId)).isEqualTo(OutboxState.DELIVERED);
    assertThat(TestApp.readTexts(destination)).containsExactly("earlier", "referral");
    assertThatThrownBy(() -> exportNote(sender, messageId))
        .hasMessageContaining("no longer on its way");
  }

  @Test
  void fileIncludesTheRetractionOfAPredecessorAndReportsTheExportedNote() {
    long wrongId = sendNote("wrong");
    long messageId = sendNote("referral");
    importFile(destination, exportNote(sender, messageId));
    sender.call(services -> services.messages().getRecalls().retractNote(wrongId, "reason", ""));

    assertThat(importFile(destination, exportNote(sender, messageId)).outcome())
        .isEqualTo(Outcome.DUPLICATE);

    assertThat(TestApp.readTexts(destination)).containsExactly("wrong", "referral", "reason");
  }

  @Test
  void oldFileDoesNotReviveADeletedNoteOrItsAttachment() {
    List<byte[]> file =
        exportNote(
            sender,
            TestAttachments.sendReferral(
                sender,
                destination.getDeviceId(),
                TestAttachments.createPhoto("wound.jpg", 20_000)));
    importFile(destination, file);
    destination.call(
        services -> {
          services.messages().getInbox().deleteEntry(1);
          return services;
        });
    network.runFor(60 * Micros.DAY);

    assertThat(importFile(destination, file).outcomes()).containsExactly(Outcome.DUPLICATE);

    List<byte[]> keys = new ArrayList<>();
    destination.getStore().scan(MessageTables.ATTACHMENT_FRAGMENT, (key, row) -> keys.add(key));
    assertThat(keys).isEmpty();
  }

  @Test
  void expiredPredecessorsBecomeGapsAndAnOldFileIsMarkedLate() {
    sendNote("expired", Micros.MINUTE);
    sendNote("live");
    sendNote("expired", Micros.MINUTE);
    long messageId = sendNote("referral", Micros.DAY);
    network.runFor(62 * Micros.SECOND);
    List<byte[]> file = exportNote(sender, messageId);
    network.runFor(2 * Micros.DAY);

    importFile(destination, file);

    assertThat(TestApp.readTexts(destination))
        .containsExactly(TestApp.GAP, "live", TestApp.GAP, "referral");
    InboxEntry.Message referral =
        Objects.requireNonNull(TestApp.readInbox(destination).get(3).message());
    assertThat(referral.possiblyLate()).isTrue();
    assertThat(referral.late()).isFalse();
    assertThat(referral.delay().isUncertain()).isTrue();
    assertThat(referral.delay().minimumMicros()).isLessThan(2 * Micros.MINUTE);
  }

  @Test
  void noteIsNotShownAfterItsGapOrAfterAReset() {
    List<byte[]> file = exportNote(sender, sendNote("referral", Micros.HOUR));
    network.runFor(Micros.DAY);
    sendNote("later");
    network.runSessions(sender, destination);

    assertThat(importFile(destination, file).outcomes()).containsExactly(Outcome.EXPIRED);
    assertThat(TestApp.readTexts(destination)).containsExactly(TestApp.GAP, "later");
    restoreAndBoot(destination, new MemoryStore());
    assertThat(importFile(destination, file).outcomes()).containsExactly(Outcome.UNDELIVERABLE);
  }

  @Test
  void noteWithoutASpareTokenIsRefusedAndNothingIsSpent() {
    sendNoteWithoutSpareTokens("earlier", Micros.DAY);
    long messageId = sendNote("referral");

    assertThatThrownBy(() -> exportNote(sender, messageId)).hasMessageContaining("no spare token");
    assertThat(countTokens(messageId)).isEqualTo(COPY_LIMIT);
  }

  @Test
  void membersWithOlderAndNewerRostersImportTheFileOfAnUnknownSender() {
    TestAuthority authority = new TestAuthority(network);
    authority.createFacility("clinic", destination, carrier, thirdCarrier);
    authority.getAuthority().removeFacilityMembers("clinic", List.of(carrier.getDeviceId()));
    TestDevice newcomer = authority.enrollDevice(SETTINGS);
    List<byte[]> file = exportNote(newcomer, TestAttachments.sendReferral(newcomer, "clinic"));
    authority.getAuthority().addFacilityMembers("clinic", List.of(secondCarrier.getDeviceId()));
    authority.getAuthority().removeFacilityMembers("clinic", List.of(thirdCarrier.getDeviceId()));
    authority.pushRoster(secondCarrier, thirdCarrier);

    for (TestDevice member : List.of(destination, secondCarrier)) {
      assertThat(importFile(member, file).sender().index()).isEqualTo(newcomer.getIndex());
      assertThat(TestApp.readTexts(member)).containsExactly("referral");
    }
    for (TestDevice other : List.of(sender, carrier, thirdCarrier)) {
      assertThatThrownBy(() -> importFile(other, file)).hasMessageContaining("another destination");
    }
  }

  @Test
  void everyFlippedByteIsReportedAsDamage() {
    List<byte[]> file = exportNote(sender, sendNote("referral"));

    for (byte[] block : file) {
      for (int index = 0; index < block.length; index++) {
        block[index] ^= 1;
        assertThatThrownBy(() -> importFile(destination, file))
            .isInstanceOfSatisfying(
                RequestRejectedException.class,
                rejection ->
                    assertThat(rejection.getReason())
                        .isEqualTo(RequestRejectedException.Reason.INVALID));
        block[index] ^= 1;
      }
    }
    assertThat(TestApp.readInbox(destination)).isEmpty();
  }

  @Test
  void locationIsIndependentOfALaterCopyLimit() {
    long carriedId = sendNote("carried");
    network.runSessions(sender, carrier);
    long exportedId = TestApp.sendNote(sender, secondCarrier, "exported");
    exportNote(sender, exportedId);
    long localId = sendNote("local");

    for (int copyLimit = 2; copyLimit <= COPY_LIMIT + 1; copyLimit++) {
      setCopyLimit(copyLimit);
      assertThat(List.of(carriedId, exportedId, localId))
          .map(id -> TestHandovers.getWhereabouts(sender, id).location())
          .containsExactly(
              Whereabouts.Location.CARRIED,
              Whereabouts.Location.EXPORTED,
              Whereabouts.Location.ONLY_HERE);
    }
  }

  @Test
  void memberImportsANoteSealedBetweenKeyRotationsThatItMissed() {
    TestAuthority authority = new TestAuthority(network);
    authority.createFacility("clinic", destination, carrier, secondCarrier, thirdCarrier);
    authority.getAuthority().removeFacilityMembers("clinic", List.of(carrier.getDeviceId()));
    authority.pushRoster(sender);
    long messageId = TestAttachments.sendReferral(sender, "clinic");
    authority.getAuthority().removeFacilityMembers("clinic", List.of(secondCarrier.getDeviceId()));
    authority.getAuthority().removeFacilityMembers("clinic", List.of(thirdCarrier.getDeviceId()));
    authority.pushRoster(sender);

    assertThat(importFile(destination, exportNote(sender, messageId)).outcomes())
        .containsExactly(Outcome.IMPORTED);
  }

  private static List<byte[]> exportNote(TestDevice device, long messageId) {
    return device.call(services -> TestHandovers.exportNote(services, messageId));
  }
}
