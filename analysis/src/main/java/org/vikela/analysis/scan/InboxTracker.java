package org.vikela.analysis.scan;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.vikela.analysis.finding.Rule;
import org.vikela.history.CommitEvent;
import org.vikela.history.CommitEvent.Fenced;
import org.vikela.history.CommitEvent.GapReleased;
import org.vikela.history.CommitEvent.NoteShown;

/** Checks that the inbox is append-only and shows no note twice, across fences too. */
final class InboxTracker implements Tracker {
  private final ScanContext context;
  private final NoteTraces traces;
  private final LongSet shownNotes = new LongOpenHashSet();
  private final Map<StreamKey, List<InboxEntry>> entries = new HashMap<>();
  private long incarnation = CommitEvent.FIRST_INCARNATION;
  private long nextIndex = 1;
  private boolean nextIndexKnown = true;

  InboxTracker(ScanContext context, NoteTraces traces) {
    this.context = context;
    this.traces = traces;
  }

  Map<StreamKey, List<InboxEntry>> getEntries() {
    return entries;
  }

  @Override
  public void applyEvent(CommitEvent event) {
    if (event instanceof NoteShown shown) {
      if (!shownNotes.add(shown.messageId())) {
        context.reportViolation(
            Rule.AT_MOST_ONCE, Labels.formatNote(shown.messageId()) + " was shown twice");
      }
      traces.getTrace(shown.messageId()).markShown(context.timeMicros, shown.age());
      int fingerprint = InboxEntry.computeFingerprint(shown.messageId(), shown.bodyDigest());
      appendEntry(
          shown.inboxIndex(),
          shown.sender(),
          shown.incarnation(),
          new InboxEntry(
              context.timeMicros, shown.sequence(), shown.sequence(), false, fingerprint));
    } else if (event instanceof GapReleased gap) {
      appendEntry(
          gap.inboxIndex(),
          gap.sender(),
          gap.incarnation(),
          new InboxEntry(context.timeMicros, gap.firstSequence(), gap.lastSequence(), true, 0));
    } else if (event instanceof Fenced fenced) {
      incarnation = fenced.incarnation();
      nextIndexKnown = false;
    }
  }

  private void appendEntry(long index, int sender, long senderIncarnation, InboxEntry entry) {
    if (nextIndexKnown && index != nextIndex) {
      context.reportInferredViolation(
          Rule.ORDER, "an inbox entry has index " + index + ", expected " + nextIndex);
    }
    nextIndex = index + 1;
    nextIndexKnown = true;
    StreamKey key = new StreamKey(sender, senderIncarnation, context.device, incarnation);
    entries.computeIfAbsent(key, absent -> new ArrayList<>()).add(entry);
  }
}
