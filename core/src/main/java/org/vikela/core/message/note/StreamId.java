package org.vikela.core.message.note;

import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The two ends, as roster indexes and incarnations, between which notes are ordered. */
public record StreamId(
    int sender, long senderIncarnation, int destination, long destinationIncarnation)
    implements Comparable<StreamId> {
  public static StreamId read(ByteReader reader) {
    return new StreamId(
        reader.readBounded(Member.MAX_VERSION),
        reader.readVarint(),
        reader.readBounded(Member.MAX_VERSION),
        reader.readVarint());
  }

  public ByteWriter write(ByteWriter writer) {
    writer.writeVarint(sender).writeVarint(senderIncarnation);
    return writer.writeVarint(destination).writeVarint(destinationIncarnation);
  }

  /** Orders by destination first. */
  @Override
  public int compareTo(StreamId other) {
    if (destination != other.destination) {
      return Integer.compare(destination, other.destination);
    }
    if (sender != other.sender) {
      return Integer.compare(sender, other.sender);
    }
    return senderIncarnation != other.senderIncarnation
        ? Long.compare(senderIncarnation, other.senderIncarnation)
        : Long.compare(destinationIncarnation, other.destinationIncarnation);
  }
}
