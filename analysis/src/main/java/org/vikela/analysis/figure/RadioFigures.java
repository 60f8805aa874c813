package org.vikela.analysis.figure;

import static org.vikela.history.HistoryRecord.NEVER;

import java.util.ArrayList;
import java.util.List;
import org.vikela.analysis.load.RunHistory;
import org.vikela.history.HistoryRecord.ContactEnded;
import org.vikela.history.HistoryRecord.SessionEnded;
import org.vikela.history.RunManifest.RunInfo;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Micros;

/** Contact capture and session costs after the warm-up. */
public final class RadioFigures {
  public static final String SHORT_CONTACTS = "short_";
  public static final String NIGHT_CONTACTS = "night_";

  private static final long SHORT_CONTACT_MICROS = 30 * Micros.PER_SECOND;
  private static final long NIGHT_START_MICROS = 21 * Micros.PER_HOUR;
  private static final long NIGHT_END_MICROS = 11 * Micros.PER_HOUR / 2;

  /** A session with this much payload is taken to have had data waiting until its last payload. */
  private static final long BULK_PAYLOAD_BYTES = 4_000_000;

  private RadioFigures() {}

  /** Returns whether a side heard the other with link set-up plus one second left. */
  static boolean isCaptured(ContactEnded contact, RunInfo run) {
    return contact.heardMicros()
        <= contact.endMicros() - Micros.fromSeconds(run.getNumber("radio.link_setup_s") + 1);
  }

  /** In a whole run, a contact of the trace that has no record counts as missed. */
  static void addContacts(RunHistory history, List<Contact> trace, Tally tally) {
    tally.addInParallel(
        history.getContacts().stream(),
        (part, contact) -> addContact(contact, history.getRun(), part));
    for (Contact contact : trace) {
      if (history.isWholeRun()
          && history.findContact(contact.deviceA(), contact.deviceB(), contact.startMicros())
              == null) {
        addContact(
            new ContactEnded(
                contact.deviceA(),
                contact.deviceB(),
                contact.startMicros(),
                contact.endMicros(),
                NEVER),
            history.getRun(),
            tally);
      }
    }
  }

  static void addSessions(RunHistory history, Tally tally) {
    for (SessionEnded session : history.getSessions()) {
      if (session.openMicros() < history.getRun().warmupMicros()) {
        continue;
      }
      tally.recordValue(Metric.SESSION_CONTROL_BYTES, Tally.ALL, session.controlBytes());
      if (!session.inGathering() && session.payloadBytes() >= BULK_PAYLOAD_BYTES) {
        tally.addCount(
            Metric.BULK_LINK_MICROS, Tally.ALL, session.lastPayloadMicros() - session.openMicros());
        tally.addCount(Metric.BULK_PAYLOAD_MICROS, Tally.ALL, session.payloadAirMicros());
      }
    }
  }

  private static void addContact(ContactEnded contact, RunInfo run, Tally tally) {
    if (contact.startMicros() < run.warmupMicros()
        || contact.startMicros() >= run.durationMicros()) {
      return;
    }
    List<String> groups = new ArrayList<>(List.of(Tally.ALL));
    if (contact.endMicros() - contact.startMicros() < SHORT_CONTACT_MICROS) {
      groups.add(SHORT_CONTACTS);
    }
    long timeOfDayMicros = contact.startMicros() % Micros.PER_DAY;
    if (timeOfDayMicros >= NIGHT_START_MICROS || timeOfDayMicros < NIGHT_END_MICROS) {
      groups.add(NIGHT_CONTACTS);
    }
    boolean captured = isCaptured(contact, run);
    for (String group : groups) {
      tally.addCount(Metric.CONTACTS, group, 1);
      tally.countIf(Metric.CAPTURED_CONTACTS, group, captured);
    }
  }
}
