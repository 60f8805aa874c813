package org.vikela.core.message.note;

import org.vikela.core.kernel.Epochs;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The notes of one epoch that a later note waits for.
 *
 * @param firstSequence the epoch's first sequence; the range is empty if it is above {@code
 *     lastSequence}
 * @param expiries when they expire, counted from the creation of the note that waits
 */
public record Predecessors(
    EpochStream source, long firstSequence, long lastSequence, ExpiryBounds expiries) {
  /** Reads predecessors of a note in {@code stream}. */
  public static Predecessors read(ByteReader reader, StreamId stream) {
    StreamId earlier =
        new StreamId(
            stream.sender(),
            reader.readVarint(),
            stream.destination(),
            stream.destinationIncarnation());
    EpochStream source = new EpochStream(earlier, reader.readFixed(Epochs.BYTES));
    int lastSequence = reader.readBounded(Integer.MAX_VALUE);
    return new Predecessors(
        source,
        lastSequence - reader.readBounded(lastSequence),
        lastSequence,
        ExpiryBounds.read(reader, lastSequence + 1L));
  }

  public ByteWriter write(ByteWriter writer) {
    writer
        .writeVarint(source.stream().senderIncarnation())
        .writeFixed(source.epoch(), Epochs.BYTES);
    return expiries.write(
        writer.writeVarint(lastSequence).writeVarint(lastSequence - firstSequence),
        lastSequence + 1);
  }

  public Predecessors withExpiries(ExpiryBounds nextExpiries) {
    return new Predecessors(source, firstSequence, lastSequence, nextExpiries);
  }
}
