package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.getStatistics;
import static org.vikela.core.testing.TestApp.getTokenCount;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.NoteEvent.CopyHeld;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.testing.TestDevice;

/** Faults that users of other store-and-forward systems have reported. */
class ReportedFaultsTest extends NoteFixture {
  @Test
  void overlappingHandoversConserveTokens() {
    long messageId = sendNote("referral");
    List<TestDevice> carriers = List.of(carrier, secondCarrier, thirdCarrier);
    carriers.forEach(peer -> network.getRadio().openLink(sender, peer));
    network.runUntilLinksClose();
    assertThat(carriers).allMatch(peer -> getTokenCount(peer, messageId) > 0);
    assertThat(countTokens(messageId)).isEqualTo(COPY_LIMIT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusedHandoverIsRefundedOnce(int refusalCount) {
    long messageId = sendNote("referral");
    List<CopyHeld> changes = recordEvents(CopyHeld.class);
    new ScriptedPeer(network, carrier).refuseTransfer(refusalCount).runSession(sender);
    assertThat(changes)
        .extracting(CopyHeld::cause)
        .containsExactly(CopyHeld.Cause.GIVEN, CopyHeld.Cause.REFUNDED);
    assertThat(getTokenCount(sender, messageId)).isEqualTo(COPY_LIMIT);
  }

  @Test
  void handoverWithUnknownOutcomeIsNotRefunded() {
    long messageId = sendNote("referral");
    network.getRadio().openLink(sender, carrier);
    network.runUntil(() -> getTokenCount(sender, messageId) < COPY_LIMIT, Micros.MINUTE);
    network.getRadio().endContact(sender, carrier);
    network.runFor(Micros.HOUR);
    assertThat(countTokens(messageId)).isEqualTo(COPY_LIMIT / 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 4_000_000_000_000L})
  void dateResetByBatteryPullNeitherExpiresNorPreservesNote(long wallMillis) {
    long messageId = sendNote("referral", Micros.DAY);
    sender.setWallMillis(wallMillis);
    sender.boot();
    network.runFor(Micros.DAY);
    assertThat(getState(sender, messageId)).isEqualTo(OutboxState.SAVED);
    network.runFor(5 * Micros.MINUTE);
    assertThat(getState(sender, messageId)).isEqualTo(OutboxState.EXPIRED_UNCONFIRMED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fullDiskDelaysSyncAndLosesNothing(boolean reported) {
    sendNote("first");
    sender.getStore().setFull(true, reported);
    destination.getStore().setFull(true, reported);
    assertThatThrownBy(() -> sendNote("refused")).isInstanceOf(StoreFullException.class);
    network.runSessions(carrier, sender, destination);
    assertThat(readTexts(destination)).isEmpty();
    network.getDevices().forEach(device -> device.getStore().setFull(false, false));
    sendNote("second");
    network.runSessions(sender, carrier, destination);
    assertThat(readTexts(destination)).containsExactly("first", "second");
  }

  @Test
  void messageDoesNotAppearAgainAfterRestart() {
    sendNote("referral");
    network.runSessions(carrier, sender, secondCarrier);
    for (TestDevice holder : List.of(carrier, secondCarrier, sender)) {
      network.runSessions(holder, destination);
      destination.boot();
    }
    assertThat(readTexts(destination)).containsExactly("referral");
  }

  @Test
  void ferryReceivesAllOfTwoThousandQueuedNotes() {
    List<String> texts =
        IntStream.range(0, 2_000).mapToObj(index -> index + " ".repeat(1_000)).toList();
    texts.forEach(this::sendNote);
    network.runSessions(sender, carrier);
    assertThat(getStatistics(carrier).relayedCount()).isEqualTo(texts.size());
    network.runSessions(destination, carrier, sender);
    assertThat(readTexts(destination)).isEqualTo(texts);
    assertThat(getStatistics(sender).pendingCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1})
  void oneExpiryProducesOneReport(int crashBoundary) {
    List<NoteEvent.OutboxStateChanged> reports = recordEvents(NoteEvent.OutboxStateChanged.class);
    long messageId = sendNote("referral", Micros.MINUTE);
    network.runSessions(sender, carrier);
    sender.getStore().scheduleCrash(crashBoundary);
    for (int bootCount = 0; bootCount < 3; bootCount++) {
      network.runFor(Micros.HOUR);
      sender.boot();
      network.runSessions(sender, carrier);
    }
    assertThat(reports)
        .containsExactly(
            new NoteEvent.OutboxStateChanged(messageId, OutboxState.EXPIRED_UNCONFIRMED, null));
  }
}
