package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getStatistics;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Policies;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestSettings;

/** Only the project's own router enables inheritance. */
class PriorityInheritanceTest extends NoteFixture {
  @Test
  void senderPromotesOnlyPredecessorsInTheSameStream() {
    enableInheritance(sender);
    sendNote("predecessor");
    TestApp.sendNote(sender, carrier, "other stream");
    TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    sendNote("successor");
    sender.boot();
    assertThat(getStatistics(sender).urgentCount()).isEqualTo(2);
  }

  @Test
  void baselineRouterPromotesNothing() {
    sendNote("predecessor");
    TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    assertThat(getStatistics(sender).urgentCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void carrierPromotesPredecessorInEitherArrivalOrder(boolean urgentFirst) {
    byte[] routine = ScriptedPeer.readSealedNote(sender, sendNote("predecessor"));
    byte[] urgent =
        ScriptedPeer.readSealedNote(
            sender, TestApp.sendNote(sender, destination, "urgent", Priority.URGENT));
    enableInheritance(carrier);
    enableInheritance(secondCarrier);
    new ScriptedPeer(network, secondCarrier)
        .addTransfer(urgentFirst ? urgent : routine, 1)
        .addTransfer(urgentFirst ? routine : urgent, 1)
        .runSession(carrier);
    assertThat(getStatistics(carrier).urgentCount()).isEqualTo(2);
  }

  private static void enableInheritance(TestDevice device) {
    device.setSettings(TestSettings.create(Policies.OWN, COPY_LIMIT));
    device.boot();
  }
}
