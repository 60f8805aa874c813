package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxCounts;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.SenderStatus;
import org.vikela.core.message.note.Correspondents;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.StreamId;

/** Builds the entries that an app sees, and searches them. */
public final class InboxView {
  /** The sender's wall clock is reported if it is this close to the time that the age implies. */
  private static final long WALL_TOLERANCE_MILLIS = 10 * Micros.MINUTE / Micros.MILLISECOND;

  /** These bound the heap of a batch of a search, and the time for which it blocks the device. */
  private static final int MAX_BATCH_ROWS = 64;

  private static final int MAX_BATCH_BYTES = 256 << 10;

  private final long incarnation;
  private final Membership membership;
  private final InboxRows rows;
  private final InboxContents contents;

  InboxView(long incarnation, Membership membership, InboxRows rows, InboxContents contents) {
    this.incarnation = incarnation;
    this.membership = membership;
    this.rows = rows;
    this.contents = contents;
  }

  public InboxEntry getEntry(long index) {
    return createEntry(rows.requireRow(index));
  }

  public InboxCounts getCounts() {
    return rows.getSummaries().getCounts();
  }

  /** Returns up to {@code limit} of the newest matching entries below {@code beforeIndex}. */
  public InboxFilter.Batch searchEntries(
      InboxFilter filter,
      InboxFilter.@Nullable DigestTest digestTest,
      long beforeIndex,
      int limit) {
    IntPredicate summaryTest = createSummaryTest(filter);
    Member destination = filter.destination();
    List<InboxEntry> entries = new ArrayList<>();
    long index = Math.min(beforeIndex, rows.getCount() + 1);
    int rowCount = 0;
    int byteCount = 0;
    long pageIndex = -1;
    List<byte[]> digests = List.of();
    while (index > 1
        && entries.size() < limit
        && rowCount < MAX_BATCH_ROWS
        && byteCount < MAX_BATCH_BYTES) {
      int summary = rows.getSummaries().getSummary(--index);
      if (!summaryTest.test(summary)) {
        continue;
      }
      if (digestTest != null) {
        if (pageIndex != SearchIndex.getPageIndex(index)) {
          pageIndex = SearchIndex.getPageIndex(index);
          digests = rows.getSearchIndex().readPage(pageIndex);
          rowCount++;
        }
        byte[] digest = digests.get(SearchIndex.getOffset(index));
        Member sender =
            Correspondents.describeMember(membership, InboxSummaries.getSender(summary));
        if (digest.length > 0 && !digestTest.mayMatch(sender, digest)) {
          continue;
        }
      }
      rowCount++;
      InboxRow row = rows.findRow(index);
      if (row != null
          && (destination == null || destination.index() == row.source().stream().destination())) {
        InboxEntry entry = createEntry(row);
        entries.add(entry);
        byteCount += entry.message() == null ? 0 : entry.message().content().body().length;
      }
    }
    return new InboxFilter.Batch(entries, index > 1 ? index : 0);
  }

  private IntPredicate createSummaryTest(InboxFilter filter) {
    Member destination = filter.destination();
    Map<Integer, @Nullable Boolean> flags = new TreeMap<>();
    flags.put(InboxSummaries.LISTED, true);
    flags.put(InboxSummaries.UNREAD, filter.unread());
    flags.put(InboxSummaries.ANSWERED, filter.answered());
    flags.put(InboxSummaries.FORWARDED, filter.forwarded());
    flags.put(InboxSummaries.SET_ASIDE, filter.setAside());
    if (filter.priority() != null) {
      flags.put(
          filter.priority() == Priority.URGENT ? InboxSummaries.URGENT : InboxSummaries.ROUTINE,
          true);
    }
    if (destination != null) {
      flags.put(InboxSummaries.SHARED, destination.index() != membership.getSelf().index());
    }
    int required = combineFlags(flags, true);
    int mask = required | combineFlags(flags, false);
    Predicate<Member> senderTest = filter.sender();
    Map<Integer, Boolean> senderMatches = new TreeMap<>();
    return summary ->
        (summary & mask) == required
            && (senderTest == null
                || senderMatches.computeIfAbsent(
                    InboxSummaries.getSender(summary),
                    sender -> senderTest.test(Correspondents.describeMember(membership, sender))));
  }

  private static int combineFlags(Map<Integer, @Nullable Boolean> flags, Boolean value) {
    return flags.keySet().stream()
        .filter(flag -> value.equals(flags.get(flag)))
        .mapToInt(Integer::intValue)
        .sum();
  }

  InboxEntry createEntry(InboxRow row) {
    InboxReplica entry = row.entry();
    StreamId stream = entry.source().stream();
    InboxEntry.Message message =
        entry.isNote() && !row.isReplacedByRepair() ? readMessage(row) : null;
    InboxRow.Origin origin = row.origin();
    InboxRow successor = row.successorIndex() == 0 ? null : rows.findRow(row.successorIndex());
    return new InboxEntry(
        row.index(),
        getKind(entry, message != null),
        Correspondents.describeMember(membership, stream.sender()),
        getSenderStatus(stream),
        Correspondents.describeMember(membership, stream.destination()),
        stream.senderIncarnation(),
        entry.source().epoch(),
        entry.sequence(),
        entry.lastSequence(),
        origin.incarnation(),
        origin.epoch(),
        origin.outOfOrder() || origin.incarnation() != incarnation,
        origin.outOfOrder(),
        origin.wallMillis(),
        origin.acceptedFromIndex(),
        row.successorIndex(),
        successor != null && successor.origin().acceptedFromIndex() == row.index(),
        entry.erased(),
        rows.findLatest(row).getVisibleMarks(),
        entry.note() == null ? null : entry.messageId(),
        message,
        entry.isTombstone() ? contents.findRetractedId(entry) : null);
  }

  /** Returns the standing of the handset that wrote {@code stream}. */
  public SenderStatus getSenderStatus(StreamId stream) {
    Member handset = membership.findHandset(stream.sender(), stream.senderIncarnation());
    Member latest = membership.findMember(stream.sender());
    if (handset != null && handset.revoked()) {
      return SenderStatus.REVOKED;
    } else if (handset == null || latest == null || !membership.isStandingKnown(stream.sender())) {
      return SenderStatus.UNVERIFIED;
    }
    return latest.withdrawsHandset(handset) ? SenderStatus.REPLACED : SenderStatus.ENROLLED;
  }

  private static InboxEntry.Kind getKind(InboxReplica entry, boolean hasContent) {
    if (entry.isElsewhere()) {
      return InboxEntry.Kind.ELSEWHERE;
    } else if (entry.isGap()) {
      return InboxEntry.Kind.GAP;
    } else if (entry.isTombstone()) {
      return InboxEntry.Kind.DELETED;
    } else if (!hasContent) {
      return InboxEntry.Kind.DAMAGED;
    }
    return entry.isQuarantined() ? InboxEntry.Kind.QUARANTINED : InboxEntry.Kind.MESSAGE;
  }

  private InboxEntry.@Nullable Message readMessage(InboxRow row) {
    InboxReplica.Note note = Objects.requireNonNull(row.entry().note());
    NoteEnvelope envelope = contents.findEnvelope(row.entry().encodeContentKey());
    NoteContent content = envelope == null ? null : envelope.content();
    if (envelope == null || content == null) {
      return null;
    }
    long receivedMillis = row.origin().wallMillis();
    long statedMillis = envelope.sentWallMillis();
    Age delay =
        statedMillis == NoteEnvelope.UNKNOWN_TIME
            ? note.delay()
            : note.delay().raiseEstimate(statedMillis, receivedMillis);
    long impliedMillis = receivedMillis - delay.estimateMicros() / Micros.MILLISECOND;
    boolean clocksAgree =
        statedMillis <= receivedMillis
            && Math.abs(statedMillis - impliedMillis) <= WALL_TOLERANCE_MILLIS;
    RequestRow request = contents.findRequest(row.entry(), envelope);
    boolean original = request == null || request.messageId() == note.messageId();
    return new InboxEntry.Message(
        note.messageId(),
        note.urgent() ? Priority.URGENT : Priority.ROUTINE,
        delay,
        clocksAgree ? statedMillis : impliedMillis,
        statedMillis == NoteEnvelope.UNKNOWN_TIME ? null : statedMillis,
        delay.estimateMicros() > note.ttlSeconds() * Micros.SECOND,
        request == null
                || original
                || isUnmarkedRepeat(request, note.messageId())
                || contents.isRetractedElsewhere(row.entry(), request.messageId(), rows)
            ? null
            : request.messageId(),
        request != null && original ? listRepeatIndexes(row.entry(), request) : List.of(),
        contents.findRetractionId(row.entry()),
        null,
        null,
        null,
        false,
        retractsForeignNote(row, content) ? content.toReply() : content);
  }

  private List<Long> listRepeatIndexes(InboxReplica original, RequestRow request) {
    List<Long> indexes = new ArrayList<>();
    for (long index : request.repeatIndexes()) {
      InboxRow row = rows.findRow(index);
      if (row == null
          || row.entry().note() == null
          || !(contents.isRetractedElsewhere(original, row.entry().messageId(), rows)
              || contents.isRetractedElsewhere(row.entry(), original.messageId(), rows))) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  /** A note that arrived unmarked stays so, since a person may have acted on it. */
  private boolean isUnmarkedRepeat(RequestRow request, long messageId) {
    for (long index : request.repeatIndexes()) {
      InboxRow row = rows.findRow(index);
      if (row != null && row.entry().isNote() && row.entry().messageId() == messageId) {
        return true;
      }
    }
    return false;
  }

  private boolean retractsForeignNote(InboxRow row, NoteContent content) {
    Long retractedId = content.getRetractedId();
    InboxRow retracted =
        retractedId == null ? null : rows.findByIdentity(MessageTables.encodeKey(retractedId));
    return retracted != null
        && retracted.source().stream().sender() != row.source().stream().sender();
  }
}
