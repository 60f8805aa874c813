package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getStatistics;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.WaitingNotes;
import org.vikela.core.testing.TestApp;

class RepairRequestTest extends NoteFixture {
  @ParameterizedTest
  @CsvSource({"URGENT, 1", "ROUTINE, 0"})
  void holderOfAMissingNoteLearnsThatAnUrgentOneWaits(Priority priority, int urgentCount) {
    setCopyLimit(2);
    sendNote("first");
    network.runSessions(sender, carrier);
    network.runFor(Micros.HOUR);
    TestApp.sendNote(sender, destination, "second", priority);
    network.runSessions(sender, secondCarrier, destination);
    network.runFor(Micros.HOUR);
    assertThat(listWaitingNotes())
        .containsExactly(new WaitingNotes(sender.getIdentity().getMember(), 1, urgentCount));

    network.runSessions(destination, secondCarrier);
    network.runFor(Micros.HOUR);
    network.runSessions(secondCarrier, carrier);

    assertThat(getStatistics(carrier).urgentCount()).isEqualTo(urgentCount);
    network.runSessions(carrier, destination);
    assertThat(readTexts(destination)).containsExactly("first", "second");
    assertThat(listWaitingNotes()).isEmpty();
  }

  private List<WaitingNotes> listWaitingNotes() {
    return destination.read(services -> services.messages().listWaitingNotes());
  }
}
