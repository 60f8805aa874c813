package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.List;
import java.util.ListIterator;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.message.note.Coverage;
import org.vikela.core.message.note.SequenceRanges;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The positions of one stream, up to its last entry, whose notes an inbox does not have whole. */
final class MissingSequences {
  /** Beyond this count, the two oldest ranges are joined. */
  private static final int MAX_RANGE_COUNT = 1_024;

  /** Bounds the reads for the notes that stay incomplete. */
  private static final int MAX_INCOMPLETE_CHECKS = 16;

  /**
   * Missing positions.
   *
   * @param epoch {@link Epochs#NONE} if it is unknown
   * @param incompleteIndex the inbox index of a note that lacks a part, or 0
   */
  private record Range(long epoch, long first, long last, long incompleteIndex) {}

  private final List<Range> ranges = new ArrayList<>();
  private long lastSequence;

  /** The note with the highest sequence, which is 0 if there is none. */
  private long anchorSequence;

  private long anchorId;

  static MissingSequences read(ByteReader reader) {
    MissingSequences missing = new MissingSequences();
    missing.lastSequence = reader.readVarint();
    missing.anchorSequence = reader.readVarint();
    missing.anchorId = reader.readLong();
    for (long count = reader.readVarint(); count > 0; count--) {
      missing.ranges.add(
          new Range(
              reader.readVarint(), reader.readVarint(), reader.readVarint(), reader.readVarint()));
    }
    return missing;
  }

  void write(ByteWriter writer) {
    writer.writeVarint(lastSequence).writeVarint(anchorSequence).writeLong(anchorId);
    writer.writeVarint(ranges.size());
    for (Range range : ranges) {
      writer.writeVarint(range.epoch).writeVarint(range.first).writeVarint(range.last);
      writer.writeVarint(range.incompleteIndex);
    }
  }

  /** Adds a gap or an {@code elsewhere} entry. */
  void addGap(InboxRecord gap) {
    advanceTo(gap);
    addRange(new Range(gap.source().epoch(), gap.sequence(), gap.lastSequence(), 0));
  }

  /** {@code incompleteIndex} is the note's inbox index if it lacks a part, and otherwise 0. */
  void addNote(InboxRecord note, long incompleteIndex) {
    long sequence = note.sequence();
    long epoch = note.source().epoch();
    if (sequence <= lastSequence) {
      removePosition(epoch, sequence);
    }
    advanceTo(note);
    if (incompleteIndex > 0) {
      addRange(new Range(epoch, sequence, sequence, incompleteIndex));
    }
    if (sequence >= anchorSequence) {
      anchorSequence = sequence;
      anchorId = note.messageId();
    }
  }

  /** Removes the notes whose inbox indexes pass {@code isWhole}, and returns whether any did. */
  boolean removeCompleted(LongPredicate isWhole) {
    int previousCount = ranges.size();
    int checkCount = 0;
    for (int offset = previousCount - 1;
        offset >= 0 && checkCount < MAX_INCOMPLETE_CHECKS;
        offset--) {
      long index = ranges.get(offset).incompleteIndex;
      if (index > 0 && isWhole.test(index)) {
        ranges.remove(offset);
      } else if (index > 0) {
        checkCount++;
      }
    }
    return ranges.size() < previousCount;
  }

  SequenceRanges toRanges() {
    SequenceRanges sequences = new SequenceRanges();
    ranges.forEach(range -> sequences.addRange(range.first, range.last));
    return sequences;
  }

  /** Returns the coverage up to the stream's last note, if it has one. */
  Optional<Coverage> findCoverage(long destinationIncarnation, long receiptSequence) {
    Coverage.Anchor anchor = new Coverage.Anchor(anchorId, destinationIncarnation);
    return anchorSequence == 0
        ? Optional.empty()
        : Optional.of(Coverage.create(anchor, anchorSequence, toRanges(), receiptSequence));
  }

  /** A position with no entry is cancelled, or damage has destroyed its record. */
  private void advanceTo(InboxRecord record) {
    if (record.sequence() > lastSequence + 1) {
      addRange(new Range(Epochs.NONE, lastSequence + 1, record.sequence() - 1, 0));
    }
    lastSequence = Math.max(lastSequence, record.lastSequence());
  }

  private void removePosition(long epoch, long sequence) {
    for (ListIterator<Range> iterator = ranges.listIterator(); iterator.hasNext(); ) {
      Range range = iterator.next();
      if (range.first <= sequence
          && sequence <= range.last
          && range.incompleteIndex == 0
          && (range.epoch == epoch || range.epoch == Epochs.NONE)) {
        iterator.remove();
        if (range.first < sequence) {
          iterator.add(new Range(range.epoch, range.first, sequence - 1, 0));
        }
        if (sequence < range.last) {
          iterator.add(new Range(range.epoch, sequence + 1, range.last, 0));
        }
      }
    }
    limitRanges();
  }

  private void addRange(Range range) {
    ranges.add(range);
    limitRanges();
  }

  private void limitRanges() {
    while (ranges.size() > MAX_RANGE_COUNT) {
      Range oldest = ranges.remove(0);
      Range next = ranges.get(0);
      ranges.set(
          0,
          new Range(
              Epochs.NONE,
              Math.min(oldest.first, next.first),
              Math.max(oldest.last, next.last),
              0));
    }
  }
}
