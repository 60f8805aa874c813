package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.core.testing.TestAttachments.createPhoto;
import static org.vikela.core.testing.TestAttachments.listReceived;
import static org.vikela.core.testing.TestAttachments.listSent;
import static org.vikela.core.testing.TestAttachments.readContent;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Table;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestSettings;

class AttachmentTest extends NoteFixture {
  private static final Attachment PHOTO = createPhoto("wound.jpg", 180_000);
  private static final Attachment LARGEST = createPhoto("scan.jpg", Attachment.MAX_BYTES);

  @Test
  void refusedNoteAndAttachmentArriveSoonAfterSpaceIsFreed() {
    destination.getStore().setMaxFreeBytes(512 << 10);
    long messageId = sendReferral(PHOTO);
    network.getRadio().startContact(sender, destination);
    network.runFor(10 * Micros.MINUTE);
    assertThat(TestApp.readInbox(destination)).isEmpty();

    destination.getStore().setMaxFreeBytes(8 << 20);
    network.runUntil(() -> TestApp.readInbox(destination).size() == 1, Micros.MINUTE);
    network.runFor(10 * Micros.MINUTE);
    assertSentState(messageId, AttachmentState.SAVED);

    destination.getStore().setMaxFreeBytes(Long.MAX_VALUE);
    network.runFor(Micros.MINUTE);
    assertReceived(PHOTO);
  }

  @Test
  void attachmentsOfEverySizeArriveThroughACarrierAndAreConfirmed() {
    Attachment[] attachments = {
      createPhoto("empty", 0), createPhoto("exact", 8_192), PHOTO, LARGEST
    };
    long messageId = sendReferral(attachments);
    sender.boot();
    network.runSessions(sender, carrier, destination);
    assertThat(TestApp.readTexts(destination)).containsExactly("referral");
    assertReceived(attachments);
    assertSentState(messageId, AttachmentState.SAVED);
    network.runSessions(carrier, sender);
    assertSentState(messageId, AttachmentState.DELIVERED);
    commitDeferredWrites();
    assertThat(network.getDevices())
        .allMatch(device -> MessageInspector.listCopies(device.getStore()).isEmpty());
  }

  @Test
  void notesOvertakeAnAttachmentOnASlowLink() {
    useSlowLinks();
    sendReferral(LARGEST);
    network.getRadio().openLink(sender, destination);
    network.runUntil(() -> TestApp.readInbox(destination).size() == 1, Micros.SECOND);
    network.runFor(10 * Micros.SECOND);
    sendNote("later");
    network.runUntil(() -> TestApp.readInbox(destination).size() == 2, Micros.SECOND);
    assertThat(listReceived(destination).get(0).state()).isEqualTo(AttachmentState.PENDING);
    assertThat(readContent(destination, listReceived(destination).get(0).id())).isNull();
  }

  @Test
  void linkTimeOfAnAttachmentDoesNotPostponeTheNextDial() {
    useSlowLinks();
    network.getRadio().startContact(sender, destination);
    network.runFor(10 * Micros.MINUTE);
    long messageId = sendReferral();
    network.runFor(Micros.MINUTE);
    sender.call(
        services -> {
          services.messages().getAttachments().addAttachments(messageId, List.of(LARGEST));
          return services;
        });
    network.runUntil(() -> !listSent(sender, messageId).pending(), 5 * Micros.MINUTE);
    network.runUntilLinksClose();
    sendNote("later");
    network.runUntil(() -> TestApp.readInbox(destination).size() == 2, 4 * Micros.SECOND);
  }

  @Test
  void eachShortContactTakesFragmentsThatNoEarlierCarrierGot() {
    useSlowLinks();
    sendReferral(LARGEST);
    List<TestDevice> carriers = List.of(carrier, secondCarrier, thirdCarrier);
    carriers.forEach(next -> runContact(sender, next, 40));
    for (int round = 0; round < 2; round++) {
      carriers.forEach(next -> runContact(next, destination, 20));
      destination.boot();
    }
    assertReceived(LARGEST);
  }

  @Test
  void attachmentWaitsForItsHeldBackNote() {
    sendNoteWithoutSpareTokens("first", Micros.DAY);
    sendReferral(PHOTO);
    network.runSessions(sender, carrier, destination);
    assertThat(TestApp.readInbox(destination)).isEmpty();
    network.runFor(60 * Micros.DAY);
    assertReceived(PHOTO);
  }

  @Test
  void fragmentsWhoseNoteNeverArrivesAreDeleted() {
    sendNoteWithoutSpareTokens("first", Micros.DAY);
    sendReferral(PHOTO);
    network.runSessions(sender, carrier, destination);
    loseFirstRow(destination, MessageTables.HELD_BACK);
    assertThat(listKeys(destination, MessageTables.ATTACHMENT_FRAGMENT)).isNotEmpty();
    network.runFor(60 * Micros.DAY);
    assertThat(listKeys(destination, MessageTables.ATTACHMENT_FRAGMENT)).isEmpty();
  }

  @Test
  void bothEndsReportAnExpiredAttachmentAndAResendKeepsIt() {
    useSlowLinks();
    long messageId = sendReferral(PHOTO);
    runContact(sender, destination, 5);
    network.runFor(4 * Micros.DAY);
    assertThat(TestApp.getState(sender, messageId)).isEqualTo(OutboxState.DELIVERED);
    assertSentState(messageId, AttachmentState.EXPIRED_UNCONFIRMED);
    NoteRequest resend =
        NoteRequest.of(destination.getDeviceId(), new byte[1], Priority.URGENT)
            .withReferences(null, messageId);
    long resentId = sender.call(services -> services.messages().send(resend)).messageId();
    assertThat(TestApp.getOutboxEntry(sender, messageId).resentAs()).isEqualTo(resentId);
    assertThatThrownBy(() -> sender.call(services -> services.messages().send(resend)))
        .hasMessageContaining("already sent again");
    network.runSessions(sender, destination);
    assertThat(listReceived(destination))
        .extracting(AttachmentList.Item::state)
        .containsExactly(AttachmentState.MISSING, AttachmentState.COMPLETE);
  }

  @Test
  void readdressedNoteKeepsItsAttachment() {
    sendNote("before the wipe");
    network.runSessions(sender, destination);
    restoreAndBoot(destination, new MemoryStore());
    long messageId = sendReferral(PHOTO);
    network.runSessions(sender, destination, sender);
    assertReceived(PHOTO);
    assertSentState(messageId, AttachmentState.DELIVERED);
  }

  @Test
  void readdressingOfAnAttachmentWaitsForSpaceAndSurvivesACrash() {
    sendNote("before the wipe");
    network.runSessions(sender, destination);
    restoreAndBoot(destination, new MemoryStore());
    long messageId = sendReferral(PHOTO);
    sender.getStore().setMaxFreeBytes(100_000);
    network.runSessions(sender, destination, sender);
    assertSentState(messageId, AttachmentState.SAVED);

    sender.getStore().setMaxFreeBytes(1L << 30);
    sender.boot();
    network.runSessions(sender, destination);

    assertReceived(PHOTO);
  }

  @Test
  void carrierThatIsShortOfFlashKeepsNotesOnly() {
    sendReferral(PHOTO);
    network.runSessions(sender, carrier);
    assertThat(MessageInspector.listCopies(carrier.getStore())).hasSizeGreaterThan(20);
    carrier.getStore().setMaxFreeBytes(6 << 20);
    sendReferral(PHOTO);
    sendNote("routine");
    network.runSessions(sender, carrier);
    assertThat(MessageInspector.listCopies(carrier.getStore())).hasSize(3);
    assertThat(TestApp.getStatistics(carrier).relayedCount()).isEqualTo(3);
  }

  @Test
  void senderSealsLostFragmentsAgain() {
    sendReferral(PHOTO);
    listKeys(sender, MessageTables.SEALED_NOTE)
        .subList(0, 3)
        .forEach(key -> sender.getStore().loseRow(MessageTables.SEALED_NOTE, key));
    sender.getStore().loseRow(MessageTables.COPY, listKeys(sender, MessageTables.COPY).get(9));
    loseFirstRow(sender, MessageTables.ATTACHMENT_SET);
    network.runSessions(sender, destination);
    assertReceived(PHOTO);
  }

  @Test
  void destinationRebuildsALostSetAndReportsALostFragment() {
    sendReferral(PHOTO);
    network.runSessions(sender, destination);
    loseFirstRow(destination, MessageTables.ATTACHMENT_SET);
    assertReceived(PHOTO);
    loseFirstRow(destination, MessageTables.ATTACHMENT_FRAGMENT);
    assertThat(listReceived(destination).get(0).state()).isEqualTo(AttachmentState.DAMAGED);
    assertThat(readContent(destination, listReceived(destination).get(0).id())).isNull();
  }

  @Test
  void contentThatLacksTheStatedHashIsNeverServed() {
    Attachment altered = createPhoto("altered.jpg", 20_000);
    altered.getContent()[10_000]++;
    sendReferral(altered);
    network.runSessions(sender, destination);
    assertThat(listReceived(destination).get(0).state()).isEqualTo(AttachmentState.DAMAGED);
    assertThat(readContent(destination, listReceived(destination).get(0).id())).isNull();
  }

  @Test
  void deletionErasesFragmentsAndRefusesLateOnes() {
    useSlowLinks();
    sendReferral(PHOTO);
    runContact(sender, destination, 5);
    assertThat(listKeys(destination, MessageTables.ATTACHMENT_FRAGMENT)).isNotEmpty();
    destination.call(
        services -> {
          services.messages().getInbox().deleteEntry(1);
          return services;
        });
    network.runSessions(sender, destination);
    assertThat(listKeys(destination, MessageTables.ATTACHMENT_FRAGMENT)).isEmpty();
  }

  @Test
  void attachmentThatIsAddedToADeletedNoteIsNeitherStoredNorConfirmed() {
    long messageId = sendReferral();
    network.runSessions(sender, destination);
    new TestInbox(destination).deleteEntry(1);

    sender.call(
        services -> {
          services.messages().getAttachments().addAttachments(messageId, List.of(PHOTO));
          return messageId;
        });
    network.runSessions(sender, destination, sender);

    assertThat(listKeys(destination, MessageTables.ATTACHMENT_FRAGMENT)).isEmpty();
    assertSentState(messageId, AttachmentState.SAVED);
  }

  private long sendReferral(Attachment... attachments) {
    return TestAttachments.sendReferral(sender, destination.getDeviceId(), attachments);
  }

  private void useSlowLinks() {
    network.getRadio().setBaseBytesPerSecond(12_000);
    for (TestDevice device : network.getDevices()) {
      device.setSettings(TestSettings.removeWifi(SETTINGS));
      device.boot();
    }
  }

  private void runContact(TestDevice first, TestDevice second, int seconds) {
    network.getRadio().openLink(first, second);
    network.runFor(seconds * Micros.SECOND);
    network.getRadio().endContact(first, second);
    network.runUntilLinksClose();
  }

  private void assertSentState(long messageId, AttachmentState expected) {
    assertThat(listSent(sender, messageId).items())
        .extracting(AttachmentList.Item::state)
        .containsOnly(expected);
  }

  private void assertReceived(Attachment... expected) {
    List<AttachmentList.Item> items = listReceived(destination);
    assertThat(items)
        .hasSameSizeAs(expected)
        .allMatch(item -> item.state() == AttachmentState.COMPLETE);
    for (int position = 0; position < expected.length; position++) {
      assertThat(items.get(position).descriptor()).isEqualTo(expected[position].getDescriptor());
      assertThat(readContent(destination, items.get(position).id()))
          .isEqualTo(expected[position].getContent());
    }
  }

  private static void loseFirstRow(TestDevice device, Table table) {
    device.getStore().loseRow(table, listKeys(device, table).get(0));
    device.boot();
  }

  private static List<byte[]> listKeys(TestDevice device, Table table) {
    List<byte[]> keys = new ArrayList<>();
    device.getStore().takeSnapshot().scan(table, (key, row) -> keys.add(key));
    return keys;
  }
}
