package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.WaitingNotes;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The records of the urgent notes, retractions and corrections that this device or another member
 * holds back (journal/held-back-notices.md). Such a record has no position and no payload. It marks
 * the notes that it refers to, and is dropped when the inbox gets its note or when {@link
 * Fact#HELD_UNTIL} has passed. A key is a sender's index and a message id.
 */
public final class HeldRecords implements SharedItems {
  private static final Table TABLE = new Table(1052, "held_record");

  /** With {@link #MAX_COUNT}, bounds the records that only count an urgent note. */
  private static final int MAX_COUNT_PER_SENDER = 256;

  private static final int MAX_COUNT = 4_096;

  /** Leaves a record for each note that a device can hold back, if it retracts or corrects one. */
  private static final int MAX_COUNT_WITH_REFERENCES = MAX_COUNT + 32_768;

  /** {@code record} has its note's age at {@code stampMicros} of the age clock as its delay. */
  private record Row(InboxRecord record, long stampMicros) {}

  private final Transaction transaction;
  private final DeviceClock clock;
  private final Membership membership;
  private final ChangeLog changeLog;
  private final InboxLog log;
  private final HeldBackNotes heldBack;
  private final int selfIndex;
  private final Timers.Timer sweepTimer;
  private final Map<Integer, Map<Long, Row>> rowsBySender = new TreeMap<>();
  private int rowCount;
  private long nextSweepMicros = Long.MAX_VALUE;

  HeldRecords(
      Kernel kernel,
      Membership membership,
      ChangeLog changeLog,
      InboxLog log,
      HeldBackNotes heldBack) {
    this.membership = membership;
    this.changeLog = changeLog;
    this.log = log;
    this.heldBack = heldBack;
    transaction = kernel.getTransaction();
    clock = kernel.getClock();
    selfIndex = membership.getSelf().index();
    sweepTimer = kernel.getTimers().createTimer(this::sweepRows);
    transaction.getCommitted().scan(TABLE, (key, value) -> loadRow(new ByteReader(value)));
    log.addAppendListener(note -> onNoteAppended(note.stream().sender(), note.messageId()));
    log.addDeletionListener(
        entry -> removeRow(entry.sender().index(), Objects.requireNonNull(entry.messageId())));
    kernel.addAgeListener(this::requestSweep);
    requestSweep();
  }

  /**
   * States that this device holds {@code note} back, for at most {@code waitMicros} more.
   *
   * @param correctedIds the notes that it replaces
   */
  void addNote(ArrivedNote note, NoteContent content, List<Long> correctedIds, long waitMicros) {
    NoteHeader header = note.header();
    boolean urgent = header.priority() == Priority.URGENT;
    if (content.getRetractedId() == null
        && correctedIds.isEmpty()
        && !(urgent && header.stream().destination() != selfIndex)) {
      return;
    }
    Age age = note.getAge(clock);
    long endSeconds =
        Math.max(header.ttlSeconds(), Micros.roundUpToSeconds(age.minimumMicros() + waitMicros));
    mergeRecord(
        new InboxRecord(
            header.getSource(),
            header.sequence(),
            header.sequence(),
            new NoteMetadata(
                note.messageId(),
                urgent,
                header.ttlSeconds(),
                age,
                content.getRetractedId(),
                correctedIds,
                null,
                FormIds.NONE),
            false,
            false,
            Facts.NONE.withVersion(Fact.HELD_UNTIL, Facts.NO_SUBJECT, endSeconds)));
  }

  /** Counts the notes that this device holds back, and those of its records that others do. */
  public List<WaitingNotes> listWaitingNotes() {
    Map<Integer, List<Boolean>> urgenciesBySender = new TreeMap<>();
    BiConsumer<StreamId, Boolean> counter =
        (stream, urgent) ->
            urgenciesBySender
                .computeIfAbsent(stream.sender(), key -> new ArrayList<>())
                .add(urgent);
    heldBack.listNotes().stream()
        .map(ArrivedNote::header)
        .forEach(header -> counter.accept(header.stream(), header.priority() == Priority.URGENT));
    listRows().stream()
        .filter(this::isHeldElsewhere)
        .forEach(row -> counter.accept(row.record.stream(), row.record.requireNote().urgent()));
    List<WaitingNotes> waiting = new ArrayList<>();
    urgenciesBySender.forEach(
        (index, urgencies) -> {
          Member sender = membership.findMember(index);
          if (sender != null) {
            waiting.add(
                new WaitingNotes(sender, urgencies.size(), Collections.frequency(urgencies, true)));
          }
        });
    waiting.sort(Comparator.comparingInt(WaitingNotes::urgentCount).reversed());
    return waiting;
  }

  /** Checks every record at the end of the step, as after a held-back note was discarded. */
  void requestSweep() {
    if (rowCount > 0) {
      scheduleSweep(0);
    }
  }

  @Override
  public int getCode() {
    return HELD_CODE;
  }

  @Override
  public @Nullable Position findPosition(byte[] key) {
    Row row = findRow(key);
    return row == null
        ? null
        : new Position(
            row.record.stream().sender(), SendOrder.NONE, row.record.requireNote().urgent());
  }

  @Override
  public byte @Nullable [] summarizeItem(byte[] key) {
    Row row = findRow(key);
    return row == null
        ? null
        : row.record
            .withNote(row.record.requireNote().withDelay(getAge(row)))
            .writeFields()
            .toByteArray();
  }

  @Override
  public boolean mergeSummary(int facility, byte[] summary) {
    InboxRecord record = InboxRecord.decode(summary);
    if (record.note() == null || record.stream().destination() != facility) {
      throw new MalformedDataException(
          "the held record of " + record.source() + " is no note for facility " + facility);
    }
    mergeRecord(record);
    return false;
  }

  /** A record has no content besides its summary. */
  @Override
  public byte @Nullable [] exportItem(byte[] key) {
    return null;
  }

  @Override
  public boolean importItem(int facility, byte[] item) {
    return true;
  }

  private void mergeRecord(InboxRecord received) {
    int sender = received.stream().sender();
    if (log.getRecords().findRecord(sender, received.messageId()) != null) {
      return;
    }
    listReferredIds(received).forEach(id -> markNote(received, id));
    Row known = getRows(sender).get(received.messageId());
    Row row = known == null ? new Row(received, clock.getAgeMicros()) : known;
    boolean hasSpace =
        listReferredIds(received).isEmpty()
            ? rowCount < MAX_COUNT && getRows(sender).size() < MAX_COUNT_PER_SENDER
            : rowCount < MAX_COUNT_WITH_REFERENCES;
    if (known != null || hasSpace) {
      NoteMetadata note =
          row.record
              .requireNote()
              .withMissingReferences(null, received.requireNote().correctedIds(), null);
      Facts facts = row.record.facts().mergeWith(received.facts());
      updateRow(known, new Row(row.record.withNote(note).withFacts(facts), row.stampMicros));
    }
  }

  /**
   * Replaces {@code previous} with {@code row}, after correcting this device's own mark. A member
   * who has lost the note, even with her disk, so ends her notice.
   */
  private void updateRow(@Nullable Row previous, Row row) {
    InboxRecord record = row.record;
    boolean heldHere = isHeldHere(record);
    long remainingMicros = computeRemainingMicros(row);
    if (remainingMicros > 0) {
      scheduleSweep(remainingMicros);
    } else if (!heldHere) {
      removeRow(record.stream().sender(), record.messageId());
      return;
    }
    if (heldHere != isHeldBy(record.facts(), selfIndex)) {
      long version = record.facts().getVersion(Fact.HELD_BY, selfIndex) + 1;
      record = record.withFacts(record.facts().withVersion(Fact.HELD_BY, selfIndex, version));
    }
    if (previous != null && record.equals(previous.record)) {
      return;
    }
    byte[] key = encodeKey(record.stream().sender(), record.messageId());
    indexRow(new Row(record, row.stampMicros));
    transaction.put(
        TABLE,
        key,
        new ByteWriter()
            .writeVarint(row.stampMicros)
            .writeBytes(record.writeFields().toByteArray())
            .toByteArray());
    if (!membership.getOwnIndexes().contains(record.stream().destination())) {
      changeLog.appendChange(new Feed(record.stream().destination(), HELD_CODE), key);
    }
  }

  private void onNoteAppended(int sender, long messageId) {
    removeRow(sender, messageId);
    for (Row row : getRows(sender).values()) {
      if (listReferredIds(row.record).contains(messageId)) {
        markNote(row.record, messageId);
      }
    }
  }

  /** States that {@code held} retracts or corrects the note with {@code messageId}. */
  private void markNote(InboxRecord held, long messageId) {
    StoredRecord stored = log.getRecords().findNote(held.stream().sender(), messageId);
    if (stored != null
        && (held.findRetractedId() != null || log.getResolver().isInScope(stored.record, held))) {
      Facts facts =
          Objects.equals(held.findRetractedId(), messageId)
              ? Facts.NONE.withVersion(
                  Fact.RETRACTED_BY, held.messageId(), held.stream().senderIncarnation())
              : Facts.NONE.withVersion(Fact.CORRECTED_BY, held.messageId(), 1);
      log.getEditor().mergeFacts(stored, facts);
    }
  }

  private static List<Long> listReferredIds(InboxRecord held) {
    Long retractedId = held.findRetractedId();
    return retractedId == null ? held.requireNote().correctedIds() : List.of(retractedId);
  }

  private static boolean isHeldBy(Facts facts, long memberIndex) {
    return facts.getVersion(Fact.HELD_BY, memberIndex) % 2 == 1;
  }

  private boolean isHeldElsewhere(Row row) {
    Facts facts = row.record.facts();
    int facility = row.record.stream().destination();
    return !isHeldHere(row.record)
        && computeRemainingMicros(row) > 0
        && membership.isRecipient(selfIndex, facility)
        && facts.listSubjects(Fact.HELD_BY).stream()
            .filter(holder -> holder != selfIndex && isHeldBy(facts, holder))
            .anyMatch(holder -> membership.isRecipient(holder.intValue(), facility));
  }

  private boolean isHeldHere(InboxRecord record) {
    ArrivedNote note = heldBack.getNotes(record.source()).get(record.sequence());
    return note != null && note.messageId() == record.messageId();
  }

  private Age getAge(Row row) {
    return row.record.requireNote().delay().add(clock.getAgeSince(row.stampMicros));
  }

  private long computeRemainingMicros(Row row) {
    return row.record.facts().getVersion(Fact.HELD_UNTIL) * Micros.SECOND
        - getAge(row).minimumMicros();
  }

  private void sweepRows() {
    nextSweepMicros = Long.MAX_VALUE;
    listRows().forEach(row -> updateRow(row, row));
  }

  private void scheduleSweep(long waitMicros) {
    nextSweepMicros = Math.min(nextSweepMicros, clock.getAgeMicros() + waitMicros);
    if (waitMicros == 0) {
      sweepTimer.scheduleAfter(0);
    } else if (nextSweepMicros > clock.getAgeMicros()) {
      sweepTimer.scheduleAtAge(nextSweepMicros);
    }
  }

  private List<Row> listRows() {
    List<Row> rows = new ArrayList<>();
    rowsBySender.values().forEach(senderRows -> rows.addAll(senderRows.values()));
    return rows;
  }

  private Map<Long, Row> getRows(int sender) {
    return rowsBySender.getOrDefault(sender, Collections.emptyMap());
  }

  private @Nullable Row findRow(byte[] key) {
    ByteReader reader = new ByteReader(key);
    return getRows(reader.readBounded(Integer.MAX_VALUE)).get(reader.readLong());
  }

  private void loadRow(ByteReader reader) {
    long stampMicros = reader.readVarint();
    clock.observeStamp(stampMicros);
    indexRow(new Row(InboxRecord.decode(reader.readBytes()), stampMicros));
  }

  private void indexRow(Row row) {
    Map<Long, Row> rows =
        rowsBySender.computeIfAbsent(row.record.stream().sender(), sender -> new TreeMap<>());
    rowCount += rows.put(row.record.messageId(), row) == null ? 1 : 0;
  }

  private void removeRow(int sender, long messageId) {
    Map<Long, Row> rows = rowsBySender.get(sender);
    if (rows != null && rows.remove(messageId) != null) {
      rowCount--;
      rowsBySender.remove(sender, Map.of());
      transaction.delete(TABLE, encodeKey(sender, messageId));
    }
  }

  private static byte[] encodeKey(int sender, long messageId) {
    return new ByteWriter().writeVarint(sender).writeLong(messageId).toByteArray();
  }
}
