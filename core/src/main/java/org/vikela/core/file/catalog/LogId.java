package org.vikela.core.file.catalog;

import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Names a log. A fenced publisher starts a new one, so an old disk cannot fork a log. */
public record LogId(int publisherIndex, long incarnation) implements Comparable<LogId> {
  public static LogId read(ByteReader reader) {
    return new LogId(reader.readBounded(Member.MAX_VERSION), reader.readVarint());
  }

  public ByteWriter write(ByteWriter writer) {
    return writer.writeVarint(publisherIndex).writeVarint(incarnation);
  }

  @Override
  public int compareTo(LogId other) {
    int order = Integer.compare(publisherIndex, other.publisherIndex);
    return order != 0 ? order : Long.compare(incarnation, other.incarnation);
  }
}
