package org.vikela.core.migration;

import java.util.ArrayDeque;
import java.util.Deque;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.note.ExpiryBounds;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.Predecessors;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldWriter;

/**
 * Builds the format 2 row of an outbound stream: the notes to one destination since the last that
 * was delivered, as a range for each incarnation of the sender.
 */
final class Format1Stream {
  private static final int STREAM_TAG = 1;
  private static final int CONFIRMED_TAG = 2;
  private static final int SEGMENT_TAG = 3;

  private record Range(Predecessors notes, long savedMicros) {}

  private final Deque<Range> ranges = new ArrayDeque<>();
  private boolean lastDelivered;

  /** Adds the next note of the outbox. */
  void addNote(NoteHeader header, long savedMicros, boolean delivered) {
    StreamId next = header.stream();
    StreamId last = ranges.isEmpty() ? next : getLastStream();
    if (next.destinationIncarnation() < last.destinationIncarnation()) {
      return;
    }
    if (lastDelivered
        || next.destinationIncarnation() != last.destinationIncarnation()
        || Member.getGenerationOf(next.senderIncarnation())
            != Member.getGenerationOf(last.senderIncarnation())) {
      ranges.clear();
    }
    ExpiryBounds earlier =
        ranges.isEmpty() || !next.equals(last)
            ? ExpiryBounds.NONE
            : ranges.removeLast().notes.expiries();
    if (delivered) {
      ranges.clear();
    }
    long expirySeconds = Micros.roundUpToSeconds(savedMicros) + header.getLifetimeSeconds();
    ExpiryBounds expiries = earlier.append(header.sequence(), expirySeconds);
    ranges.add(
        new Range(
            new Predecessors(
                header.getSource(), header.firstSequence(), header.sequence(), expiries),
            savedMicros));
    lastDelivered = delivered;
  }

  byte[] encode() {
    FieldWriter row =
        new FieldWriter()
            .writeBytes(STREAM_TAG, getLastStream().write(new ByteWriter()).toByteArray())
            .writeBoolean(CONFIRMED_TAG, lastDelivered);
    for (Range range : ranges) {
      ByteWriter encoded = range.notes.write(new ByteWriter()).writeVarint(range.savedMicros);
      row.writeBytes(SEGMENT_TAG, encoded.toByteArray());
    }
    return row.toByteArray();
  }

  private StreamId getLastStream() {
    return ranges.getLast().notes.source().stream();
  }
}
