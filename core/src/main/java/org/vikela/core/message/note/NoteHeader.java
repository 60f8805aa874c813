package org.vikela.core.message.note;

import java.util.List;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * What carriers can read about a note. It is associated data of the encryption, so the destination
 * detects any change.
 *
 * <p>The encoding is varints: sender, its incarnation, destination, its incarnation, sequence; a 0,
 * the 6-byte epoch and the length-prefixed extension, all three absent in version 1; the first
 * sequence; twice the time to live, plus 1 if urgent; and the {@link ExpiryBounds}.
 *
 * @param epoch the sender's epoch; {@link Epochs#NONE} in a note of version 1
 * @param firstSequence the sequence of the stream's first note in that epoch
 * @param predecessors when the epoch's earlier notes expire, counted from this note's creation
 */
public record NoteHeader(
    StreamId stream,
    long epoch,
    long sequence,
    long firstSequence,
    Priority priority,
    int ttlSeconds,
    ExpiryBounds predecessors,
    HeaderExtension extension) {
  private static final int MAX_TTL_SECONDS = (int) (NoteRequest.MAX_TTL_MICROS / Micros.SECOND);

  /** Covers the time between the clock reading of a send and the end of its commit. */
  private static final int EXPIRY_MARGIN_SECONDS = 1;

  /** Stands where version 1 has its first sequence, which is positive. */
  private static final int VERSION_2_MARKER = 0;

  public static NoteHeader read(ByteReader reader) {
    StreamId stream = StreamId.read(reader);
    int sequence = reader.readBounded(Integer.MAX_VALUE);
    int firstSequence = reader.readBounded(sequence);
    long epoch = Epochs.NONE;
    HeaderExtension extension = HeaderExtension.NONE;
    if (firstSequence == VERSION_2_MARKER) {
      epoch = reader.readFixed(Epochs.BYTES);
      extension = HeaderExtension.read(reader);
      firstSequence = reader.readBounded(sequence);
    }
    int ttlAndUrgency = reader.readBounded((MAX_TTL_SECONDS << 1) | 1);
    Priority priority = (ttlAndUrgency & 1) != 0 ? Priority.URGENT : Priority.ROUTINE;
    return new NoteHeader(
        stream,
        epoch,
        sequence,
        firstSequence,
        priority,
        ttlAndUrgency >>> 1,
        ExpiryBounds.read(reader, sequence),
        extension);
  }

  public ByteWriter write(ByteWriter writer) {
    stream.write(writer).writeVarint(sequence);
    if (epoch != Epochs.NONE || !extension.isEmpty() || firstSequence == VERSION_2_MARKER) {
      writer
          .writeVarint(VERSION_2_MARKER)
          .writeFixed(epoch, Epochs.BYTES)
          .writeBytes(extension.fields());
    }
    writer
        .writeVarint(firstSequence)
        .writeVarint(((long) ttlSeconds << 1) | (priority == Priority.URGENT ? 1 : 0));
    return predecessors.write(writer, sequence);
  }

  /** Returns the age at which the note has expired. */
  public int getLifetimeSeconds() {
    return ttlSeconds + EXPIRY_MARGIN_SECONDS;
  }

  /**
   * Returns whether the note is in no stream. It holds a status, or a {@link Fragment} whose index
   * is its sequence.
   */
  public boolean isFragment() {
    return extension.marksFragment();
  }

  /** Returns whether the note holds the status of a note that went the other way. */
  public boolean isStatus() {
    return extension.marksStatus();
  }

  /** Returns whether the note holds a {@link Fragment}. */
  public boolean isAttachment() {
    return isFragment() && !isStatus();
  }

  public EpochStream getSource() {
    return new EpochStream(stream, epoch);
  }

  public NoteHeader withExtension(HeaderExtension nextExtension) {
    return new NoteHeader(
        stream, epoch, sequence, firstSequence, priority, ttlSeconds, predecessors, nextExtension);
  }

  /**
   * Returns the notes that this one waits for, in send order; the last range is of its own epoch.
   *
   * @throws MalformedDataException if the extension is malformed, or names another handset's notes
   */
  public List<Predecessors> listPredecessors() {
    return addOwnEpoch(extension.listEarlierEpochs(stream));
  }

  /** Returns the omitted epochs that the header states, followed by {@link #listPredecessors}. */
  public List<Predecessors> listStatedRanges() {
    List<Predecessors> ranges = extension.listOmittedEpochs(stream);
    ranges.addAll(extension.listEarlierEpochs(stream));
    return addOwnEpoch(ranges);
  }

  private List<Predecessors> addOwnEpoch(List<Predecessors> ranges) {
    for (Predecessors range : ranges) {
      if (range.source().equals(getSource())
          || Member.getGenerationOf(range.source().stream().senderIncarnation())
              != Member.getGenerationOf(stream.senderIncarnation())) {
        throw new MalformedDataException(range.source() + " is no earlier epoch of " + getSource());
      }
    }
    ranges.add(new Predecessors(getSource(), firstSequence, sequence - 1, predecessors));
    return ranges;
  }
}
