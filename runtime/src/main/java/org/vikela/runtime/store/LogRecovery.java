package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreDamage;
import org.vikela.runtime.store.port.FilePort;

/**
 * Reads a log after a restart. An incomplete record is damaged if a later header says that it was
 * synced, and then costs only the values that fail their checksums. Otherwise a power loss tore it
 * before anything depended on it, and the log ends before it.
 */
final class LogRecovery {
  /** A record, and the offset of an intact copy of its header. */
  private record FoundRecord(LogRecord record, int headerOffset) {}

  private final FilePort.Handle file;
  private final SectorReader reader;
  private final long fileLength;
  private final List<FoundRecord> recordsWithOneHeader = new ArrayList<>();
  private int syncedOffset;
  private int endOffset;
  private int lastChecksum;
  private boolean hasDamagedHeader;
  private boolean hasUnknownLoss;

  LogRecovery(FilePort.Handle file) throws IOException {
    this.file = file;
    reader = new SectorReader(file);
    fileLength = file.getLength();
  }

  /** Returns the salt of the first intact header, for a database that has lost its own. */
  OptionalLong findSalt() throws IOException {
    for (int offset = 0; offset < fileLength; offset += FilePort.SECTOR_BYTES) {
      long salt = ByteBuffer.wrap(reader.readBytes(offset, Long.BYTES)).getLong();
      if (readHeader(offset, salt) != null) {
        return OptionalLong.of(salt);
      }
    }
    return OptionalLong.empty();
  }

  /** Visits the committed rows in commit order. The blobs of synced records are not verified. */
  void recoverRows(long salt, Consumer<Row> visitor) throws IOException {
    for (FoundRecord found : findRecords(salt)) {
      LogRecord record = found.record();
      List<Row> rows = record.listRows(found.headerOffset());
      boolean isSuccessor =
          record.startOffset() == endOffset && record.previousChecksum() == lastChecksum;
      boolean isSynced = record.getEndOffset() <= syncedOffset;
      boolean followsLoss = !isSuccessor && endOffset < syncedOffset;
      if (!isSynced && !((isSuccessor || followsLoss) && areBlobsIntact(rows))) {
        break;
      }
      hasUnknownLoss |= followsLoss;
      if (found.headerOffset() != record.startOffset()
          || !Arrays.equals(
              record.header(), reader.readBytes(record.getCopyOffset(), record.header().length))) {
        hasDamagedHeader |= isSynced;
        recordsWithOneHeader.add(found);
      }
      rows.forEach(visitor);
      endOffset = record.getEndOffset();
      lastChecksum = record.getChecksum();
    }
    hasUnknownLoss |= endOffset < syncedOffset;
  }

  /** Writes the header copies that a power loss kept from otherwise complete records. */
  void completeHeaders() throws IOException {
    for (FoundRecord found : recordsWithOneHeader) {
      LogRecord record = found.record();
      file.writeBytes(
          found.headerOffset() == record.startOffset()
              ? record.getCopyOffset()
              : record.startOffset(),
          record.header());
      file.syncContent();
    }
  }

  int getEndOffset() {
    return endOffset;
  }

  int getLastChecksum() {
    return lastChecksum;
  }

  /** Returns the damage to the headers, or null if there is none. */
  @Nullable StoreDamage getDamage() {
    if (hasUnknownLoss) {
      return StoreDamage.UNKNOWN_ROWS;
    }
    return hasDamagedHeader || reader.hasReadError() ? StoreDamage.REPAIRED : null;
  }

  private List<FoundRecord> findRecords(long salt) throws IOException {
    List<FoundRecord> records = new ArrayList<>();
    int offset = 0;
    for (FoundRecord found; (found = findNextRecord(offset, salt)) != null; ) {
      records.add(found);
      offset = found.record().getEndOffset();
    }
    // Space is durable before a record is written to it, so a shorter file was truncated.
    hasUnknownLoss |= fileLength - offset < CommitLog.MIN_FREE_BYTES;
    return records;
  }

  /** Tries {@code startOffset}, then each later sector boundary, where second copies begin. */
  private @Nullable FoundRecord findNextRecord(int startOffset, long salt) throws IOException {
    for (int offset = startOffset;
        offset < fileLength;
        offset = SectorReader.alignToNextSector(offset + 1)) {
      LogRecord record = readHeader(offset, salt);
      if (record != null
          && record.startOffset() >= startOffset
          && (offset == record.startOffset() || offset == record.getCopyOffset())) {
        syncedOffset = Math.max(syncedOffset, record.syncedOffset());
        // A record whose first header never replaced the marker must not depend on the marker.
        if (!record.isEndMarker()) {
          return new FoundRecord(record, offset);
        }
      }
    }
    return null;
  }

  private @Nullable LogRecord readHeader(int offset, long salt) throws IOException {
    ByteBuffer prefix = ByteBuffer.wrap(reader.readBytes(offset, LogRecord.PREFIX_BYTES));
    int length = prefix.getInt(Long.BYTES);
    if (prefix.getLong() != salt || length < 0 || length > fileLength - offset) {
      return null;
    }
    byte[] header = reader.readBytes(offset, length);
    return Checksums.isIntact(header) ? LogRecord.decodeHeader(header) : null;
  }

  private boolean areBlobsIntact(List<Row> rows) throws IOException {
    for (Row row : rows) {
      Descriptor descriptor = row.descriptor();
      if (descriptor.isBlob()
          && !descriptor.matchesValue(
              reader.readBytes(descriptor.position(), descriptor.length()))) {
        return false;
      }
    }
    return true;
  }
}
