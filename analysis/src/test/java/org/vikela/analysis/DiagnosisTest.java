package org.vikela.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.analysis.HistoryBuilder.CARRIER;
import static org.vikela.analysis.HistoryBuilder.DESTINATION;
import static org.vikela.analysis.HistoryBuilder.SECOND_CARRIER;
import static org.vikela.analysis.HistoryBuilder.SENDER;
import static org.vikela.analysis.HistoryBuilder.toMicros;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.history.HistoryRecord.ContactEnded;
import org.vikela.history.HistoryRecord.EnergyPeriod;
import org.vikela.history.HistoryRecord.SessionEnded;
import org.vikela.scenario.Contact;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.oracle.Oracle;
import org.vikela.scenario.oracle.OracleTimes;

/** The oracle's path is sender, carrier, second carrier, destination, at hours 2, 3 and 4. */
class DiagnosisTest {
  private static final List<Contact> PATH =
      List.of(
          createContact(SENDER, CARRIER, 2),
          createContact(CARRIER, SECOND_CARRIER, 3),
          createContact(SECOND_CARRIER, DESTINATION, 4));

  private final HistoryBuilder history = new HistoryBuilder();
  private final Note note = history.submitNote(1, 1);
  @TempDir Path directory;

  @Test
  void reportsAnEmptyBattery() {
    history.records.add(new EnergyPeriod(CARRIER, 0, toMicros(9), 2000, 2000));
    assertCause("out_of_energy");
  }

  @Test
  void reportsAFault() {
    history.addFault(CARRIER, 1, FaultKind.RADIO_OFF, 2);
    assertCause("fault");
  }

  @Test
  void reportsAHeardContactWithoutALink() {
    addHeardContact(PATH.get(0));
    assertCause("no_session");
  }

  @Test
  void reportsSpareTokensThatWereNotGiven() {
    addSession(PATH.get(0));
    assertCause("carrier_declined");
  }

  @Test
  void reportsTheLastCarrierOnThePath() {
    history.giveTokens(1, 2, 1);
    addSession(PATH.get(1));
    assertCause("no_token");
  }

  @Test
  void reportsANoteHeldBackAtTheDestination() {
    history.holdBackNote(1, 4);
    assertCause("blocked_behind_predecessor");
  }

  private static Contact createContact(int deviceA, int deviceB, double hours) {
    return new Contact(toMicros(hours), toMicros(hours + 0.1), deviceA, deviceB);
  }

  private void addHeardContact(Contact contact) {
    history.records.add(
        new ContactEnded(
            contact.deviceA(),
            contact.deviceB(),
            contact.startMicros(),
            contact.endMicros(),
            contact.startMicros()));
  }

  private void addSession(Contact contact) {
    addHeardContact(contact);
    history.records.add(
        new SessionEnded(
            contact.deviceB(),
            contact.deviceA(),
            contact.startMicros(),
            contact.endMicros(),
            0,
            0,
            0,
            0,
            false));
  }

  private void assertCause(String expectedCause) {
    Scenario scenario = history.createScenario(PATH, List.of(), List.of(note), List.of());
    Path output = history.writeOutputs(directory, 1).get(0);
    RunVerdict verdict =
        RunAnalysis.analyzeRun(
            output, scenario, OracleTimes.computeTimes(Oracle.of(scenario), scenario.notes()), 1);
    assertThat(verdict.digest()).contains("Late causes    " + expectedCause + " 1\n");
    assertThat(output.resolve("late_urgent_notes.csv"))
        .content()
        .contains("\n0," + expectedCause + ",");
  }
}
