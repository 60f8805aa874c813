package org.vikela.core.message.note;

import org.vikela.core.kernel.Epochs;
import org.vikela.core.wire.ByteWriter;

/**
 * The part of a stream that one epoch of its sender wrote. Sequences continue from epoch to epoch,
 * but only within one are they unique: a restored or copied sender repeats them.
 */
public record EpochStream(StreamId stream, long epoch) implements Comparable<EpochStream> {
  /** Returns the key of the destination's cursor. */
  public byte[] encodeKey() {
    return writeKey().toByteArray();
  }

  /** Returns the key under which the destination stores the note with {@code sequence}. */
  public byte[] encodeNoteKey(long sequence) {
    return writeKey().writeInt((int) sequence).toByteArray();
  }

  @Override
  public int compareTo(EpochStream other) {
    int order = stream.compareTo(other.stream);
    return order != 0 ? order : Long.compare(epoch, other.epoch);
  }

  private ByteWriter writeKey() {
    ByteWriter key = stream.write(new ByteWriter());
    return epoch == Epochs.NONE ? key : key.writeFixed(epoch, Epochs.BYTES);
  }
}
