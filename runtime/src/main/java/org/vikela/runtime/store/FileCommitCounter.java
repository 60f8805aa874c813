package org.vikela.runtime.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.vikela.core.platform.CommitCounter;

/** A {@link CommitCounter} in an 8-byte file, which must be outside the data directory. */
public final class FileCommitCounter implements CommitCounter, Closeable {
  private final FileChannel channel;
  private final boolean syncEveryWrite;
  private long value;
  private boolean syncNextWrite = true;

  private FileCommitCounter(Path file, boolean syncEveryWrite) throws IOException {
    this.syncEveryWrite = syncEveryWrite;
    if (!Files.exists(file)) {
      DurableFiles.createDirectories(DurableFiles.getParent(file));
      DurableFiles.writeAtomically(file, new byte[Long.BYTES]);
    }
    if (Files.size(file) != Long.BYTES) {
      throw new IllegalArgumentException(
          "%s is not a commit counter: expected %d bytes, got %d"
              .formatted(file, Long.BYTES, Files.size(file)));
    }
    value = ByteBuffer.wrap(Files.readAllBytes(file)).getLong();
    channel = FileChannel.open(file, StandardOpenOption.WRITE);
  }

  /** Opens or creates a counter whose every write is durable, at the cost of one fdatasync. */
  public static FileCommitCounter open(Path file) throws IOException {
    return new FileCommitCounter(file, true);
  }

  /**
   * Opens or creates a counter that syncs only the writes that choose an incarnation. That saves
   * one of the two syncs of a commit. It is not the default, because the counter lags after a power
   * loss until the device boots, and a recent snapshot restored in that interval is not detected.
   * Use it in a host that restores snapshots only after it has raised the counter to the store's
   * commit number. See journal/storage.md.
   */
  public static FileCommitCounter openWriteBack(Path file) throws IOException {
    return new FileCommitCounter(file, false);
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
    try {
      channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, commitNumber), 0);
      if (syncNextWrite || commitNumber != value + 1) {
        channel.force(false);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    value = commitNumber;
    syncNextWrite = syncEveryWrite;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
