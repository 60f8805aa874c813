package org.vikela.analysis.check;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;
import org.vikela.analysis.check.CopyCheck.CopyCounts;
import org.vikela.analysis.finding.Findings;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.finding.Violation;
import org.vikela.analysis.load.DeviceRecords;
import org.vikela.analysis.load.RunHistory;
import org.vikela.analysis.scan.DeviceScanner;
import org.vikela.analysis.scan.NoteTrace;
import org.vikela.analysis.scan.NoteTraces;
import org.vikela.analysis.scan.OutboxNote;
import org.vikela.analysis.scan.ScannedDevice;
import org.vikela.analysis.scan.StreamKey;
import org.vikela.history.CommitEvent.NoteSaved;
import org.vikela.history.RunManifest.RunInfo;

/** A history after every check that needs no other machine. */
public final class CheckedHistory {
  private final RunHistory history;
  private final Findings findings = new Findings();
  private final NoteTraces traces = new NoteTraces();
  private final Map<Integer, ScannedDevice> devices = new LinkedHashMap<>();
  private final Map<StreamKey, NoteStream> streams = new ConcurrentHashMap<>();
  private final Map<Long, CopyCounts> copyCounts = new ConcurrentHashMap<>();

  private CheckedHistory(RunHistory history) {
    this.history = history;
  }

  /** Loads and checks {@code historyDirectories}, of one run, on the common fork-join pool. */
  public static CheckedHistory load(List<Path> historyDirectories) {
    CheckedHistory checked = new CheckedHistory(new RunHistory(historyDirectories));
    checked.scanDevices();
    checked.checkCopies();
    checked.checkStreams();
    checked.getDevices().parallelStream()
        .map(ScannedDevice::outbox)
        .forEach(new AgeCheck(checked)::checkOutbox);
    return checked;
  }

  public RunHistory getHistory() {
    return history;
  }

  public RunInfo getRun() {
    return history.getRun();
  }

  public Findings getFindings() {
    return findings;
  }

  /** Returns the local devices in index order. */
  public List<ScannedDevice> getDevices() {
    return List.copyOf(devices.values());
  }

  public ScannedDevice getDevice(int device) {
    return Objects.requireNonNull(devices.get(device));
  }

  /** Reports a violation that a missing commit of {@code device} could explain. */
  void reportInferredViolation(Rule rule, int device, long timeMicros, String message) {
    findings.addInferredViolation(
        getDevice(device).result().complete(), new Violation(rule, device, timeMicros, message));
  }

  public NoteTrace getTrace(long messageId) {
    return traces.getTrace(messageId);
  }

  Set<Long> getMessageIds() {
    return traces.getMessageIds();
  }

  List<NoteTrace.Holding> listHoldings(OutboxNote note) {
    return note.getSealedIds().stream()
        .flatMap(sealedId -> getTrace(sealedId).listHoldings().stream())
        .toList();
  }

  /** Returns every stream with a local end. One with a remote end has only its local half. */
  public Collection<NoteStream> getStreams() {
    return streams.values();
  }

  public boolean hasBothEnds(NoteStream stream) {
    return history.isLocal(stream.key().sender())
        && history.listRecipients(stream.key().destination()).stream().allMatch(history::isLocal);
  }

  public CopyCounts getCopyCounts(long messageId) {
    return copyCounts.getOrDefault(messageId, new CopyCounts(0, 0, 0));
  }

  /** Returns how often a device began to hold a note. */
  public long countCopiesMade() {
    long copyCount = 0;
    for (Map.Entry<Long, CopyCounts> entry : copyCounts.entrySet()) {
      OutboxNote note = getTrace(entry.getKey()).getNote();
      // Each sealed form of a local sender's note has the counts of all its forms.
      if (note == null || note.getSaved().messageId() == entry.getKey()) {
        copyCount += entry.getValue().totalCount();
      }
    }
    return copyCount;
  }

  private void scanDevices() {
    findings.addUnchecked("part files with a corrupt block", history.getCorruptPartCount());
    List<DeviceRecords> largestFirst =
        history.getDevices().stream()
            .sorted(Comparator.comparingLong(DeviceRecords::getCommitBytes).reversed())
            .toList();
    // A hub's scan takes as long as all others in parallel, so it must not start last.
    Map<Integer, ForkJoinTask<ScannedDevice>> scans = new TreeMap<>();
    for (DeviceRecords records : largestFirst) {
      scans.put(
          records.getDevice(),
          ForkJoinTask.adapt(
                  () -> new DeviceScanner(history, records, traces, findings).scanDevice())
              .fork());
    }
    scans.forEach((device, scan) -> devices.put(device, scan.join()));
  }

  private void checkCopies() {
    CopyCheck check =
        new CopyCheck(
            getHistory(),
            devices.values().stream().allMatch(device -> device.result().complete()),
            findings);
    traces.distributeChanges();
    traces.getMessageIds().parallelStream()
        .forEach(
            messageId -> {
              NoteTrace trace = getTrace(messageId);
              copyCounts.put(
                  messageId,
                  check.checkCopies(messageId, trace.getNote(), listChangesOfAllForms(trace)));
            });
    if (history.isWholeRun()) {
      getDevices().parallelStream()
          .map(ScannedDevice::outbox)
          .forEach(new StuckCopyCheck(this)::checkOutbox);
    }
  }

  /** The sealed forms of a note share its copy limit. */
  private List<NoteTrace.Change> listChangesOfAllForms(NoteTrace trace) {
    OutboxNote note = trace.getNote();
    return note == null || note.getSealedIds().size() == 1
        ? trace.listChanges()
        : note.getSealedIds().stream()
            .flatMap(sealedId -> getTrace(sealedId).listChanges().stream())
            .sorted(Comparator.comparingLong(NoteTrace.Change::timeMicros))
            .toList();
  }

  private void checkStreams() {
    getDevices().parallelStream().forEach(this::addStreamHalves);
    streams.values().parallelStream()
        .filter(this::hasBothEnds)
        .forEach(
            stream ->
                new StreamCheck(
                        stream,
                        history.findFacility(stream.key().destination()),
                        device -> getDevice(device).result(),
                        findings)
                    .checkStream());
  }

  private void addStreamHalves(ScannedDevice device) {
    Map<StreamKey, List<SentNote>> sent = new HashMap<>();
    for (OutboxNote note : device.outbox()) {
      Consumer<NoteSaved> addAddress =
          address ->
              sent.computeIfAbsent(note.getStreamKey(address), key -> new ArrayList<>())
                  .add(SentNote.of(note, address));
      note.getFormerAddresses().forEach(addAddress);
      addAddress.accept(note.getSaved());
    }
    sent.forEach(
        (key, notes) ->
            streams.merge(key, new NoteStream(key, notes, List.of()), NoteStream::concat));
    device
        .inbox()
        .forEach(
            (key, entries) ->
                streams.merge(key, new NoteStream(key, List.of(), entries), NoteStream::concat));
  }
}
