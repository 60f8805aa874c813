package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.readInbox;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.NoteEvent.CopyHeld;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;

/** Notes whose only token is their sender's, and whose sender never meets the destination. */
class TransitTest extends NoteFixture {
  private static final long TIMEOUT_MICROS = 2 * Micros.MINUTE;

  @Test
  void fencedSenderDeliversAnAttachment() {
    Attachment photo = TestAttachments.createPhoto("wound.jpg", 300_000);
    long messageId = TestAttachments.sendReferral(sender, destination.getDeviceId(), photo);
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    commitDeferredWrites();
    restoreSenderWithoutSpareTokens(snapshot);

    connectChain(sender, carrier, destination);
    network.runUntil(() -> !TestAttachments.listSent(sender, messageId).pending(), TIMEOUT_MICROS);

    assertThat(
            TestAttachments.readContent(
                destination, TestAttachments.listReceived(destination).get(0).id()))
        .isEqualTo(photo.getContent());
  }

  @Test
  void fragmentsUseOnlyTheEnergyOfFiles() {
    Attachment photo = TestAttachments.createPhoto("wound.jpg", 30_000);
    long messageId = TestAttachments.sendReferral(sender, destination.getDeviceId(), photo);
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    commitDeferredWrites();
    restoreSenderWithoutSpareTokens(snapshot);
    carrier.drainBattery(EnergyUse.REQUESTED_FILES);

    connectChain(sender, carrier, destination);
    waitUntilDelivered(messageId);
    network.runFor(TIMEOUT_MICROS);

    assertThat(TestAttachments.listReceived(destination).get(0).transferredBytes()).isZero();
  }

  @Test
  void noteCrossesCarriersThatStoreNoCopy() {
    long messageId = sendNoteWithoutSpareTokens("referral", Micros.DAY);
    List<CopyHeld> copyEvents = recordEvents(CopyHeld.class);

    connectChain(sender, carrier, secondCarrier, destination);
    waitUntilDelivered(messageId);

    assertThat(readTexts(destination)).containsExactly("referral");
    commitDeferredWrites();
    assertThat(copyEvents).extracting(CopyHeld::cause).containsExactly(CopyHeld.Cause.DROPPED);
  }

  @Test
  void heldBackUrgentNoteIsReleased() {
    sendNoteWithoutSpareTokens("report", Micros.DAY);
    long urgentId = TestApp.sendNote(sender, destination, "referral", Priority.URGENT);

    connectChain(sender, carrier, secondCarrier, destination);
    waitUntilDelivered(urgentId);

    assertThat(readTexts(destination)).containsExactly("report", "referral");
  }

  @Test
  void fencedSenderDeliversABacklogLargerThanTheTransitBuffer() {
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      expected.add(index + "x".repeat(60_000));
    }
    List<Long> messageIds = expected.stream().map(this::sendNote).toList();
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    commitDeferredWrites();
    restoreSenderWithoutSpareTokens(snapshot);
    assertThat(messageIds).allMatch(messageId -> countTokens(messageId) == 1);

    connectChain(sender, carrier, destination);
    network.runFor(10 * Micros.MINUTE);

    assertThat(messageIds).allMatch(id -> getState(sender, id) == OutboxState.DELIVERED);
    assertThat(readTexts(destination)).isEqualTo(expected);
  }

  @Test
  void restoredSenderGetsItsReceiptAgain() {
    long messageId = sendNote("referral");
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    network.runSessions(sender, destination);
    network.runFor(Micros.HOUR);
    restoreSenderWithoutSpareTokens(snapshot);

    connectChain(sender, carrier, secondCarrier, destination);
    waitUntilDelivered(messageId);

    assertThat(readTexts(destination)).containsExactly("referral");
  }

  @Test
  void ageIncludesTheTimeInACarriersMemory() {
    long sentMicros = network.getNowMicros();
    sendBodyToDisconnectedCarrier();
    network.runFor(6 * Micros.SECOND);

    network.runSessions(carrier, destination);

    long elapsedMicros = network.getNowMicros() - sentMicros;
    assertThat(
            Objects.requireNonNull(readInbox(destination).get(0).message()).delay().minimumMicros())
        .isBetween(elapsedMicros - 4 * Micros.SECOND, elapsedMicros);
  }

  @Test
  void carrierDropsABodyAfterItsTimeout() {
    sendBodyToDisconnectedCarrier();
    network.runFor(Micros.MINUTE);

    network.runSessions(carrier, destination);

    assertThat(readTexts(destination)).isEmpty();
  }

  @Test
  void attemptsBackOffWhileTheDestinationRefuses() {
    long messageId = sendNoteWithoutSpareTokens("x".repeat(2_000), 3 * Micros.DAY);
    destination.getStore().setMaxFreeBytes(512 << 10);
    List<Frame> frames = recordFramesTo(carrier);

    connectChain(sender, carrier, destination);
    network.runFor(Micros.DAY);

    // The interval reaches one hour after 27 attempts, which take 4.6 hours.
    assertThat(frames.stream().filter(frame -> frame.payloadBytes() > 0).count())
        .isBetween(10L, 47L);
    assertThat(readTexts(destination)).isEmpty();
    destination.getStore().setMaxFreeBytes(Long.MAX_VALUE);
    network.runUntil(() -> getState(sender, messageId) == OutboxState.DELIVERED, 3 * Micros.HOUR);
  }

  /** Leaves a body in the memory of {@code carrier}, whose link to the destination has ended. */
  private void sendBodyToDisconnectedCarrier() {
    sendNoteWithoutSpareTokens("x".repeat(2_000), Micros.DAY);
    network.runSessions(carrier, destination);
    List<Frame> frames = recordFramesTo(carrier);
    connectChain(sender, carrier);
    network.runUntil(
        () -> frames.stream().anyMatch(frame -> frame.payloadBytes() > 0), TIMEOUT_MICROS);
    network.runUntilLinksClose();
    network.getRadio().endContact(sender, carrier);
  }

  private void connectChain(TestDevice... chain) {
    for (int index = 1; index < chain.length; index++) {
      network.getRadio().startContact(chain[index - 1], chain[index]);
    }
  }

  private void waitUntilDelivered(long messageId) {
    network.runUntil(() -> getState(sender, messageId) == OutboxState.DELIVERED, TIMEOUT_MICROS);
  }

  private void restoreSenderWithoutSpareTokens(MemoryStore snapshot) {
    sender.getCounter().writeRecords(new byte[0]);
    restoreAndBoot(sender, snapshot);
  }
}
