package org.vikela.core.message.note;

import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What carriers can read about a note. It is associated data of the encryption, so the destination
 * detects any change.
 *
 * @param firstSequence the sequence of the stream's first note
 * @param predecessors when earlier notes expire, counted from this note's creation
 */
public record NoteHeader(
    StreamId stream,
    long sequence,
    long firstSequence,
    Priority priority,
    int ttlSeconds,
    ExpiryBounds predecessors) {
  private static final int MAX_TTL_SECONDS = (int) (NoteRequest.MAX_TTL_MICROS / Micros.SECOND);

  /** Covers the time between the clock reading of a send and the end of its commit. */
  private static final int EXPIRY_MARGIN_SECONDS = 1;

  public static NoteHeader read(ByteReader reader) {
    StreamId stream = StreamId.read(reader);
    int sequence = reader.readBounded(Integer.MAX_VALUE);
    int firstSequence = reader.readBounded(sequence);
    int ttlAndUrgency = reader.readBounded((MAX_TTL_SECONDS << 1) | 1);
    Priority priority = (ttlAndUrgency & 1) != 0 ? Priority.URGENT : Priority.ROUTINE;
    return new NoteHeader(
        stream,
        sequence,
        firstSequence,
        priority,
        ttlAndUrgency >>> 1,
        ExpiryBounds.read(reader, sequence));
  }

  public ByteWriter write(ByteWriter writer) {
    stream.write(writer).writeVarint(sequence).writeVarint(firstSequence);
    writer.writeVarint(((long) ttlSeconds << 1) | (priority == Priority.URGENT ? 1 : 0));
    return predecessors.write(writer, sequence);
  }

  /** Returns the age at which the note has expired. */
  public int getLifetimeSeconds() {
    return ttlSeconds + EXPIRY_MARGIN_SECONDS;
  }
}
