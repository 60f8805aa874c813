package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.function.LongUnaryOperator;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.OwnIndexes;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.CancelledRanges;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.ExpiryBounds;
import org.vikela.core.message.note.HeaderExtension;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.PlaceholderFields;
import org.vikela.core.message.note.Predecessors;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.TableMigration;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * A sender's notes to one destination since the last that was confirmed, as a range for each epoch.
 * The next note waits for them, through restarts and fences of the sender.
 */
final class OutboundStream {
  private static final int STREAM_TAG = 1;
  private static final int CONFIRMED_TAG = 2;
  private static final int SEGMENT_TAG = 3;
  private static final int OMITTED_TAG = 4;

  /** A member gets no {@code elsewhere} entries for an incarnation that this limit drops. */
  private static final int MAX_OMITTED_INCARNATIONS = 32;

  /** One epoch's notes, with expiries on the age clock, and when the last of them was saved. */
  private record Segment(Predecessors notes, long savedMicros) {}

  /** Oldest first. All are for one incarnation of the destination. */
  private final List<Segment> segments = new ArrayList<>();

  /** For each incarnation of the sender, the last epoch that left {@link #segments}. */
  private final List<Predecessors> omitted = new ArrayList<>();

  /** Whether the last note is confirmed. Its segment stays, as it holds the next sequence. */
  private boolean confirmed;

  private CancelledRanges cancelled = CancelledRanges.NONE;

  static OutboundStream load(Transaction transaction, int destination) {
    OutboundStream loaded = new OutboundStream();
    byte[] row =
        transaction.get(MessageTables.OUTBOUND_STREAM, MessageTables.encodeKey(destination));
    if (row != null) {
      FieldReader fields = new FieldReader(row);
      StreamId stream = StreamId.read(fields.getSection(STREAM_TAG));
      loaded.confirmed = fields.getBoolean(CONFIRMED_TAG);
      loaded.cancelled = CancelledRanges.readFields(row, stream);
      for (byte[] epoch : fields.listBytes(OMITTED_TAG)) {
        loaded.omitted.add(Predecessors.read(new ByteReader(epoch), stream));
      }
      for (byte[] segment : fields.listBytes(SEGMENT_TAG)) {
        ByteReader reader = new ByteReader(segment);
        loaded.segments.add(new Segment(Predecessors.read(reader, stream), reader.readVarint()));
      }
    }
    return loaded;
  }

  /**
   * Adds a stored note to its stream in {@code streams}. Replaying the outbox rebuilds them all.
   */
  static void replayNote(Map<Integer, OutboundStream> streams, SentNote note) {
    OutboundStream stream =
        streams.computeIfAbsent(
            note.header().stream().destination(), destination -> new OutboundStream());
    stream.appendNote(note.header(), note.getSavedMicros());
    if (note.state() == OutboxState.DELIVERED) {
      stream.confirmNote(note.header());
    } else if (note.state() == OutboxState.CANCELLED) {
      stream.cancelNote(note.header());
    }
  }

  /** Ends the streams that this device sent under a former index. */
  static void deleteFormerStreams(Transaction transaction, OwnIndexes ownIndexes) {
    if (ownIndexes.former().isEmpty()) {
      return;
    }
    transaction
        .getCommitted()
        .scan(
            MessageTables.OUTBOUND_STREAM,
            (key, row) -> {
              if (StreamId.read(new FieldReader(row).getSection(STREAM_TAG)).sender()
                  != ownIndexes.current()) {
                transaction.delete(MessageTables.OUTBOUND_STREAM, key);
              }
            });
  }

  /** Stores a stream that has had a note. */
  void save(TableMigration.RowWriter target) {
    StreamId stream = getLastNotes().source().stream();
    FieldWriter row =
        new FieldWriter()
            .writeBytes(STREAM_TAG, stream.write(new ByteWriter()).toByteArray())
            .writeBoolean(CONFIRMED_TAG, confirmed);
    segments.forEach(
        segment ->
            row.writeBytes(
                SEGMENT_TAG,
                segment
                    .notes
                    .write(new ByteWriter())
                    .writeVarint(segment.savedMicros)
                    .toByteArray()));
    omitted.forEach(
        epoch -> row.writeBytes(OMITTED_TAG, epoch.write(new ByteWriter()).toByteArray()));
    target.put(
        MessageTables.OUTBOUND_STREAM,
        MessageTables.encodeKey(stream.destination()),
        cancelled.appendFields(row.toByteArray()));
  }

  /** Returns the incarnation that the last note was for, or 0 if there was none. */
  long getDestinationIncarnation() {
    return segments.isEmpty() ? 0 : getLastNotes().source().stream().destinationIncarnation();
  }

  /** Numbering starts at 1 in each incarnation of the sender. */
  long getNextSequence(long senderIncarnation) {
    return segments.isEmpty()
            || getLastNotes().source().stream().senderIncarnation() != senderIncarnation
        ? 1
        : getLastNotes().lastSequence() + 1;
  }

  /** Returns the header of the next note of {@code source}, without its earlier epochs. */
  NoteHeader createHeader(
      EpochStream source, long sequence, Priority priority, int ttlSeconds, long savedMicros) {
    boolean continues = !segments.isEmpty() && getLastNotes().source().equals(source);
    return new NoteHeader(
        source.stream(),
        source.epoch(),
        sequence,
        continues ? getLastNotes().firstSequence() : sequence,
        priority,
        ttlSeconds,
        continues && !confirmed
            ? getLastNotes().expiries().shiftOrigin(savedMicros / Micros.SECOND)
            : ExpiryBounds.NONE,
        HeaderExtension.NONE);
  }

  /**
   * Adds its earlier epochs and the cancellations to the header of a note that has been appended.
   *
   * @param provenOutageSeconds the outages between a value of the age clock and the note's creation
   */
  NoteHeader addEarlierEpochs(
      NoteHeader header, long savedMicros, LongUnaryOperator provenOutageSeconds) {
    List<Predecessors> earlierEpochs = new ArrayList<>();
    for (Segment segment : segments.subList(0, Math.max(0, findSegmentIndex(header)))) {
      long originSeconds =
          savedMicros / Micros.SECOND + provenOutageSeconds.applyAsLong(segment.savedMicros);
      earlierEpochs.add(
          segment.notes.withExpiries(segment.notes.expiries().shiftOrigin(originSeconds)));
    }
    return header.withExtension(
        new HeaderExtension(
            cancelled.appendFields(HeaderExtension.ofEarlierEpochs(earlierEpochs).fields())));
  }

  /** Adds what a member needs for the entries of the epochs that {@code header} does not list. */
  NoteHeader addOmittedEpochs(NoteHeader header) {
    return findSegmentIndex(header) < 0
        ? header
        : header.withExtension(header.extension().addOmittedEpochs(omitted));
  }

  void appendNote(NoteHeader header, long savedMicros) {
    StreamId stream = header.stream();
    // A generation, unlike an incarnation, falls again if a cut voids a replacement.
    if (stream.destinationIncarnation() < getDestinationIncarnation()
        && Member.getGenerationOf(stream.destinationIncarnation())
            == Member.getGenerationOf(getDestinationIncarnation())) {
      return;
    }
    ExpiryBounds expiries = ExpiryBounds.NONE;
    if (!segments.isEmpty() && !isContinuedBy(stream)) {
      segments.clear();
      omitted.clear();
      cancelled = CancelledRanges.NONE;
    } else if (confirmed && !getLastNotes().source().equals(header.getSource())) {
      omitSegments(segments.size());
    } else if (confirmed) {
      segments.clear();
    } else if (!segments.isEmpty() && getLastNotes().source().equals(header.getSource())) {
      expiries = segments.remove(segments.size() - 1).notes.expiries();
    }
    confirmed = false;
    expiries =
        expiries.append(
            header.sequence(), Micros.roundUpToSeconds(savedMicros) + header.getLifetimeSeconds());
    segments.add(
        new Segment(
            new Predecessors(
                header.getSource(), header.firstSequence(), header.sequence(), expiries),
            savedMicros));
    if (segments.size() > HeaderExtension.MAX_EARLIER_EPOCHS) {
      dropOldestSegment();
    }
  }

  /**
   * Forgets the epochs that a delivered note has waited for, and returns whether anything changed.
   */
  boolean confirmNote(NoteHeader header) {
    int index = findSegmentIndex(header);
    if (index < 0 || confirmed) {
      return false;
    }
    boolean endsSegment = header.sequence() == segments.get(index).notes.lastSequence();
    confirmed = endsSegment && index == segments.size() - 1;
    int droppedCount = endsSegment && !confirmed ? index + 1 : index;
    omitSegments(droppedCount);
    return confirmed || droppedCount > 0;
  }

  /** Makes later headers state the cancellation, unless the destination has been reset since. */
  void cancelNote(NoteHeader header) {
    if (findSegmentIndex(header) >= 0) {
      cancelled = cancelled.addRange(header.getSource(), header.sequence(), header.sequence());
    }
  }

  boolean containsEpochOf(NoteHeader header) {
    return findSegmentIndex(header) >= 0;
  }

  /**
   * Returns whether the note with {@code header}, or a later one of its stream, is not cancelled.
   */
  boolean hasUncancelledNoteFrom(NoteHeader header) {
    int index = findSegmentIndex(header);
    return index >= 0
        && segments.subList(index, segments.size()).stream()
            .map(Segment::notes)
            .filter(notes -> notes.source().stream().equals(header.stream()))
            .anyMatch(
                notes ->
                    cancelled.skipCancelled(
                            notes.source(), Math.max(header.sequence(), notes.firstSequence()))
                        <= notes.lastSequence());
  }

  /** Removes the expiry of the cancelled note with {@code header} from the bounds. */
  void removeExpiry(NoteHeader header, long savedMicros) {
    int index = findSegmentIndex(header);
    if (index >= 0) {
      Segment segment = segments.get(index);
      ExpiryBounds earlier = header.predecessors().shiftOrigin(-(savedMicros / Micros.SECOND));
      ExpiryBounds expiries = segment.notes.expiries().removeNote(header.sequence(), earlier);
      segments.set(index, new Segment(segment.notes.withExpiries(expiries), segment.savedMicros));
    }
  }

  /** Returns the positions after {@code receipted} that are not {@code pending}. */
  CancelledRanges listFinished(SendOrder receipted, NavigableSet<SendOrder> pending) {
    CancelledRanges finished = CancelledRanges.NONE;
    for (Segment segment : segments) {
      Predecessors notes = segment.notes;
      StreamId stream = notes.source().stream();
      long first = Math.max(notes.firstSequence(), receipted.getLastSequenceIn(notes) + 1);
      while (first <= notes.lastSequence()) {
        SendOrder next = pending.ceiling(SendOrder.of(stream, first));
        long last =
            next == null || next.isAfter(SendOrder.of(stream, notes.lastSequence()))
                ? notes.lastSequence()
                : next.sequence() - 1;
        if (first <= last) {
          finished = finished.addRange(notes.source(), first, last);
        }
        first = last + 2;
      }
    }
    return finished;
  }

  /** Returns the header of a placeholder that precedes every note of the last incarnation. */
  NoteHeader createNoticeHeader() {
    EpochStream source = getLastNotes().source();
    long sequence = PlaceholderFields.EXPIRY_NOTICE_SEQUENCE;
    return new NoteHeader(
        source.stream(),
        source.epoch(),
        sequence,
        sequence,
        Priority.ROUTINE,
        0,
        ExpiryBounds.NONE,
        new HeaderExtension(
            cancelled.addRange(source, sequence, sequence).appendFields(new byte[0])));
  }

  /** The next segment's notes wait for the dropped ones, so its bounds must cover those too. */
  private void dropOldestSegment() {
    long droppedSeconds = segments.get(0).notes.expiries().getExpirySeconds(0);
    omitSegments(1);
    Segment next = segments.get(0);
    long expirySeconds = Math.max(droppedSeconds, next.notes.expiries().getExpirySeconds(0));
    segments.set(
        0,
        new Segment(
            next.notes.withExpiries(
                ExpiryBounds.NONE.append(next.notes.lastSequence(), expirySeconds)),
            next.savedMicros));
  }

  private void omitSegments(int count) {
    for (int index = 0; index < count; index++) {
      Predecessors notes = segments.remove(0).notes;
      omitted.removeIf(epoch -> epoch.source().stream().equals(notes.source().stream()));
      omitted.add(notes.withExpiries(ExpiryBounds.NONE));
      if (omitted.size() > MAX_OMITTED_INCARNATIONS) {
        // A member or a restored destination can be any number of notes behind, so cancellations
        // stay as long as their incarnation.
        StreamId dropped = omitted.remove(0).source().stream();
        cancelled = cancelled.filterRanges(range -> !range.source().stream().equals(dropped));
      }
    }
  }

  private boolean isContinuedBy(StreamId next) {
    StreamId last = getLastNotes().source().stream();
    return last.sender() == next.sender()
        && last.destinationIncarnation() == next.destinationIncarnation()
        && Member.getGenerationOf(last.senderIncarnation())
            == Member.getGenerationOf(next.senderIncarnation());
  }

  private int findSegmentIndex(NoteHeader header) {
    int index = segments.size() - 1;
    while (index >= 0 && !segments.get(index).notes.source().equals(header.getSource())) {
      index--;
    }
    return index;
  }

  private Predecessors getLastNotes() {
    return segments.get(segments.size() - 1).notes;
  }
}
