package org.vikela.analysis.check;

import static org.vikela.history.HistoryRecord.NEVER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.load.RunHistory;
import org.vikela.analysis.scan.Downtime;
import org.vikela.analysis.scan.Labels;
import org.vikela.analysis.scan.NoteTrace;
import org.vikela.analysis.scan.OutboxNote;
import org.vikela.history.CommitEvent;
import org.vikela.history.HistoryRecord;
import org.vikela.history.HistoryRecord.ContactEnded;
import org.vikela.history.HistoryRecord.SessionEnded;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.Micros;

/** Checks that notes age: their expiry is reported on time, and their stated age is true. */
final class AgeCheck {
  /** Covers the time between a device's clock reading and its commit. */
  private static final long MINIMUM_TOLERANCE_MICROS = Micros.PER_SECOND;

  /** A session that closes this long before its contact ends was not cut. */
  private static final long UNCUT_MARGIN_MICROS = 5 * Micros.PER_SECOND;

  private final CheckedHistory checked;
  private final Set<Integer> steppedDevices;

  /** The uncut sessions of each crashing device with each peer that has no fault, in time order. */
  private final Map<Integer, Map<Integer, List<SessionEnded>>> meetings = new HashMap<>();

  AgeCheck(CheckedHistory checked) {
    this.checked = checked;
    RunHistory history = checked.getHistory();
    steppedDevices =
        history
            .streamDeviceRecords(HistoryRecord.FaultInjected.class)
            .filter(fault -> Downtime.hasKind(fault, FaultKind.CLOCK_STEP))
            .map(HistoryRecord.FaultInjected::device)
            .collect(Collectors.toSet());
    indexMeetings(history);
  }

  void checkOutbox(List<OutboxNote> outbox) {
    for (OutboxNote note : outbox) {
      checkReportTime(note);
      NoteTrace trace = checked.getTrace(note.getSaved().messageId());
      if (trace.getShownMicros() != NEVER) {
        checkStatedAge(note, trace);
      }
    }
  }

  private void checkReportTime(OutboxNote note) {
    long endMicros = Math.min(checked.getRun().durationMicros(), note.getFirstEndMicros());
    if (endMicros <= note.getExpiryMicros()) {
      return;
    }
    Downtime downtime = checked.getDevice(note.getSender()).downtime();
    long faultFreeMicros =
        downtime.computeOwnDeadline(note.getSavedMicros(), note.getSaved().ttlMicros());
    long deadlineMicros =
        downtime.extendNoteDeadline(note.getSavedMicros(), faultFreeMicros, NEVER, NEVER);
    for (List<SessionEnded> sessions : meetings.getOrDefault(note.getSender(), Map.of()).values()) {
      long anchorMicros = NEVER;
      for (SessionEnded session : sessions) {
        if (session.closeMicros() >= deadlineMicros) {
          break;
        } else if (anchorMicros != NEVER) {
          long provenMicros =
              downtime.extendNoteDeadline(
                  note.getSavedMicros(), faultFreeMicros, anchorMicros, session.openMicros());
          deadlineMicros = Math.min(deadlineMicros, Math.max(provenMicros, session.closeMicros()));
        } else if (session.openMicros() > note.getSavedMicros()) {
          anchorMicros = session.closeMicros();
        }
      }
    }
    if (endMicros > deadlineMicros) {
      report(
          note.getSender(),
          deadlineMicros,
          note,
          "had no outcome yet, although its sender could prove its expiry at "
              + Labels.formatTime(note.getExpiryMicros()));
    }
  }

  private void checkStatedAge(OutboxNote note, NoteTrace trace) {
    CommitEvent.StatedAge age = trace.getStatedAge();
    long shownMicros = trace.getShownMicros();
    long trueMicros = shownMicros - note.getSavedMicros();
    boolean exact = age.estimateSeconds() == age.minimumSeconds();
    String problem = "was " + trueMicros / Micros.PER_SECOND + " s old, but was shown as ";
    if (age.minimumSeconds() * Micros.PER_SECOND
        > Math.max(0, trueMicros) + MINIMUM_TOLERANCE_MICROS) {
      report(
          trace.getShownDevice(),
          shownMicros,
          note,
          problem + "at least " + age.minimumSeconds() + " s old");
    } else if (!age.unmeasured()
        && trueMicros
            > Downtime.computeFaultFreeDeadline(0, age.estimateSeconds() * Micros.PER_SECOND)
        && (exact || hasSteadyClocks(note))) {
      report(trace.getShownDevice(), shownMicros, note, problem + age.estimateSeconds() + " s old");
    }
  }

  /** Returns whether each holder's wall clock is known to have measured its outages. */
  private boolean hasSteadyClocks(OutboxNote note) {
    return checked.getHistory().isWholeRun()
        && checked.listHoldings(note).stream()
            .noneMatch(holding -> steppedDevices.contains(holding.device()));
  }

  private void indexMeetings(RunHistory history) {
    Map<Set<Integer>, List<ContactEnded>> contacts =
        history.getContacts().stream()
            .filter(
                contact ->
                    canWitness(contact.deviceA(), contact.deviceB())
                        || canWitness(contact.deviceB(), contact.deviceA()))
            .collect(
                Collectors.groupingBy(contact -> Set.of(contact.deviceA(), contact.deviceB())));
    if (contacts.isEmpty()) {
      return;
    }
    history.getSessions().stream()
        .filter(
            session ->
                contacts
                    .getOrDefault(Set.of(session.deviceA(), session.deviceB()), List.of())
                    .stream()
                    .anyMatch(contact -> isUncut(session, contact)))
        .sorted(Comparator.comparingLong(SessionEnded::openMicros))
        .forEach(this::addMeeting);
  }

  private void addMeeting(SessionEnded session) {
    int peer =
        canWitness(session.deviceA(), session.deviceB()) ? session.deviceA() : session.deviceB();
    int device = session.deviceA() + session.deviceB() - peer;
    if (!checked
        .getDevice(device)
        .downtime()
        .hasFaultBetween(session.openMicros(), session.closeMicros() + UNCUT_MARGIN_MICROS)) {
      meetings
          .computeIfAbsent(device, key -> new HashMap<>())
          .computeIfAbsent(peer, key -> new ArrayList<>())
          .add(session);
    }
  }

  private boolean canWitness(int peer, int device) {
    return checked.getHistory().isLocal(peer)
        && checked.getHistory().isLocal(device)
        && !checked.getDevice(peer).downtime().hasFaultBetween(0, NEVER)
        && checked.getDevice(device).downtime().hasOnlyCrashes();
  }

  private static boolean isUncut(SessionEnded session, ContactEnded contact) {
    return !session.inGathering()
        && contact.startMicros() <= session.openMicros()
        && session.closeMicros() + UNCUT_MARGIN_MICROS <= contact.endMicros();
  }

  private void report(int device, long timeMicros, OutboxNote note, String problem) {
    checked.reportInferredViolation(
        Rule.REPORTING,
        device,
        timeMicros,
        Labels.formatNote(note.getSaved().messageId()) + " " + problem);
  }
}
