package org.vikela.core.message.inbox;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.message.inbox.StoredRecord.Withholding;
import org.vikela.core.message.note.MessageTables;

/**
 * Saves records, and keeps what derives from their statuses current: the positions, the summaries,
 * the search index and both feeds. A note that leaves quarantine gets a new position if a client's
 * cursor may have passed the old one during the quarantine.
 */
final class RecordWriter {
  private final Kernel kernel;
  private final ChangeLog changeLog;
  private final RecordTable records;
  private final NoteResolver resolver;
  private final InboxSummaries summaries;
  private final SearchIndex searchIndex;
  private final ChangeFeed feed;
  private final StandingWatcher standings;
  private Consumer<InboxRecord> changeListener = record -> {};

  RecordWriter(
      Kernel kernel,
      Membership membership,
      ChangeLog changeLog,
      RecordTable records,
      NoteResolver resolver,
      InboxSummaries summaries) {
    this.kernel = kernel;
    this.changeLog = changeLog;
    this.records = records;
    this.resolver = resolver;
    this.summaries = summaries;
    Transaction transaction = kernel.getTransaction();
    searchIndex = new SearchIndex(transaction, summaries::isListed);
    feed = new ChangeFeed(kernel, membership, changeLog);
    records.repairIndexes();
    feed.appendMissingBaseline(records.getCount());
    summaries.computeMissing(
        records.getCount(),
        transaction.getLostRows().affectsAny(MessageTables.INBOX),
        index -> computeSummary(records.findAt(index), index));
    standings = new StandingWatcher(transaction, membership, resolver, this::refreshSender);
    summaries.listSenders().forEach(standings::watchSender);
    if (kernel.isFencedAtBoot()) {
      refreshRecords(summary -> (summary & InboxSummaries.UNDECIDED) != 0);
    }
  }

  SearchIndex getSearchIndex() {
    return searchIndex;
  }

  /** Passes each record whose status, facts or attachments change to {@code listener}. */
  void addChangeListener(Consumer<InboxRecord> listener) {
    changeListener = changeListener.andThen(listener);
  }

  void reportChange(StoredRecord stored) {
    feed.appendChange(stored.getLatest().index());
    changeListener.accept(stored.record);
  }

  ChangeFeed getFeed() {
    return feed;
  }

  StoredRecord appendRecord(InboxRecord record, boolean outOfOrder) {
    standings.watchSender(record.stream().sender());
    StoredRecord stored = new StoredRecord(record);
    stored.wallMillis = kernel.getClock().getReading().wallMillis();
    stored.arrivedMicros = kernel.getClock().getAgeMicros();
    stored.outOfOrder = outOfOrder;
    addPosition(stored);
    saveIndexed(stored);
    if (withholdIfQuarantined(stored, Withholding.QUARANTINED)) {
      records.saveRecord(stored);
    }
    return stored;
  }

  /** Saves a record that is new or erased, or has new references. */
  void saveIndexed(StoredRecord stored) {
    stored.changedMicros = kernel.getClock().getAgeMicros();
    saveLinks(stored);
  }

  /** As {@link #saveIndexed}, but the retention period goes on. */
  void saveLinks(StoredRecord stored) {
    records.indexRecord(stored);
    InboxRecord record = stored.record;
    if (record.note() == null) {
      shareFacts(stored);
      return;
    }
    int sender = record.stream().sender();
    for (long id : records.listLinks(NoteResolver.Link.RETRACTS, sender, record.messageId())) {
      InboxRecord retraction = Objects.requireNonNullElse(records.findRecord(sender, id), record);
      addFact(stored, Fact.RETRACTED_BY, id, retraction.stream().senderIncarnation());
    }
    for (long id : VersionGraph.listSuccessorIds(records, record)) {
      InboxRecord correction = records.findRecord(sender, id);
      if (correction == null || resolver.isInScope(record, correction)) {
        addFact(stored, Fact.CORRECTED_BY, id, 1);
      }
    }
    shareFacts(stored);
    markTarget(
        record, record.findRetractedId(), Fact.RETRACTED_BY, record.stream().senderIncarnation());
    VersionGraph.listPredecessorIds(records, record)
        .forEach(id -> markTarget(record, id, Fact.CORRECTED_BY, 1));
  }

  /** States {@code fact} in the target's record, which a member who lacks {@code note} gets too. */
  private void markTarget(InboxRecord note, @Nullable Long targetId, Fact fact, long version) {
    StoredRecord target =
        targetId == null ? null : records.findNote(note.stream().sender(), targetId);
    if (target != null
        && (fact == Fact.RETRACTED_BY || resolver.isInScope(target.record, note))
        && addFact(target, fact, note.messageId(), version)) {
      saveFacts(target);
    }
  }

  /** Saves a record whose shared part has changed, and offers it to the other members. */
  void saveFacts(StoredRecord stored) {
    stored.changedMicros = kernel.getClock().getAgeMicros();
    shareFacts(stored);
  }

  /** As {@link #saveFacts}, but the retention period goes on. */
  void shareFacts(StoredRecord stored) {
    InboxRecord record = stored.record;
    if (!resolver.ownIndexes().contains(record.stream().destination()) && !record.isElsewhere()) {
      changeLog.appendChange(
          new Feed(record.stream().destination(), SharedItems.ENTRY_CODE),
          SharedEntries.encodeKey(stored.getFirstIndex()));
    }
    saveLocalState(stored);
    refreshDependents(record);
  }

  void saveLocalState(StoredRecord stored) {
    records.saveRecord(stored);
    refreshRecord(stored);
  }

  /** Gives a note a new position. The caller saves it. */
  void appendAgain(StoredRecord stored) {
    updateSummary(stored.getLatest().index(), 0);
    addPosition(stored);
    withholdIfQuarantined(stored, Withholding.QUARANTINED);
    kernel.getTransaction().audit(new NoteEvent.EntryAccepted(stored.getLatest().index()));
  }

  /** If the note is quarantined, makes its release append it again, and returns true. */
  boolean withholdIfQuarantined(StoredRecord stored) {
    return withholdIfQuarantined(stored, Withholding.QUARANTINED_LATER);
  }

  private boolean withholdIfQuarantined(StoredRecord stored, Withholding withholding) {
    boolean quarantined = stored.record.isNote() && resolver.isQuarantined(stored.record);
    if (quarantined) {
      stored.setWithholding(withholding);
    }
    return quarantined;
  }

  /** Unlists a gap or an {@code elsewhere} entry, for the note at {@code replacementIndex} or 0. */
  void unlistRange(StoredRecord stored, long replacementIndex) {
    stored.record = stored.record.toTombstone();
    stored.replacementIndex = replacementIndex;
    saveIndexed(stored);
  }

  /** Returns whether {@code stored} lacked the fact. */
  private static boolean addFact(StoredRecord stored, Fact fact, long subject, long version) {
    Facts previous = stored.record.facts();
    stored.record = stored.record.withFacts(previous.withVersion(fact, subject, version));
    return !stored.record.facts().equals(previous);
  }

  private void addPosition(StoredRecord stored) {
    stored.positions.add(
        new StoredRecord.Position(
            records.allocateIndex(), kernel.getIncarnation(), kernel.getEpoch(), Withholding.NONE));
  }

  private void refreshDependents(InboxRecord changed) {
    if (changed.note() == null) {
      return;
    }
    Set<Long> visitedIds = new HashSet<>(List.of(changed.messageId()));
    Set<Long> expandedIds = new HashSet<>();
    Deque<Long> pendingIds = new ArrayDeque<>(resolver.listDependentIds(changed, expandedIds));
    while (!pendingIds.isEmpty()) {
      long id = pendingIds.remove();
      StoredRecord dependent = visitedIds.add(id) ? records.findNote(id) : null;
      if (dependent != null) {
        refreshRecord(dependent);
        pendingIds.addAll(resolver.listDependentIds(dependent.record, expandedIds));
      }
    }
  }

  private void refreshSender(int sender) {
    refreshRecords(summary -> summary != 0 && InboxSummaries.getSender(summary) == sender);
  }

  private void refreshRecords(IntPredicate summaryTest) {
    long count = records.getCount();
    for (long index = 1; index <= count; index++) {
      StoredRecord stored =
          summaryTest.test(summaries.getSummary(index)) ? records.findAt(index) : null;
      if (stored != null) {
        refreshRecord(stored);
        refreshDependents(stored.record);
      }
    }
  }

  private void refreshRecord(StoredRecord stored) {
    StoredRecord.Position latest = stored.getLatest();
    boolean withheld = latest.withholding().isQuarantine();
    if (stored.record.isNote() && withheld && !resolver.isQuarantined(stored.record)) {
      appendAgain(stored);
      records.saveRecord(stored);
    } else if (!withheld
        && latest.incarnation() != kernel.getIncarnation()
        && withholdIfQuarantined(stored)) {
      // The lost branch of a restored store may have listed the position.
      records.saveRecord(stored);
    }
    long index = stored.getLatest().index();
    updateSummary(index, computeSummary(stored, index));
    reportChange(stored);
  }

  private void updateSummary(long index, int summary) {
    boolean wasListed = summaries.isListed(index);
    summaries.updateSummary(index, summary);
    if (wasListed && !summaries.isListed(index)) {
      searchIndex.removeEntry(index);
    }
  }

  private int computeSummary(@Nullable StoredRecord stored, long index) {
    return stored == null || stored.getLatest().index() != index
        ? 0
        : InboxSummaries.summarizeRecord(stored, resolver);
  }
}
