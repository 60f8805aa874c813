package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getTokenCount;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteEvent.CopyHeld;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;

class DestinationTokenTest extends NoteFixture {
  @Test
  void limitOfTwoAllowsOneCarrierAndDeliveryInOrderTakesNoToken() {
    setCopyLimit(2);
    long messageId = sendNote("referral");
    network.runSessions(sender, carrier, secondCarrier);
    assertThat(getTokenCount(carrier, messageId)).isOne();
    assertThat(countTokens(messageId)).isEqualTo(2);

    List<CopyHeld> changes = recordEvents(CopyHeld.class);
    network.runSessions(carrier, destination);

    assertThat(readTexts(destination)).containsExactly("referral");
    assertThat(changes).extracting(CopyHeld::cause).isSubsetOf(CopyHeld.Cause.DROPPED);
  }

  @Test
  void blockedNoteTakesTheLastTokenOfItsCarrier() {
    setCopyLimit(2);
    sendNoteWithoutSpareTokens("lost", Micros.HOUR);
    long secondId = sendNote("second");

    network.runSessions(sender, carrier, destination);

    assertThat(List.of(sender, carrier, destination))
        .extracting(device -> getTokenCount(device, secondId))
        .containsExactly(1, 0, 1);
    network.runFor(2 * Micros.HOUR);
    assertThat(readTexts(destination)).containsExactly(TestApp.GAP, "second");
  }

  @Test
  void senderWithOneTokenDeliversUrgentNoteAfterItsRoutinePredecessor() {
    setCopyLimit(2);
    sendNote("routine");
    long urgentId = TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    network.runSessions(sender, carrier);
    assertThat(getTokenCount(sender, urgentId)).isOne();

    network.runSessions(sender, destination);

    assertThat(readTexts(destination)).containsExactly("routine", "urgent");
  }

  @Test
  void carrierDropsItsCopyWhenTheDestinationHoldsTheNoteBack() {
    sendNoteWithoutSpareTokens("first", Micros.DAY);
    sendNote("second");
    network.runSessions(secondCarrier, sender, carrier, destination, secondCarrier);

    assertThat(TestApp.getStatistics(destination).heldBackCount()).isOne();
    assertThat(List.of(carrier, secondCarrier))
        .allMatch(device -> TestApp.getStatistics(device).relayedCount() == 0);
  }
}
