package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.runtime.store.port.FilePort;

/**
 * The database's committed state. It is stored twice, and one copy is durable before the other is
 * overwritten, so a power loss leaves one whole. The file's first sector is a {@link
 * DowngradeGuard}.
 *
 * @param version 2 or 3 until the device has converted the rows of an earlier release
 * @param fileId a random number in each of the file's nodes, which no stored value can imitate
 * @param generation the number of transactions
 * @param logSalt the salt of the log records that the database does not hold yet
 * @param root null if there are no rows
 */
record DatabaseHeader(
    int version, long fileId, long generation, long logSalt, @Nullable NodePointer root) {
  static final int FORMAT_VERSION = 4;

  /** The copies are not adjacent, since flash often loses two sectors together. */
  private static final int[] COPY_SECTORS = {1, 3};

  private static final long MAGIC = 0x8956696b656c6100L;

  static DatabaseHeader create(int version, long logSalt) {
    return new DatabaseHeader(version, new SecureRandom().nextLong(), 0, logSalt, null);
  }

  /** Returns the latest intact copy, or null if there is none. */
  static @Nullable DatabaseHeader findLatest(FilePort.Handle file) throws IOException {
    DatabaseHeader latest = null;
    for (int sector : COPY_SECTORS) {
      DatabaseHeader copy = decode(readSector(file, sector));
      if (latest == null || (copy != null && copy.generation > latest.generation)) {
        latest = copy;
      }
    }
    return latest;
  }

  static void requireKnownVersion(long version) {
    if (version > FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "the store has format version "
              + version
              + ", but this release reads version "
              + FORMAT_VERSION
              + "; upgrade Vikela");
    }
  }

  /** Returns the header of the next transaction. */
  DatabaseHeader createSuccessor(int newVersion, long newLogSalt, @Nullable NodePointer newRoot) {
    return new DatabaseHeader(newVersion, fileId, generation + 1, newLogSalt, newRoot);
  }

  /** Commits this header. The nodes that it names must be durable. */
  void writeCopies(FilePort.Handle file) throws IOException {
    for (int sector : COPY_SECTORS) {
      file.writeBytes(SectorMap.toBytes(sector), encode());
      file.syncContent();
    }
  }

  /** Completes a new file, which nothing reads before it is durable. */
  void writeFirstSectors(FilePort.Handle file) throws IOException {
    byte[] sectors = new byte[SectorMap.FIRST_NODE_SECTOR * FilePort.SECTOR_BYTES];
    System.arraycopy(DowngradeGuard.encodeSector(), 0, sectors, 0, FilePort.SECTOR_BYTES);
    for (int sector : COPY_SECTORS) {
      System.arraycopy(encode(), 0, sectors, sector * FilePort.SECTOR_BYTES, FilePort.SECTOR_BYTES);
    }
    file.writeBytes(0, sectors);
    file.syncContent();
  }

  /** Rewrites what differs from this header, after a power loss or damage. */
  void repairCopies(FilePort.Handle file) throws IOException {
    // A killed process may have left the latest copy in the page cache only.
    file.syncContent();
    repairSector(file, 0, DowngradeGuard.encodeSector());
    for (int sector : COPY_SECTORS) {
      repairSector(file, sector, encode());
    }
  }

  private static void repairSector(FilePort.Handle file, int sector, byte[] content)
      throws IOException {
    if (!Arrays.equals(content, readSector(file, sector))) {
      file.writeBytes(SectorMap.toBytes(sector), content);
      file.syncContent();
    }
  }

  private byte[] encode() {
    ByteWriter fields = new ByteWriter().writeLong(MAGIC).writeInt(version);
    fields.writeLong(fileId).writeLong(generation).writeLong(logSalt);
    fields.writeBytes(root == null ? Row.NO_BYTES : root.encode());
    fields.writeRaw(new byte[FilePort.SECTOR_BYTES - Integer.BYTES - fields.size()]);
    return Checksums.appendChecksum(fields);
  }

  private static @Nullable DatabaseHeader decode(byte[] sector) {
    if (ByteBuffer.wrap(sector).getLong() != MAGIC || !Checksums.isIntact(sector)) {
      return null;
    }
    ByteReader reader = new ByteReader(sector);
    reader.skipBytes(Long.BYTES);
    int version = reader.readInt();
    requireKnownVersion(version);
    long fileId = reader.readLong();
    long generation = reader.readLong();
    long logSalt = reader.readLong();
    ByteReader root = reader.readSection();
    return new DatabaseHeader(
        version, fileId, generation, logSalt, root.hasRemaining() ? NodePointer.read(root) : null);
  }

  private static byte[] readSector(FilePort.Handle file, int sector) throws IOException {
    return new SectorReader(file).readBytes(SectorMap.toBytes(sector), FilePort.SECTOR_BYTES);
  }
}
