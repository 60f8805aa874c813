package org.vikela.runtime.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Clock;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.CommitCounter;
import org.vikela.runtime.store.port.FilePort;

/**
 * A {@link CommitCounter} in a file outside the data directory. Two sectors each hold both numbers
 * and their complements, so damage to one does not fence the device. The records follow in each: a
 * CRC-32, the number of their write, their length and their bytes. Each ends with the file's inode
 * number, the wall time of its write and their complements, by which a restored file is recognized.
 */
public final class FileCommitCounter implements CommitCounter, Closeable {
  private static final List<Integer> COPY_OFFSETS = List.of(0, FilePort.SECTOR_BYTES);
  private static final int REVOCATION_OFFSET = 2 * Long.BYTES;
  private static final int RECORDS_OFFSET = 4 * Long.BYTES;
  private static final int WRITE_TIME_OFFSET = FilePort.SECTOR_BYTES - 2 * Long.BYTES;
  private static final int INODE_OFFSET = WRITE_TIME_OFFSET - 2 * Long.BYTES;
  private static final int FILE_BYTES = 2 * FilePort.SECTOR_BYTES;

  /** A write that reaches the file later than this is taken for a restore, which is safe. */
  private static final long MAX_WRITE_DELAY_MILLIS = 500;

  private record Records(long writeNumber, byte[] bytes) {
    int computeChecksum() {
      CRC32 checksum = new CRC32();
      checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(writeNumber).array());
      checksum.update(bytes);
      return (int) checksum.getValue();
    }
  }

  private final FileChannel channel;
  private final RecordFile rosterFile;
  private final boolean syncEveryWrite;
  private final Clock clock;
  private final long inodeNumber;
  private @Nullable RecordFile rosterMirror;
  private boolean restored;
  private long value;
  private int revocationVersion;
  private Records records = new Records(0, new byte[0]);
  private boolean syncNextWrite = true;

  FileCommitCounter(Path file, boolean syncEveryWrite, long initialValue, Clock clock)
      throws IOException {
    this.syncEveryWrite = syncEveryWrite;
    this.clock = clock;
    if (!Files.exists(file)) {
      DurableFiles.createDirectories(DurableFiles.getParent(file));
      DurableFiles.writeAtomically(file, encodeFile(initialValue, 0).array());
    }
    value = readValue(file, 0, MAX_VALUE);
    revocationVersion = (int) Math.max(0, readValue(file, REVOCATION_OFFSET, MAX_VALUE));
    records = loadRecords(file);
    inodeNumber =
        hasUnixAttributes(file) ? (Long) Files.getAttribute(file, "unix:ino") & Long.MAX_VALUE : 0;
    restored =
        records.bytes.length > 0
            && (readValue(file, INODE_OFFSET, Long.MAX_VALUE) != inodeNumber
                || isChangedSinceLastWrite(file));
    rosterFile = new RecordFile(new SystemFiles(), getRosterPath(file));
    channel = FileChannel.open(file, StandardOpenOption.WRITE).truncate(FILE_BYTES);
  }

  /**
   * Opens or creates a counter whose every write is durable, at the cost of one fdatasync.
   *
   * @param hasRun whether the device has run before, so that a missing file is a lost counter
   */
  public static FileCommitCounter open(Path file, boolean hasRun) throws IOException {
    return new FileCommitCounter(file, true, hasRun ? LOST : 0, Clock.systemUTC());
  }

  /**
   * Opens or creates a counter that syncs only the writes that choose an incarnation. That saves
   * one of the two syncs of a commit. It is not the default, because the counter lags after a power
   * loss until the device boots, and a recent snapshot restored in that interval is not detected.
   * Use it in a host that restores snapshots only after it has raised the counter to the store's
   * commit number. See journal/storage.md.
   */
  public static FileCommitCounter openWriteBack(Path file) throws IOException {
    return new FileCommitCounter(file, false, 0, Clock.systemUTC());
  }

  /** Returns the file that has the roster records of the counter in {@code file}. */
  public static Path getRosterPath(Path file) {
    return file.resolveSibling(file.getFileName() + ".roster");
  }

  /**
   * Keeps the roster records in {@code mirrorFile} too, so that they outlive this counter. Each
   * file gets the records that only the other has, and its reserved space.
   */
  public void mirrorRosterRecords(Path mirrorFile) {
    rosterMirror = new RecordFile(new SystemFiles(), mirrorFile);
    rosterFile.copyMissingRecords(rosterMirror);
    rosterMirror.copyMissingRecords(rosterFile);
  }

  @Override
  public long read() {
    // A device reads its counter only when it loads, and fences itself with the next write.
    syncNextWrite = true;
    return value;
  }

  @Override
  public void write(long commitNumber) {
    if (commitNumber <= value) {
      return;
    }
    writeFile(
        encodeFile(commitNumber, revocationVersion), syncNextWrite || commitNumber != value + 1);
    value = commitNumber;
    syncNextWrite = syncEveryWrite;
  }

  @Override
  public int readRevocationVersion() {
    return revocationVersion;
  }

  @Override
  public void writeRevocationVersion(int version) {
    writeFile(encodeFile(value, version), true);
    revocationVersion = version;
  }

  @Override
  public byte[] readRecords() {
    return records.bytes;
  }

  @Override
  public boolean takeRestoredFlag() {
    boolean wasRestored = restored;
    restored = false;
    return wasRestored;
  }

  @Override
  public void writeRecords(byte[] bytes) {
    stageRecords(bytes);
    writeFile(encodeFile(value, revocationVersion), true);
  }

  @Override
  public void stageRecords(byte[] bytes) {
    if (bytes.length > MAX_RECORDS_BYTES) {
      throw new IllegalArgumentException(
          "records have " + bytes.length + " bytes, over the limit of " + MAX_RECORDS_BYTES);
    }
    records = new Records(records.writeNumber + 1, bytes);
  }

  @Override
  public void scanRosterRecords(Consumer<byte[]> visitor) {
    rosterFile.scanRecords(visitor);
  }

  @Override
  public boolean appendRosterRecords(List<byte[]> rosterRecords) {
    boolean appended = rosterFile.appendRecords(rosterRecords);
    if (appended && rosterMirror != null) {
      // After a failure, the next start copies them.
      rosterMirror.appendRecords(rosterRecords);
    }
    return appended;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void writeFile(ByteBuffer content, boolean durable) {
    try {
      channel.write(content, 0);
      if (durable) {
        channel.force(false);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ByteBuffer encodeFile(long value, long revocationVersion) {
    ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
    long nowMillis = clock.millis();
    for (int offset : COPY_OFFSETS) {
      content.putLong(offset + INODE_OFFSET, inodeNumber);
      content.putLong(offset + INODE_OFFSET + Long.BYTES, ~inodeNumber);
      content.putLong(offset + WRITE_TIME_OFFSET, nowMillis);
      content.putLong(offset + WRITE_TIME_OFFSET + Long.BYTES, ~nowMillis);
      content.putLong(offset, value).putLong(offset + Long.BYTES, ~value);
      content.putLong(offset + REVOCATION_OFFSET, revocationVersion);
      content.putLong(offset + REVOCATION_OFFSET + Long.BYTES, ~revocationVersion);
      ByteBuffer.wrap(
              content.array(), offset + RECORDS_OFFSET, FilePort.SECTOR_BYTES - RECORDS_OFFSET)
          .putInt(records.computeChecksum())
          .putLong(records.writeNumber)
          .putChar((char) records.bytes.length)
          .put(records.bytes);
    }
    return content;
  }

  /** A backup tool can restore a file's modification time, but not its inode's change time. */
  private static boolean isChangedSinceLastWrite(Path file) throws IOException {
    FileTime modified = Files.getLastModifiedTime(file);
    FileTime changed =
        hasUnixAttributes(file) ? (FileTime) Files.getAttribute(file, "unix:ctime") : modified;
    long writtenMillis = readValue(file, WRITE_TIME_OFFSET, Long.MAX_VALUE);
    return changed.toMillis()
        > Math.min(modified.toMillis(), writtenMillis + MAX_WRITE_DELAY_MILLIS);
  }

  private static boolean hasUnixAttributes(Path file) {
    return file.getFileSystem().supportedFileAttributeViews().contains("unix");
  }

  /** Returns the later of the intact copies, or no bytes. Release 0.4.0 wrote none. */
  private static Records loadRecords(Path file) {
    Records latest = new Records(0, new byte[0]);
    try (FilePort.Handle handle = new SystemFiles().openFile(file, false)) {
      byte[] content = new SectorReader(handle).readBytes(0, FILE_BYTES);
      for (int offset : COPY_OFFSETS) {
        ByteBuffer copy =
            ByteBuffer.wrap(
                content, offset + RECORDS_OFFSET, FilePort.SECTOR_BYTES - RECORDS_OFFSET);
        int checksum = copy.getInt();
        Records stored =
            new Records(copy.getLong(), new byte[Math.min(MAX_RECORDS_BYTES, copy.getChar())]);
        copy.get(stored.bytes);
        if (stored.computeChecksum() == checksum && stored.writeNumber > latest.writeNumber) {
          latest = stored;
        }
      }
      return latest;
    } catch (IOException e) {
      return latest;
    }
  }

  /** A counter of storage format 1 is one value with no complement. */
  private static long readValue(Path file, int fieldOffset, long maxValue) {
    try (FilePort.Handle handle = new SystemFiles().openFile(file, false)) {
      ByteBuffer content = ByteBuffer.wrap(new SectorReader(handle).readBytes(0, FILE_BYTES));
      long highest = LOST;
      for (int copyOffset : COPY_OFFSETS) {
        int offset = copyOffset + fieldOffset;
        long copy = content.getLong(offset);
        boolean isFormat1 = offset == 0 && handle.getLength() == Long.BYTES;
        if ((isFormat1 || copy == ~content.getLong(offset + Long.BYTES)) && copy <= maxValue) {
          highest = Math.max(highest, copy);
        }
      }
      return highest;
    } catch (IOException e) {
      return LOST;
    }
  }
}
