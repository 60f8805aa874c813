package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.getTokenCount;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.cursor.CursorReport;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.relay.Reply;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.wire.ByteWriter;

class CursorReportTest extends NoteFixture {

  @Test
  void relayedReportPurgesShownNoteAndSparesItsSuccessor() {
    long shownId = sendNote("shown");
    network.runSessions(thirdCarrier, sender, secondCarrier);
    network.runSessions(sender, destination);
    sendNote("carried");
    network.runSessions(sender, carrier, destination);
    long pendingId = sendNote("pending");
    new ScriptedPeer(network, sender)
        .addTransfer(ScriptedPeer.readSealedNote(sender, pendingId), 4)
        .runSession(secondCarrier);

    network.runSessions(carrier, secondCarrier, thirdCarrier);
    commitDeferredWrites();

    assertThat(countTokens(shownId)).isZero();
    assertThat(TestApp.getStatistics(thirdCarrier).receiptCount()).isZero();
    assertThat(List.of(carrier, secondCarrier, thirdCarrier))
        .extracting(device -> getTokenCount(device, pendingId))
        .containsExactly(2, 1, 1);
  }

  @Test
  void senderKeepsCoveredNoteUntilItHasTheReceipt() {
    long messageId = sendNote("referral");

    new ScriptedPeer(network, carrier)
        .addCursorReport(signReport(destination, sender.getIndex(), IdIndex.getPrefix(messageId)))
        .runSession(sender);
    commitDeferredWrites();

    assertThat(getTokenCount(sender, messageId)).isOne();
    assertThat(getState(sender, messageId)).isEqualTo(OutboxState.SAVED);
  }

  @ParameterizedTest
  @CsvSource({
    "same note, 4, 0, 0, 0",
    "later note, 4, 0, 2, 0",
    "earlier note, 4, 0, -2, 4",
    "other key, 4, 0, 256, 4",
    "other sender, 4, 3, 0, 4",
    "other destination, 2, 0, 0, 4"
  })
  void reportCoversOnlyItsStreamUpToItsCursor(
      String subject, int signerIndex, int senderIndex, int prefixOffset, int expectedTokenCount) {
    long messageId = sendNote("referral");
    network.runSessions(sender, carrier);
    int idPrefix = IdIndex.getPrefix(messageId) + prefixOffset;

    new ScriptedPeer(network, secondCarrier)
        .addCursorReport(signReport(network.getDevice(signerIndex), senderIndex, idPrefix))
        .runSession(carrier);
    commitDeferredWrites();

    assertThat(getTokenCount(carrier, messageId)).as(subject).isEqualTo(expectedTokenCount);
  }

  @Test
  void reportAlteredAtAnyBytePurgesNothing() {
    long messageId = sendNote("referral");
    network.runSessions(sender, carrier);
    byte[] genuine = signReport(destination, sender.getIndex(), IdIndex.getPrefix(messageId));

    for (int index = 0; index < genuine.length; index++) {
      byte[] altered = genuine.clone();
      altered[index] ^= 4;
      new ScriptedPeer(network, secondCarrier).addCursorReport(altered).runSession(carrier);
    }
    commitDeferredWrites();

    assertThat(getTokenCount(carrier, messageId)).isEqualTo(COPY_LIMIT / 2);
  }

  @Test
  void noteIsSentIfTheReportInTheAnswerDoesNotCoverIt() {
    long messageId = sendNote("referral");

    new ScriptedPeer(network, carrier).answerOffer(Reply.COVERED).runSession(sender);
    commitDeferredWrites();

    assertThat(getTokenCount(sender, messageId)).isEqualTo(COPY_LIMIT / 2);
  }

  private static byte[] signReport(TestDevice signer, int senderIndex, int idPrefix) {
    CursorReport report =
        signer.read(
            services ->
                CursorReport.sign(services.membership(), 0, 1, Map.of(senderIndex, idPrefix)));
    return report.write(new ByteWriter()).toByteArray();
  }
}
