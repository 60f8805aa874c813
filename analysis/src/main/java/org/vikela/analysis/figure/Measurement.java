package org.vikela.analysis.figure;

import static org.vikela.history.HistoryRecord.NEVER;

import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.vikela.analysis.check.CheckedHistory;
import org.vikela.analysis.load.RunHistory;
import org.vikela.analysis.scan.OutboxNote;
import org.vikela.history.HistoryRecord;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.oracle.Oracle;
import org.vikela.scenario.oracle.OracleTimes;

/** Joins a checked history with its scenario, or slice, and the oracle. */
public final class Measurement {
  private final CheckedHistory checked;
  private final Scenario scenario;
  private final List<NoteResult> notes;
  private final SortedMap<Integer, RequestResult> requests;
  private final long[] oracleArrivals;
  private final long[] oracleReceipts;
  private final List<LateNote> lateNotes;
  private final GatheringFigures gatherings;
  private final List<ForkJoinTask<Tally>> partialTallies;

  /** Starts the figures that need no note result on the common fork-join pool. */
  public Measurement(CheckedHistory checked, Scenario scenario, OracleTimes times) {
    this.checked = checked;
    this.scenario = scenario;
    oracleArrivals = times.arrivalMicros();
    oracleReceipts = times.receiptMicros();
    gatherings = new GatheringFigures(checked, scenario.gatherings());
    RunHistory history = checked.getHistory();
    partialTallies =
        List.of(
            forkTally(this::addWaits),
            forkTally(this::addSavedNotes),
            forkTally(
                tally ->
                    AssignmentFigures.addAssignments(checked, scenario, times.oracle(), tally)),
            forkTally(tally -> RadioFigures.addContacts(history, scenario.contacts(), tally)),
            forkTally(tally -> RadioFigures.addSessions(history, tally)));
    ForkJoinTask<Diagnosis> diagnosis = ForkJoinTask.adapt(() -> new Diagnosis(checked)).fork();
    notes = NoteResult.collectResults(checked, scenario.notes());
    requests = RequestResult.collectResults(checked, scenario.requests());
    lateNotes =
        history.isWholeRun() ? diagnoseLateNotes(diagnosis.join(), times.oracle()) : List.of();
  }

  public Collection<NoteResult> getNotes() {
    return notes;
  }

  public Collection<RequestResult> getRequests() {
    return requests.values();
  }

  /** Returns an empty list unless the history is that of the whole run. */
  public List<LateNote> getLateNotes() {
    return lateNotes;
  }

  /** Returns the phases of each scored urgent note. Requires the history of the whole run. */
  public List<NotePhases> computeUrgentPhases() {
    return IntStream.range(0, oracleArrivals.length)
        .parallel()
        .filter(index -> isScoredAndUrgent(scenario.notes().get(index)))
        .mapToObj(
            index -> {
              Note note = scenario.notes().get(index);
              return NotePhases.measurePhases(
                  checked, note, getResult(note), oracleArrivals[index]);
            })
        .toList();
  }

  public List<PeriodResult> computePeriods() {
    return PeriodResult.collectResults(checked.getHistory(), scenario, notes, oracleArrivals);
  }

  public HostFigures computeFigures(double wallSeconds) {
    Tally tally = new Tally();
    RunHistory history = checked.getHistory();
    partialTallies.forEach(part -> tally.addTally(part.join()));
    tally.addCount(Metric.COPIES_MADE, Tally.ALL, checked.countCopiesMade());
    tally.countIf(Metric.MACHINES_WITH_SKIPPED_STAYS, Tally.ALL, history.hasSkippedStays());
    tally.addCount(
        Metric.REFUSED_NOTES,
        Tally.ALL,
        getNotes().stream().filter(note -> note.savedMicros() == NEVER).count());
    tally.addCount(Metric.REFUSED_PUBLICATIONS, Tally.ALL, RefusedRow.countPublications(history));
    tally.addCount(
        Metric.FAULTS,
        Tally.ALL,
        history.streamDeviceRecords(HistoryRecord.FaultInjected.class).count());
    for (LateNote late : lateNotes) {
      tally.addCount(Metric.LATE_NOTES, late.cause().getKey(), 1);
      tally.addCount(
          Metric.LATE_NOTES, late.cause().toVillageGroup(getVillage(late.note().sender())), 1);
    }

    gatherings.addRequests(scenario.requests(), requests, tally);
    if (history.isWholeRun()) {
      addUrgentNotes(tally);
      gatherings.addAttendeeNotes(scenario.notes(), notes, tally);
    }
    return new HostFigures(
        tally.toSnapshot(),
        TitleDemand.collectDemand(history, scenario, requests),
        gatherings.collectResults(scenario, requests),
        wallSeconds);
  }

  private static ForkJoinTask<Tally> forkTally(Consumer<Tally> adder) {
    Tally tally = new Tally();
    return ForkJoinTask.adapt(() -> adder.accept(tally), tally).fork();
  }

  /** The waits of streams that cross machines are added when the machines are merged. */
  private void addWaits(Tally tally) {
    tally.addInParallel(
        IntStream.range(0, oracleArrivals.length).boxed(),
        (part, index) -> {
          Note note = scenario.notes().get(index);
          new NoteFigures(checked.getRun(), part)
              .addRow(
                  note, getVillage(note.sender()), oracleArrivals[index], oracleReceipts[index]);
        });
    tally.addInParallel(
        checked.getStreams().stream().filter(checked::hasBothEnds),
        (part, stream) -> {
          new NoteFigures(checked.getRun(), part)
              .addStream(stream, getVillage(stream.key().sender()));
          if (checked.getHistory().findFacility(stream.key().destination()) != null) {
            FacilityFigures.addStream(
                stream, checked.getRun(), device -> checked.getDevice(device).result(), part);
          }
        });
  }

  private void addUrgentNotes(Tally tally) {
    for (int index = 0; index < oracleArrivals.length; index++) {
      Note note = scenario.notes().get(index);
      if (isScoredAndUrgent(note)) {
        long deadlineMicros = NoteFigures.computeUrgentDeadline(note);
        boolean shownInTime = getResult(note).deliveredMicros() <= deadlineMicros;
        UrgentFigures.addDestination(
            tally,
            scenario.devices().get(note.sender()),
            scenario.devices().get(checked.getHistory().listRecipients(note.destination()).get(0)),
            shownInTime,
            oracleArrivals[index] <= deadlineMicros);
      }
    }
  }

  private void addSavedNotes(Tally tally) {
    tally.addInParallel(
        checked.getDevices().stream(),
        (part, device) -> device.outbox().forEach(note -> addSavedNote(note, part)));
  }

  private void addSavedNote(OutboxNote note, Tally tally) {
    tally.addCount(Metric.SAVED_NOTES, Tally.ALL, 1);
    tally.countIf(Metric.OUTSIDE_NOTES, Tally.ALL, note.getSubmittedMicros() == NEVER);
    tally.countIf(Metric.ERASED_NOTES, Tally.ALL, note.getErasedMicros() != NEVER);
    if (!checked.getHistory().isWholeRun()) {
      return;
    }
    if (scenario.header().isScored(note.getSavedMicros(), note.getExpiryMicros())) {
      tally.recordValue(
          Metric.PEAK_COPIES,
          Tally.ALL,
          checked.getCopyCounts(note.getSaved().messageId()).peakCount());
    }
    if (note.getSaved().urgent()) {
      gatherings.addHandovers(note, tally);
    }
  }

  private List<LateNote> diagnoseLateNotes(Diagnosis diagnosis, Oracle oracle) {
    return IntStream.range(0, oracleArrivals.length)
        .parallel()
        .filter(this::isLate)
        .boxed()
        .toList()
        .parallelStream()
        .map(
            index -> {
              Note note = scenario.notes().get(index);
              if (oracleArrivals[index] > NoteFigures.computeUrgentDeadline(note)) {
                return new LateNote(
                    note,
                    oracleArrivals[index],
                    getResult(note).deliveredMicros(),
                    LateCause.NO_ROUTE,
                    null);
              }
              return diagnosis.diagnoseNote(
                  note,
                  getResult(note),
                  oracleArrivals[index],
                  oracle.findPath(note, oracleArrivals[index]));
            })
        .toList();
  }

  private boolean isLate(int index) {
    Note note = scenario.notes().get(index);
    long deadlineMicros = NoteFigures.computeUrgentDeadline(note);
    return isScoredAndUrgent(note) && getResult(note).deliveredMicros() > deadlineMicros;
  }

  private boolean isScoredAndUrgent(Note note) {
    return note.urgent() && scenario.header().isScored(note.timeMicros(), note.expiryMicros());
  }

  private NoteResult getResult(Note note) {
    return NoteResult.findResult(notes, note);
  }

  private String getVillage(int device) {
    return checked.getHistory().getDeviceInfo(device).village();
  }
}
