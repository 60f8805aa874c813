package org.vikela.analysis.scan;

import static org.vikela.history.HistoryRecord.NEVER;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.analysis.finding.Findings;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.load.DeviceRecords;
import org.vikela.analysis.load.RunHistory;
import org.vikela.history.CommitEvent;
import org.vikela.history.CommitEvent.Fenced;
import org.vikela.history.CommitEvent.RequestedBytesReceived;
import org.vikela.history.HistoryRecord.Commit;
import org.vikela.history.HistoryRecord.CommitsEnded;
import org.vikela.history.HistoryRecord.EnergyPeriod;
import org.vikela.history.HistoryRecord.FaultInjected;
import org.vikela.history.HistoryRecord.HandsetWithdrawn;
import org.vikela.history.HistoryRecord.HistoryLost;
import org.vikela.history.HistoryRecord.UplinkTotals;
import org.vikela.scenario.FaultKind;

/** Runs the trackers over one device's commits. Scans of different devices run in parallel. */
public final class DeviceScanner {
  /** Absorbs floating-point rounding in an energy ledger. */
  private static final double ENERGY_TOLERANCE_JOULES = 1e-3;

  private final List<Commit> commits;
  private final List<FaultInjected> diskFaults;
  private final ScanContext context;
  private final TokenTracker tokens;
  private final OutboxTracker outbox;
  private final InboxTracker inbox;
  private final FileTracker files;
  private final RequestTracker requests;
  private final List<Tracker> trackers;
  private final NavigableMap<Long, Long> requestedBytes = new TreeMap<>();
  private long incarnation = CommitEvent.FIRST_INCARNATION;
  private final List<DeviceResult.Fence> fences = new ArrayList<>();
  private int unexplainedFenceCount;
  private long commitDigest;

  public DeviceScanner(
      RunHistory history, DeviceRecords records, NoteTraces traces, Findings findings) {
    commits = records.drainCommits();
    List<FaultInjected> faults =
        Stream.concat(
                records.streamRecords(FaultInjected.class),
                records.streamRecords(HandsetWithdrawn.class).map(DeviceScanner::toDiskWipe))
            .sorted(Comparator.comparingLong(FaultInjected::timeMicros))
            .toList();
    diskFaults =
        faults.stream()
            .filter(
                fault ->
                    Downtime.hasKind(fault, FaultKind.DISK_WIPE)
                        || Downtime.hasKind(fault, FaultKind.DISK_ROLLBACK))
            .toList();
    boolean complete =
        records.getTotals().timeMicros() >= history.getRun().durationMicros()
            && records.streamRecords(HistoryLost.class).findAny().isEmpty()
            && hasAllOrdinals(commits, diskFaults)
            && (!history.requiresCommitsEnded() || hasLastCommit(commits, records));
    context = new ScanContext(history, records, new Downtime(faults, commits), complete, findings);
    tokens = new TokenTracker(context, traces);
    outbox = new OutboxTracker(context, traces, tokens);
    inbox = new InboxTracker(context, traces, diskFaults);
    files = new FileTracker(context);
    requests = new RequestTracker(context, files);
    trackers = List.of(tokens, outbox, inbox, files, requests);
  }

  public ScannedDevice scanDevice() {
    commits.forEach(this::applyCommit);
    // A device that is wiped and stays down has no fencing commit.
    streamDiskFaults(context.timeMicros + 1, NEVER)
        .filter(fault -> Downtime.hasKind(fault, FaultKind.DISK_WIPE))
        .findFirst()
        .ifPresent(
            wipe ->
                trackers.forEach(
                    tracker -> tracker.discardLostState(wipe.timeMicros(), List.of())));
    double maxPeriodJoules = checkEnergy();
    List<ModemLoad> modems = new ModemScanner(context).scanModems();
    context.timeMicros = context.history.getRun().durationMicros();
    trackers.forEach(Tracker::finishRun);
    DeviceResult result =
        new DeviceResult(
            context.history.getDeviceInfo(context.device),
            context.records.getTotals(),
            new DeviceResult.Utilities(findUplinkBytes(), hasMains(), modems),
            maxPeriodJoules,
            EnergyReserve.streamFlatPeriods(context.records, context.history.getRun())
                .findAny()
                .isPresent(),
            context.complete,
            fences,
            context.records.streamRecords(HandsetWithdrawn.class).toList(),
            unexplainedFenceCount,
            outbox.countErasedNotes(),
            tokens.getDebitedCount(),
            tokens.getCreditedCount(),
            Long.hashCode(commitDigest));
    return new ScannedDevice(
        result,
        context.downtime,
        outbox.getNotes(),
        inbox.getEntries(),
        tokens.getRemoteTransfers(),
        files.getTitles(),
        requests.getOutcomes(),
        requestedBytes,
        files.getAlertArrivals());
  }

  private static FaultInjected toDiskWipe(HandsetWithdrawn withdrawal) {
    return new FaultInjected(
        withdrawal.device(), withdrawal.timeMicros(), FaultKind.DISK_WIPE.toString(), 0, 0);
  }

  /** An earlier release marks a replacement machine only by a first fence with no disk fault. */
  private static boolean hasAllOrdinals(List<Commit> commits, List<FaultInjected> diskFaults) {
    if (!commits.isEmpty()
        && isFence(commits.get(0))
        && (diskFaults.isEmpty() || diskFaults.get(0).timeMicros() > commits.get(0).timeMicros())) {
      return false;
    }
    long previousOrdinal = 0;
    for (Commit commit : commits) {
      long step = commit.ordinal() - previousOrdinal;
      if (step > 1 || (step < 1 && !isFence(commit))) {
        return false;
      }
      previousOrdinal = commit.ordinal();
    }
    return true;
  }

  private static boolean hasLastCommit(List<Commit> commits, DeviceRecords records) {
    long lastOrdinal = commits.isEmpty() ? 0 : commits.get(commits.size() - 1).ordinal();
    return records
        .streamRecords(CommitsEnded.class)
        .anyMatch(end -> end.lastOrdinal() == lastOrdinal);
  }

  /** A wipe restores the empty disk of time 0. */
  static long computeSnapshotMicros(FaultInjected fault) {
    return Downtime.hasKind(fault, FaultKind.DISK_WIPE)
        ? 0
        : fault.timeMicros() - fault.valueMicros();
  }

  private static boolean isFence(Commit commit) {
    return commit.decodeEvents().stream().anyMatch(Fenced.class::isInstance);
  }

  private void applyCommit(Commit commit) {
    long previousCommitMicros = context.timeMicros;
    context.timeMicros = commit.timeMicros();
    commitDigest =
        HashCommon.murmurHash3(commitDigest + commit.timeMicros())
            + Arrays.hashCode(commit.encodedEvents());
    List<CommitEvent> events = commit.decodeEvents();
    for (CommitEvent event : events) {
      if (event instanceof Fenced fenced) {
        applyFence(fenced, previousCommitMicros, events);
      } else if (event instanceof CommitEvent.RowsLost lost) {
        context.reportViolation(
            Rule.DURABILITY, "lost " + lost.rowCount() + " stored rows to undeclared disk damage");
      } else if (event instanceof RequestedBytesReceived received) {
        requestedBytes.merge(commit.timeMicros(), received.byteCount(), Long::sum);
      }
    }
    for (Tracker tracker : trackers) {
      events.forEach(tracker::applyEvent);
    }
    trackers.forEach(Tracker::finishCommit);
  }

  private void applyFence(Fenced fenced, long previousCommitMicros, List<CommitEvent> events) {
    if (fenced.incarnation() <= incarnation) {
      context.reportViolation(
          Rule.ORDER,
          "fenced itself with incarnation " + fenced.incarnation() + " after " + incarnation);
    }
    if (streamDiskFaults(previousCommitMicros, context.timeMicros).findAny().isEmpty()
        && !hasDeferredDiskFault()) {
      unexplainedFenceCount++;
      context.reportInferredViolation(
          Rule.DURABILITY, "fenced itself although its disk had no fault");
    }
    long lossMicros =
        streamDiskFaults(previousCommitMicros, context.timeMicros)
            .mapToLong(FaultInjected::timeMicros)
            .findFirst()
            .orElse(context.timeMicros);
    context.snapshotMicros =
        streamDiskFaults(
                Math.min(
                    previousCommitMicros,
                    context.downtime.findLastCommitBeforeCrash(context.timeMicros)),
                context.timeMicros)
            .mapToLong(DeviceScanner::computeSnapshotMicros)
            .min()
            .orElse(0);
    trackers.forEach(tracker -> tracker.discardLostState(lossMicros, events));
    context.snapshotMicros = 0;
    incarnation = fenced.incarnation();
    fences.add(new DeviceResult.Fence(context.timeMicros, incarnation));
  }

  /**
   * The first step after an outage runs all operations that fell due in it, so commits can lie
   * between a disk fault's time and its fence. Returns whether the current commit is of such a
   * step, and one of the outage's disk faults has no fence yet.
   */
  private boolean hasDeferredDiskFault() {
    long startMicros = context.downtime.findLastCommitBeforeCrash(context.timeMicros);
    return context.downtime.isWithinCrash(context.timeMicros)
        && streamDiskFaults(startMicros + 1, context.timeMicros).count()
            > fences.stream().filter(fence -> fence.timeMicros() > startMicros).count();
  }

  private Stream<FaultInjected> streamDiskFaults(long firstMicros, long lastMicros) {
    return diskFaults.stream()
        .filter(fault -> firstMicros <= fault.timeMicros() && fault.timeMicros() <= lastMicros);
  }

  private long findUplinkBytes() {
    return context
        .records
        .streamRecords(UplinkTotals.class)
        .mapToLong(UplinkTotals::byteCount)
        .max()
        .orElse(0);
  }

  private boolean hasMains() {
    double budgetJoules = context.history.getRun().getNumber("energy.budget_j");
    return context
        .records
        .streamRecords(EnergyPeriod.class)
        .anyMatch(period -> period.budgetJoules() > budgetJoules);
  }

  /** Returns the energy of the period that spent the most. */
  private double checkEnergy() {
    Map<Long, EnergyPeriod> periods =
        context
            .records
            .streamRecords(EnergyPeriod.class)
            .collect(
                Collectors.toMap(
                    EnergyPeriod::startMicros,
                    period -> period,
                    (first, second) ->
                        first.spentJoules() >= second.spentJoules() ? first : second));
    for (EnergyPeriod period : periods.values()) {
      if (period.spentJoules() > period.budgetJoules() + ENERGY_TOLERANCE_JOULES) {
        context.timeMicros = period.endMicros();
        context.reportViolation(
            Rule.ENERGY,
            "spent " + period.spentJoules() + " J of a budget of " + period.budgetJoules() + " J");
      }
    }
    return periods.values().stream().mapToDouble(EnergyPeriod::spentJoules).max().orElse(0);
  }
}
