package org.vikela.core.message.outbox;

import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.note.ExpiryBounds;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A sender's position in its stream to one destination.
 *
 * @param expiries when its notes expire, in seconds on this device's age clock
 */
record OutboundStream(StreamId id, long firstSequence, long nextSequence, ExpiryBounds expiries) {
  /**
   * Continues the stored stream. A new sender incarnation starts at sequence 1; a new destination
   * incarnation keeps the numbering and waits for no earlier note.
   */
  static OutboundStream load(Transaction transaction, StreamId current) {
    byte[] row = transaction.get(MessageTables.OUTBOUND_STREAM, encodeKey(current));
    if (row == null) {
      return new OutboundStream(current, 1, 1, ExpiryBounds.NONE);
    }
    ByteReader reader = new ByteReader(row);
    StreamId id = StreamId.read(reader);
    long firstSequence = reader.readVarint();
    long nextSequence = reader.readVarint();
    OutboundStream stored =
        new OutboundStream(
            id, firstSequence, nextSequence, ExpiryBounds.read(reader, nextSequence));
    if (stored.id.senderIncarnation() != current.senderIncarnation()) {
      return new OutboundStream(current, 1, 1, ExpiryBounds.NONE);
    }
    return stored.id.destinationIncarnation() < current.destinationIncarnation()
        ? new OutboundStream(current, stored.nextSequence, stored.nextSequence, ExpiryBounds.NONE)
        : stored;
  }

  /** Returns the stream after every earlier note is known to be delivered or expired. */
  OutboundStream clearExpiries() {
    return new OutboundStream(id, firstSequence, nextSequence, ExpiryBounds.NONE);
  }

  NoteHeader createHeader(NoteRequest request, long nowMicros) {
    return new NoteHeader(
        id,
        nextSequence,
        firstSequence,
        request.priority(),
        (int) roundUpToSeconds(request.ttlMicros()),
        expiries.shiftOrigin(nowMicros / Micros.SECOND));
  }

  /** Stores the position after a note that expires at {@code expiryMicros}. */
  void advance(Transaction transaction, long expiryMicros) {
    ByteWriter row = id.write(new ByteWriter()).writeVarint(firstSequence);
    row.writeVarint(nextSequence + 1);
    expiries.append(nextSequence, roundUpToSeconds(expiryMicros)).write(row, nextSequence + 1);
    transaction.put(MessageTables.OUTBOUND_STREAM, encodeKey(id), row.toByteArray());
  }

  static long roundUpToSeconds(long micros) {
    return (micros + Micros.SECOND - 1) / Micros.SECOND;
  }

  private static byte[] encodeKey(StreamId stream) {
    return MessageTables.encodeKey(stream.destination());
  }
}
