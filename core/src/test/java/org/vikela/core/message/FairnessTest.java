package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getStatistics;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

class FairnessTest extends NoteFixture {
  private static final String LARGEST_TEXT = "x".repeat(NoteRequest.MAX_BODY_BYTES);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void floodDelaysAnotherStreamByAtMostOneBatch(boolean sameSender) {
    TestDevice neighbor = sameSender ? sender : secondCarrier;
    for (int index = 0; index < 100; index++) {
      TestApp.sendNote(sender, thirdCarrier, LARGEST_TEXT, Priority.URGENT);
    }
    for (int index = 0; index < 10; index++) {
      TestApp.sendNote(neighbor, destination, "r".repeat(2_000), Priority.URGENT);
    }
    network.runSessions(sender, carrier, neighbor);

    network.getRadio().setBaseBytesPerSecond(50_000);
    network.getRadio().openLink(carrier, thirdCarrier);
    network.runUntil(() -> getStatistics(thirdCarrier).relayedCount() == 10, Micros.MINUTE);

    assertThat(getStatistics(thirdCarrier).inboxCount()).isLessThanOrEqualTo(2);
  }

  @Test
  void urgentBacklogYieldsToAnotherSendersRoutineNote() {
    for (int index = 0; index < 100; index++) {
      TestApp.sendNote(sender, destination, LARGEST_TEXT, Priority.URGENT);
    }
    TestApp.sendNote(carrier, destination, "routine");

    network.runSessions(sender, carrier, destination);

    assertThat(readTexts(destination)).hasSize(101);
    assertThat(readTexts(destination).indexOf("routine")).isBetween(1, 17);
  }

  @Test
  void streamOverItsQuotaKeepsItsTokensAndLeavesSpaceForOthers() {
    carrier.getStore().setMaxFreeBytes((4 << 20) + 100_000);
    List<Long> floodIds =
        IntStream.range(0, 30)
            .mapToObj(index -> TestApp.sendNote(sender, thirdCarrier, LARGEST_TEXT))
            .toList();
    network.runSessions(sender, carrier);
    assertThat(getStatistics(carrier).relayedCount()).isBetween(1, 5);
    assertThat(floodIds).allMatch(id -> countTokens(id) == COPY_LIMIT);

    sendNote("same sender");
    TestApp.sendNote(secondCarrier, destination, "neighbor");
    network.runSessions(sender, carrier, secondCarrier);
    network.runSessions(carrier, destination);

    assertThat(readTexts(destination)).containsExactlyInAnyOrder("same sender", "neighbor");
  }
}
