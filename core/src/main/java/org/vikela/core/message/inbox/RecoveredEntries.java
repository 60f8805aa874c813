package org.vikela.core.message.inbox;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.cursor.RecencyMaps;
import org.vikela.core.message.facility.FeedReader;
import org.vikela.core.message.note.CancelledRanges;
import org.vikela.core.message.note.StreamId;

/**
 * Reads the notes that a former member still has and this member lacks. Her marks, deletions and
 * decisions would spread to the colleagues, so a recovered note starts with none. It keeps the ids
 * of its sender's retractions and corrections, as the session may end before those arrive.
 */
final class RecoveredEntries implements FeedReader {
  /** More than one page of summaries. */
  private static final int MAX_REQUESTED_COUNT = 1_024;

  private final Membership membership;
  private final Inbox inbox;

  /** What the summaries of the requested notes state, which applies only with an authentic note. */
  private final Map<Long, CancelledRanges> cancellationsById = new LinkedHashMap<>();

  RecoveredEntries(Membership membership, Inbox inbox) {
    this.membership = membership;
    this.inbox = inbox;
  }

  @Override
  public boolean mergeSummary(int facility, byte[] summary) {
    InboxRecord record = InboxRecord.decode(summary);
    if (!isNeeded(record)) {
      return false;
    }
    CancelledRanges cancelled = CancelledRanges.readFields(summary, record.stream());
    RecencyMaps.putNewest(cancellationsById, record.messageId(), cancelled, MAX_REQUESTED_COUNT);
    return true;
  }

  @Override
  public boolean importItem(int facility, byte[] item) {
    CopiedNote received = CopiedNote.decode(item);
    StreamId stream = received.header().stream();
    CopiedNote copy =
        isNeeded(received.record())
            ? removeFacts(received).verifySender(membership, facility)
            : null;
    if (copy != null) {
      CancelledRanges cancelled = cancellationsById.remove(copy.record().messageId());
      if (cancelled != null) {
        inbox.acceptCancellations(
            stream,
            cancelled
                .filterByStream(stream)
                .filterRanges(range -> range.lastSequence() < copy.header().sequence()));
      }
      inbox.acceptCopy(copy);
    }
    return received.isSenderKnown(membership);
  }

  /**
   * A retracted note is needed only if it is a correction, since it marks the earlier versions, or
   * if a thief may have retracted it.
   */
  private boolean isNeeded(InboxRecord record) {
    return record.isNote()
        && (record.facts().listSubjects(Fact.RETRACTED_BY).isEmpty()
            || inbox.getLog().getResolver().isSuspect(record.stream(), record.facts())
            || !record.listCorrectedIds().isEmpty()
            || record.requireNote().formIds().deprecatedDigest() != null)
        && !inbox.hasEntry(record.source(), record.sequence());
  }

  private static CopiedNote removeFacts(CopiedNote copy) {
    InboxRecord record = copy.record();
    Facts kept = record.facts().isSet(Fact.RECEIVED) ? Facts.NONE.with(Fact.RECEIVED) : Facts.NONE;
    for (Fact fact : List.of(Fact.RETRACTED_BY, Fact.CORRECTED_BY)) {
      for (long id : record.facts().listSubjects(fact)) {
        kept = kept.withVersion(fact, id, record.facts().getVersion(fact, id));
      }
    }
    return new CopiedNote(
        record.withFacts(kept),
        copy.header(),
        copy.content(),
        copy.gaps().stream()
            .map(gap -> InboxRecord.ofGap(gap.source(), gap.sequence(), gap.lastSequence()))
            .collect(Collectors.toList()));
  }
}
