package org.vikela.core.message.exchange;

import java.util.Arrays;
import java.util.List;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.ExpiryBounds;
import org.vikela.core.message.note.HeaderExtension;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Encodes each header against the previous one. A byte of flags selects the fields that differ from
 * their prediction. Notes are sent in stream order, so most headers take 2 to 7 bytes.
 *
 * <p>The fields follow in the order of their flags. The prediction is the previous note's stream,
 * epoch and first sequence, its sequence plus 1, the time to live of the previous note of the same
 * priority (at first the default), no bounds and no extension.
 */
final class HeaderDeltaCodec {
  private static final int URGENT_FLAG = 1;
  private static final int DESTINATION_FLAG = 1 << 1;
  private static final int SENDER_FLAG = 1 << 2;

  /** A byte follows, whose flags select the fields that change when an end restarts. */
  private static final int SOURCE_FLAG = 1 << 3;

  private static final int SEQUENCE_FLAG = 1 << 4;
  private static final int TTL_FLAG = 1 << 5;

  /** There is one bound, and it ends at the note's direct predecessor. */
  private static final int SINGLE_BOUND_FLAG = 1 << 6;

  private static final int BOUNDS_FLAG = 1 << 7;

  private static final int INCARNATIONS_FLAG = 1;
  private static final int EPOCH_FLAG = 1 << 1;
  private static final int FIRST_SEQUENCE_FLAG = 1 << 2;
  private static final int EXTENSION_FLAG = 1 << 3;

  private NoteHeader previous =
      new NoteHeader(
          new StreamId(0, 1, 0, 1),
          Epochs.NONE,
          0,
          1,
          Priority.ROUTINE,
          0,
          ExpiryBounds.NONE,
          HeaderExtension.NONE);

  /** The last time to live of each priority, by ordinal. */
  private final int[] ttlsSeconds =
      Arrays.stream(Priority.values())
          .mapToInt(priority -> (int) (priority.getDefaultTtlMicros() / Micros.SECOND))
          .toArray();

  void writeHeader(ByteWriter writer, NoteHeader header) {
    StreamId stream = header.stream();
    int flags = computeFlags(header);
    writer.writeByte(flags);
    if ((flags & DESTINATION_FLAG) != 0) {
      writer.writeVarint(stream.destination());
    }
    if ((flags & SENDER_FLAG) != 0) {
      writer.writeVarint(stream.sender());
    }
    if ((flags & SOURCE_FLAG) != 0) {
      writeSource(writer, header);
    }
    if ((flags & SEQUENCE_FLAG) != 0) {
      writer.writeVarint(header.sequence());
    }
    if ((flags & TTL_FLAG) != 0) {
      writer.writeVarint(header.ttlSeconds());
    }
    if ((flags & SINGLE_BOUND_FLAG) != 0) {
      writer.writeVarint(header.predecessors().steps().get(0).expirySeconds());
    } else if ((flags & BOUNDS_FLAG) != 0) {
      header.predecessors().write(writer, header.sequence());
    }
    recordHeader(header);
  }

  /** Returns a header whose limits are not checked yet; decoding the sealed note does that. */
  NoteHeader readHeader(ByteReader reader) {
    StreamId last = previous.stream();
    int flags = reader.readByte();
    Priority priority = (flags & URGENT_FLAG) != 0 ? Priority.URGENT : Priority.ROUTINE;
    int destination = readField(reader, flags & DESTINATION_FLAG, last.destination());
    int sender = readField(reader, flags & SENDER_FLAG, last.sender());
    int sourceFlags = (flags & SOURCE_FLAG) != 0 ? reader.readByte() : 0;
    boolean fenced = (sourceFlags & INCARNATIONS_FLAG) != 0;
    StreamId stream =
        new StreamId(
            sender,
            fenced ? reader.readVarint() : last.senderIncarnation(),
            destination,
            fenced ? reader.readVarint() : last.destinationIncarnation());
    long epoch =
        (sourceFlags & EPOCH_FLAG) != 0 ? reader.readFixed(Epochs.BYTES) : previous.epoch();
    long firstSequence =
        (sourceFlags & FIRST_SEQUENCE_FLAG) != 0 ? reader.readVarint() : previous.firstSequence();
    HeaderExtension extension =
        (sourceFlags & EXTENSION_FLAG) != 0 ? HeaderExtension.read(reader) : HeaderExtension.NONE;
    long sequence =
        (flags & SEQUENCE_FLAG) != 0
            ? reader.readBounded(Integer.MAX_VALUE)
            : previous.sequence() + 1;
    int ttlSeconds = readField(reader, flags & TTL_FLAG, ttlsSeconds[priority.ordinal()]);
    recordHeader(
        new NoteHeader(
            stream,
            epoch,
            sequence,
            firstSequence,
            priority,
            ttlSeconds,
            readBounds(reader, flags, sequence),
            extension));
    return previous;
  }

  private int computeFlags(NoteHeader header) {
    StreamId stream = header.stream();
    StreamId last = previous.stream();

    List<ExpiryBounds.Step> steps = header.predecessors().steps();
    boolean singleBound = steps.size() == 1 && steps.get(0).lastSequence() == header.sequence() - 1;
    return (header.priority() == Priority.URGENT ? URGENT_FLAG : 0)
        | (stream.destination() != last.destination() ? DESTINATION_FLAG : 0)
        | (stream.sender() != last.sender() ? SENDER_FLAG : 0)
        | (computeSourceFlags(header) != 0 ? SOURCE_FLAG : 0)
        | (header.sequence() != previous.sequence() + 1 ? SEQUENCE_FLAG : 0)
        | (header.ttlSeconds() != ttlsSeconds[header.priority().ordinal()] ? TTL_FLAG : 0)
        | (singleBound ? SINGLE_BOUND_FLAG : 0)
        | (singleBound || steps.isEmpty() ? 0 : BOUNDS_FLAG);
  }

  private int computeSourceFlags(NoteHeader header) {
    StreamId last = previous.stream();
    boolean fenced =
        header.stream().senderIncarnation() != last.senderIncarnation()
            || header.stream().destinationIncarnation() != last.destinationIncarnation();
    return (fenced ? INCARNATIONS_FLAG : 0)
        | (header.epoch() != previous.epoch() ? EPOCH_FLAG : 0)
        | (header.firstSequence() != previous.firstSequence() ? FIRST_SEQUENCE_FLAG : 0)
        | (header.extension().isEmpty() ? 0 : EXTENSION_FLAG);
  }

  private void writeSource(ByteWriter writer, NoteHeader header) {
    int flags = computeSourceFlags(header);
    writer.writeByte(flags);
    if ((flags & INCARNATIONS_FLAG) != 0) {
      writer
          .writeVarint(header.stream().senderIncarnation())
          .writeVarint(header.stream().destinationIncarnation());
    }
    if ((flags & EPOCH_FLAG) != 0) {
      writer.writeFixed(header.epoch(), Epochs.BYTES);
    }
    if ((flags & FIRST_SEQUENCE_FLAG) != 0) {
      writer.writeVarint(header.firstSequence());
    }
    if ((flags & EXTENSION_FLAG) != 0) {
      writer.writeBytes(header.extension().fields());
    }
  }

  private void recordHeader(NoteHeader header) {
    previous = header;
    ttlsSeconds[header.priority().ordinal()] = header.ttlSeconds();
  }

  private static int readField(ByteReader reader, int flag, int predicted) {
    return flag != 0 ? reader.readBounded(Integer.MAX_VALUE) : predicted;
  }

  private static ExpiryBounds readBounds(ByteReader reader, int flags, long sequence) {
    if ((flags & SINGLE_BOUND_FLAG) != 0) {
      return ExpiryBounds.NONE.append(sequence - 1, reader.readBounded(Integer.MAX_VALUE));
    }
    return (flags & BOUNDS_FLAG) != 0 ? ExpiryBounds.read(reader, sequence) : ExpiryBounds.NONE;
  }
}
