package org.vikela.core.file.catalog;

import org.vikela.core.identity.Hashes;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The length of a log and the hash chain over its entries, which the publisher signs. */
public record LogHead(int entryCount, byte[] chainHash) {
  static LogHead createEmpty(LogId log) {
    return new LogHead(0, Hashes.computeSha256(log.write(new ByteWriter()).toByteArray()));
  }

  /** Returns 64 bits of the chain hash; sums of these compare sets of logs. */
  public long getDigest() {
    return new ByteReader(chainHash).readLong();
  }

  LogHead appendEntry(LogEntry entry) {
    ByteWriter link = new ByteWriter().writeRaw(chainHash).writeRaw(entry.signedBytes());
    return new LogHead(entryCount + 1, Hashes.computeSha256(link.toByteArray()));
  }
}
