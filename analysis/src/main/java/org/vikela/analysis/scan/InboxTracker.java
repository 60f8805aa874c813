package org.vikela.analysis.scan;

import static org.vikela.history.HistoryRecord.NEVER;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.scan.InboxEntry.Kind;
import org.vikela.history.CommitEvent;
import org.vikela.history.CommitEvent.GapReleased;
import org.vikela.history.CommitEvent.NoteShown;
import org.vikela.history.HistoryRecord.FaultInjected;
import org.vikela.scenario.FaultKind;

/**
 * Checks that the inbox is append-only and shows no note twice, across fences too. A member may
 * copy a facility's note again only after a disk fault erased its entry.
 */
final class InboxTracker implements Tracker {
  private final ScanContext context;
  private final NoteTraces traces;
  private final List<FaultInjected> diskFaults;
  private final Long2LongMap shownMicros = new Long2LongOpenHashMap();
  private final Map<StreamKey, List<InboxEntry>> entries = new HashMap<>();
  private long incarnation = CommitEvent.FIRST_INCARNATION;
  private int fenceCount;
  private long nextIndex = 1;
  private boolean nextIndexKnown = true;

  InboxTracker(ScanContext context, NoteTraces traces, List<FaultInjected> diskFaults) {
    this.context = context;
    this.traces = traces;
    this.diskFaults = diskFaults;
    shownMicros.defaultReturnValue(NEVER);
  }

  Map<StreamKey, List<InboxEntry>> getEntries() {
    return entries;
  }

  @Override
  public void applyEvent(CommitEvent event) {
    if (event instanceof NoteShown shown) {
      appendNote(context.device, shown, Kind.NOTE);
    } else if (event instanceof GapReleased gap) {
      appendRange(context.device, gap, Kind.GAP);
    } else if (event instanceof CommitEvent.FacilityNoteShown shown) {
      appendNote(shown.facility(), shown.note(), shown.recovered() ? Kind.RECOVERED : Kind.NOTE);
    } else if (event instanceof CommitEvent.FacilityRangeSkipped skipped) {
      appendRange(
          skipped.facility(),
          skipped.range(),
          skipped.elsewhere() ? Kind.ELSEWHERE : classifyGap(skipped.facility(), skipped.range()));
    } else if (event instanceof CommitEvent.FacilityTombstoneCopied copied) {
      appendRange(copied.facility(), copied.range(), Kind.TOMBSTONE);
    } else if (event instanceof CommitEvent.EntryAccepted accepted) {
      checkIndex(accepted.inboxIndex());
    } else if (event instanceof CommitEvent.Fenced fenced) {
      incarnation = fenced.incarnation();
      fenceCount++;
      nextIndexKnown = false;
    }
  }

  private void appendNote(int destination, NoteShown shown, Kind kind) {
    long earlierMicros = shownMicros.put(shown.messageId(), context.timeMicros);
    if (earlierMicros != NEVER && (destination == context.device || !wasErased(earlierMicros))) {
      context.reportViolation(
          Rule.AT_MOST_ONCE, Labels.formatNote(shown.messageId()) + " was shown twice");
    }
    traces.getTrace(shown.messageId()).markShown(context.device, context.timeMicros, shown.age());
    int fingerprint = InboxEntry.computeFingerprint(shown.messageId(), shown.bodyDigest());
    checkIndex(shown.inboxIndex());
    appendEntry(
        createKey(shown.sender(), shown.incarnation(), destination),
        shown.sequence(),
        shown.sequence(),
        kind,
        fingerprint);
  }

  private void appendRange(int destination, GapReleased range, Kind kind) {
    checkIndex(range.inboxIndex());
    appendEntry(
        createKey(range.sender(), range.incarnation(), destination),
        range.firstSequence(),
        range.lastSequence(),
        kind,
        0);
  }

  private Kind classifyGap(int facility, GapReleased gap) {
    List<InboxEntry> overlapping =
        entries
            .getOrDefault(createKey(gap.sender(), gap.incarnation(), facility), List.of())
            .stream()
            .filter(entry -> entry.kind() != Kind.RESTORED_CURSOR)
            .filter(entry -> entry.firstSequence() <= gap.lastSequence())
            .filter(entry -> entry.lastSequence() >= gap.firstSequence())
            .filter(entry -> entry.fenceCount() == fenceCount || !wasErased(entry.timeMicros()))
            .sorted(Comparator.comparingLong(InboxEntry::firstSequence))
            .toList();
    long nextSequence = gap.firstSequence();
    for (InboxEntry entry : overlapping) {
      if (entry.kind() != Kind.ELSEWHERE || entry.firstSequence() > nextSequence) {
        return Kind.GAP;
      }
      nextSequence = entry.lastSequence() + 1;
    }
    return gap.firstSequence() <= gap.lastSequence() && gap.lastSequence() < nextSequence
        ? Kind.LATE_GAP
        : Kind.GAP;
  }

  /** Returns whether a disk fault has removed what was committed at {@code commitMicros}. */
  private boolean wasErased(long commitMicros) {
    return diskFaults.stream()
        .filter(
            fault -> commitMicros <= fault.timeMicros() && fault.timeMicros() <= context.timeMicros)
        .anyMatch(
            fault ->
                Downtime.hasKind(fault, FaultKind.DISK_WIPE)
                    || fault.timeMicros() - fault.valueMicros() <= commitMicros);
  }

  /**
   * Follows the disk back through its snapshots, since one can predate the fault that erased the
   * commit at {@code commitMicros}.
   */
  private boolean mayHaveSurvived(long commitMicros) {
    long diskMicros = context.timeMicros;
    for (int index = diskFaults.size() - 1; index >= 0; index--) {
      FaultInjected fault = diskFaults.get(index);
      if (commitMicros < fault.timeMicros() && fault.timeMicros() <= diskMicros) {
        diskMicros = DeviceScanner.computeSnapshotMicros(fault);
      }
    }
    // A snapshot that fell due in an outage is taken in the first step after it.
    return commitMicros <= diskMicros
        || (context.downtime.isWithinCrash(commitMicros)
            && context.downtime.findLastCommitBeforeCrash(commitMicros) < diskMicros);
  }

  private void checkIndex(long index) {
    if (nextIndexKnown && index != nextIndex) {
      context.reportInferredViolation(
          Rule.ORDER, "an inbox entry has index " + index + ", expected " + nextIndex);
    }
    nextIndex = index + 1;
    nextIndexKnown = true;
  }

  /** A facility keeps its incarnation whatever happens to its members. */
  private StreamKey createKey(int sender, long senderIncarnation, int destination) {
    return new StreamKey(
        sender,
        senderIncarnation,
        destination,
        destination == context.device ? incarnation : CommitEvent.FIRST_INCARNATION);
  }

  private void appendEntry(
      StreamKey key, long firstSequence, long lastSequence, Kind kind, int fingerprint) {
    if (!context.history.listRecipients(key.destination()).contains(context.device)) {
      context.reportViolation(
          Rule.AT_MOST_ONCE, "appended an entry of a facility of which it is not a member");
      return;
    }
    List<InboxEntry> stream = entries.computeIfAbsent(key, absent -> new ArrayList<>());
    int streamFenceCount = key.destination() == context.device ? 0 : fenceCount;
    int previousFenceCount = stream.isEmpty() ? 0 : stream.get(stream.size() - 1).fenceCount();
    if (kind != Kind.RESTORED_CURSOR && previousFenceCount < streamFenceCount) {
      long maxCursor =
          stream.stream()
              .filter(entry -> mayHaveSurvived(entry.timeMicros()))
              .mapToLong(InboxEntry::lastSequence)
              .reduce(0, Math::max);
      appendEntry(key, maxCursor, maxCursor, Kind.RESTORED_CURSOR, 0);
    }
    stream.add(
        new InboxEntry(
            context.timeMicros,
            firstSequence,
            lastSequence,
            kind,
            fingerprint,
            context.device,
            streamFenceCount));
  }
}
