package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;

/**
 * The notes about which another member's decision has reversed the one that this device showed.
 * Each stays listed until this device's user dismisses it, so no member shares the list.
 */
public final class OverturnedDecisions {
  /** By message id: an empty row. */
  private static final Table TABLE = new Table(1089, "overturned_decision");

  private final Transaction transaction;
  private final RecordTable records;
  private final NoteResolver resolver;
  private final Set<Long> messageIds = new TreeSet<>();

  OverturnedDecisions(Transaction transaction, RecordTable records, NoteResolver resolver) {
    this.transaction = transaction;
    this.records = records;
    this.resolver = resolver;
    transaction
        .getCommitted()
        .scan(TABLE, (key, row) -> messageIds.add(new ByteReader(key).readLong()));
  }

  /** Returns the latest index of each listed note that the inbox has, in ascending order. */
  public List<Long> listIndexes() {
    Set<Long> indexes = new TreeSet<>();
    for (long messageId : messageIds) {
      StoredRecord stored = records.findNote(messageId);
      if (stored != null) {
        indexes.add(stored.getLatest().index());
      }
    }
    return new ArrayList<>(indexes);
  }

  /** Unlists the note at {@code index}, if it is listed. */
  public void dismissNote(long index) {
    InboxRecord record = records.requireAt(index).record;
    if (record.note() != null && messageIds.remove(record.messageId())) {
      transaction.delete(TABLE, MessageTables.encodeKey(record.messageId()));
    }
  }

  /** Runs {@code merge}, which adds another member's {@code received} facts to {@code record}. */
  void observeMerge(InboxRecord record, Facts received, Runnable merge) {
    if (record.note() == null
        || (received.getVersion(Fact.DECIDED) == 0
            && received.listSubjects(Fact.DECIDED).isEmpty())) {
      merge.run();
      return;
    }
    int sender = record.stream().sender();
    Long retractedId = record.findRetractedId();
    long noteId =
        retractedId != null && records.findNote(sender, retractedId) != null
            ? retractedId
            : record.messageId();
    Map<Long, Long> previous = listDecisions(sender, noteId);
    previous.replaceAll((id, version) -> version == 0 && wasHandled(sender, id) ? 1 : version);
    merge.run();
    listDecisions(sender, noteId)
        .forEach(
            (subjectId, version) -> {
              long previousVersion = previous.getOrDefault(subjectId, 0L);
              if (previousVersion > 0 && version > 0 && previousVersion % 2 != version % 2) {
                long listedId = selectListedId(sender, noteId);
                messageIds.add(listedId);
                transaction.put(TABLE, MessageTables.encodeKey(listedId), new byte[0]);
              }
            });
  }

  /** A note that was read or forwarded as genuine counts as accepted. */
  private boolean wasHandled(int sender, long messageId) {
    InboxRecord note = records.findRecord(sender, messageId);
    return note != null && note.facts().isSet(Fact.HANDLED);
  }

  /** A decision about a deleted correction changes only the version that it replaces. */
  private long selectListedId(int sender, long noteId) {
    InboxRecord note = records.findRecord(sender, noteId);
    return note == null || !note.erased()
        ? noteId
        : resolver.resolveNote(note).versions().namedIds().stream()
            .map(id -> records.findRecord(sender, id))
            .filter(earlier -> earlier != null && earlier.isNote())
            .map(InboxRecord::messageId)
            .findFirst()
            .orElse(noteId);
  }

  /** Returns the version of the last decision about a note and each retraction of it, by id. */
  private Map<Long, Long> listDecisions(int sender, long noteId) {
    Map<Long, Long> versionsById = new LinkedHashMap<>();
    InboxRecord note = records.findRecord(sender, noteId);
    if (note != null) {
      versionsById.put(noteId, resolver.getDecision(note));
      for (long id : note.facts().listSubjects(Fact.RETRACTED_BY)) {
        versionsById.put(id, resolver.getDecision(sender, noteId, id));
      }
    }
    return versionsById;
  }
}
