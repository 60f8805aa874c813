package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import org.vikela.runtime.store.port.DamagedFileException;
import org.vikela.runtime.store.port.FilePort;
import org.vikela.runtime.store.port.StorePorts;

/**
 * Replaces the SQLite database of formats 2 and 3 by a {@link Database} with the same rows and log
 * salt. The log and the chunk files stay as they are. It needs space for the new file, which the
 * old repair reserve holds.
 */
record Format2Converter(StorePorts ports, Path directory) {
  private static final String SQLITE_MAGIC = "SQLite format 3\0";

  /** Returns whether the database is a SQLite file, even if its first sectors are lost. */
  boolean isRequired() throws IOException {
    if (getFile().toFile().length() < Format2Database.PAGE_BYTES) {
      return false;
    }
    try (NodeFile file = new NodeFile(ports.files(), getFile())) {
      byte[] firstSector = file.readBytes(0, FilePort.SECTOR_BYTES);
      if (Arrays.equals(firstSector, DowngradeGuard.encodeSector())
          || DatabaseHeader.findLatest(file.getHandle()) != null) {
        return false;
      }
      if (new String(firstSector, StandardCharsets.ISO_8859_1).startsWith(SQLITE_MAGIC + "@")) {
        // The last character is the high byte of the page size.
        return true;
      }
      int endSector = SectorMap.toSectors(file.getHandle().getLength());
      for (int sector = SectorMap.FIRST_NODE_SECTOR; sector < endSector; sector++) {
        if (file.findNodeAt(sector) != null) {
          return false;
        }
      }
      return true;
    }
  }

  /** {@code logSalt} is used if the old header is lost. A crash only repeats the conversion. */
  void convertDatabase(long logSalt) throws IOException {
    new RepairReserve(ports.files(), directory).releaseSpace();
    try {
      try {
        copyRows(false);
      } catch (DamagedFileException e) {
        new Format2Salvage(ports, directory).rebuildDatabase(logSalt);
        copyRows(true);
      }
    } catch (IOException e) {
      throw new IOException("the migration failed and nothing is lost: " + e.getMessage(), e);
    }
    ports.files().deleteFile(directory.resolve(Format2Database.JOURNAL_FILE_NAME));
  }

  /**
   * Unless {@code isSalvaged}, a blob that SQLite does not return is damage, since it may be intact
   * in the file. A lost blob becomes zeros under its old checksum, so the store finds and names it.
   */
  private void copyRows(boolean isSalvaged) throws IOException {
    Format2Database source = new Format2Database(ports.sql(), getFile());
    try {
      Format2Header header = source.loadHeader();
      DatabaseCreator.createDatabase(
          ports.files(),
          directory,
          DatabaseHeader.create((int) header.version(), header.logSalt()),
          visitor -> {
            LongAdder digest = new LongAdder();
            source.scanRows(
                row -> {
                  Descriptor descriptor = row.descriptor();
                  digest.add(KeyTable.computeDigest(descriptor));
                  byte[] value = descriptor.isBlob() ? source.findBlob(descriptor) : row.value();
                  Database.requireIntact(isSalvaged || value != null);
                  visitor.visitRow(
                      new Row(
                          row.key(),
                          descriptor,
                          value != null ? value : new byte[descriptor.length()]));
                });
            Database.requireIntact(digest.sum() == header.digest());
            // Not every system can replace a file that is open.
            source.close();
          });
    } finally {
      source.close();
    }
  }

  private Path getFile() {
    return directory.resolve(Database.FILE_NAME);
  }
}
