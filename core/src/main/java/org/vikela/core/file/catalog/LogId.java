package org.vikela.core.file.catalog;

import java.util.Comparator;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Scope;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Names a log. A publisher never appends to a log that it loaded from flash, so neither an old or
 * damaged disk nor a clone can fork one.
 *
 * <p>The encoding is the publisher's index, a 0, its incarnation and the 8-byte nonce. Version 1
 * has only the index and the incarnation.
 *
 * @param nonce odd and otherwise random for a national log; 0 for a log of version 1 entries. That
 *     of a district's log has 36 random bits, the {@link Scope#tag} and a 0, so the scope is
 *     signed, and release 0.5.0 reads the log as any other.
 */
public record LogId(int publisherIndex, long incarnation, long nonce) implements Comparable<LogId> {
  /** Version 1 has the incarnation at this offset, and no incarnation is 0. */
  private static final long NONCE_MARKER = 0;

  private static final Comparator<LogId> ORDER =
      Comparator.comparingInt(LogId::publisherIndex)
          .thenComparingLong(LogId::incarnation)
          .thenComparingLong(LogId::nonce);

  /** The signer of logs. */
  public record Handset(int index, long generation) {}

  static LogId create(int publisherIndex, long incarnation, Scope scope, long randomBits) {
    long nonce =
        scope.isNational() ? randomBits | 1 : ((randomBits << Scope.TAG_BITS) | scope.tag()) << 1;
    return new LogId(publisherIndex, incarnation, nonce);
  }

  public static LogId read(ByteReader reader) {
    int publisherIndex = reader.readBounded(Member.MAX_VERSION);
    long incarnation = reader.readVarint();
    if (incarnation != NONCE_MARKER) {
      return new LogId(publisherIndex, incarnation, 0);
    }
    LogId log = new LogId(publisherIndex, reader.readVarint(), reader.readLong());
    if (log.isVersion1()) {
      throw new MalformedDataException("a log's nonce must not be 0");
    }
    return log;
  }

  public ByteWriter write(ByteWriter writer) {
    writer.writeVarint(publisherIndex);
    return isVersion1()
        ? writer.writeVarint(incarnation)
        : writer.writeVarint(NONCE_MARKER).writeVarint(incarnation).writeLong(nonce);
  }

  @Override
  public int compareTo(LogId other) {
    return ORDER.compare(this, other);
  }

  public Scope getScope() {
    return (nonce & 1) != 0 ? Scope.NATION : new Scope((int) (nonce >>> 1) & Scope.MAX_TAG);
  }

  public Handset getHandset() {
    return new Handset(publisherIndex, Member.getGenerationOf(incarnation));
  }

  boolean isVersion1() {
    return nonce == 0;
  }
}
