package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getStatistics;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

class PriorityInheritanceTest extends NoteFixture {
  @Test
  void promotionOfABacklogWritesFewRowsAndSurvivesARestart() {
    int backlogCount = 1_000;
    for (int index = 0; index < backlogCount; index++) {
      sendNote("routine");
    }
    List<Integer> writeCounts = new ArrayList<>();
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onCommit(TestDevice device, WriteBatch batch) {
            writeCounts.add(batch.writes().size());
          }
        });

    TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    sender.boot();

    assertThat(writeCounts).isNotEmpty().allMatch(count -> count < 20);
    assertThat(TestApp.getStatistics(sender).urgentCount()).isEqualTo(backlogCount + 1);
  }

  @Test
  void senderPromotesOnlyPredecessorsInTheSameStream() {
    sendNote("predecessor");
    TestApp.sendNote(sender, carrier, "other stream");
    TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    sendNote("successor");
    sender.boot();
    assertThat(getStatistics(sender).urgentCount()).isEqualTo(2);
  }

  @Test
  void baselineRouterPromotesPredecessorsToo() {
    sendNote("predecessor");
    TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    assertThat(getStatistics(sender).urgentCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void carrierPromotesPredecessorInEitherArrivalOrder(boolean urgentFirst) {
    byte[] routine = ScriptedPeer.readSealedNote(sender, sendNote("predecessor"));
    byte[] urgent =
        ScriptedPeer.readSealedNote(
            sender, TestApp.sendNote(sender, destination, "urgent", Priority.URGENT));
    new ScriptedPeer(network, secondCarrier)
        .addTransfer(urgentFirst ? urgent : routine, 1)
        .addTransfer(urgentFirst ? routine : urgent, 1)
        .runSession(carrier);
    assertThat(getStatistics(carrier).urgentCount()).isEqualTo(2);
  }
}
