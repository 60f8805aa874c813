package org.vikela.runtime.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.node.store.JdbcConnection;
import org.vikela.runtime.store.port.DiskFullException;
import org.vikela.runtime.store.port.FilePort;
import org.vikela.runtime.store.port.SqlConnection;
import org.vikela.runtime.store.port.StorePorts;

/**
 * Real files on a disk that can fill up, have unreadable sectors and lose power. A power loss
 * drops, tears or corrupts whatever was not synced. SQLite's own transactions are trusted to be
 * atomic.
 */
final class FaultyDisk implements FilePort {
  /** Thrown by every operation from a power cut until {@link #restorePower}. */
  static final class PowerLossException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private static final int TORN_WRITE_BYTES = 512;
  private static final int MIN_TRANSACTION_BYTES = 1 << 20;
  private static final byte[] SECRET = new byte[PrivateKeys.SEED_BYTES];
  private static final DataKey DATA_KEY =
      new DataKey(SECRET, WrappedKey.wrapKey(SECRET, new PrivateKeys(SECRET).getPublicKeys()));

  private record UnsyncedWrite(long offset, byte[] bytes, byte[] oldBytes, long oldLength) {}

  private interface Undo {
    void run() throws IOException;
  }

  private final FilePort files = new SystemFiles();
  private final Random random;
  private final Map<Path, List<UnsyncedWrite>> unsyncedWrites = new LinkedHashMap<>();
  private final Map<Path, Deque<Undo>> unsyncedEntries = new LinkedHashMap<>();
  private final Map<Path, Long> unreadableSectors = new HashMap<>();
  private final List<Closeable> openResources = new ArrayList<>();
  private long usableBytes = 1L << 40;
  private int operationsUntilCut = -1;
  private long transferredBytes;

  FaultyDisk(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  StorePorts getPorts() {
    return new StorePorts(FaultyConnection::new, this);
  }

  SqliteStore openStore(Path directory) {
    return SqliteStore.open(getPorts(), directory);
  }

  SqliteStore openEncryptedStore(Path directory) {
    return SqliteStore.open(getPorts(), directory, DATA_KEY, wrapped -> DATA_KEY);
  }

  /**
   * Cuts the power after {@code operationCount} writes, syncs, moves and deletions, or else at the
   * end of {@code action}, and restores it. Returns whether {@code action} was interrupted.
   */
  boolean runWithPowerCut(int operationCount, Runnable action) {
    operationsUntilCut = operationCount;
    boolean interrupted = false;
    try {
      action.run();
    } catch (PowerLossException e) {
      interrupted = true;
    }
    try {
      restorePower();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return interrupted;
  }

  /** Returns the bytes that have been read or written. */
  long getTransferredBytes() {
    return transferredBytes;
  }

  void setUsableBytes(long byteCount) {
    usableBytes = byteCount;
  }

  /** Makes reads of a sector fail until it is overwritten whole or its file is replaced. */
  void setUnreadable(Path file, long sectorIndex) {
    unreadableSectors.put(file, sectorIndex * SECTOR_BYTES);
  }

  /** Closes all files, and leaves them in one of the states that a power loss allows. */
  private void restorePower() throws IOException {
    operationsUntilCut = -1;
    for (Closeable resource : openResources) {
      resource.close();
    }
    openResources.clear();
    for (Map.Entry<Path, List<UnsyncedWrite>> writes : unsyncedWrites.entrySet()) {
      if (Files.exists(writes.getKey())) {
        loseWrites(writes.getKey(), writes.getValue());
      }
    }
    unsyncedWrites.clear();
    for (Deque<Undo> undoStack : unsyncedEntries.values()) {
      for (int count = random.nextInt(undoStack.size() + 1); count > 0; count--) {
        undoStack.pop().run();
      }
    }
    unsyncedEntries.clear();
  }

  @Override
  public FilePort.Handle openFile(Path file, boolean writable) throws IOException {
    if (writable && Files.notExists(file)) {
      countOperation();
      addUndo(file, () -> files.deleteFile(file));
    }
    return new FaultyFile(file, files.openFile(file, writable));
  }

  @Override
  public void moveFile(Path source, Path target) throws IOException {
    countOperation();
    Undo restoreTarget = releaseFile(target);
    files.moveFile(source, target);
    for (Path file : List.copyOf(unsyncedWrites.keySet())) {
      if (file.startsWith(source)) {
        unsyncedWrites.put(target.resolve(source.relativize(file)), unsyncedWrites.remove(file));
      }
    }
    addUndo(
        target,
        () -> {
          files.moveFile(target, source);
          restoreTarget.run();
        });
  }

  @Override
  public void deleteFile(Path file) throws IOException {
    countOperation();
    addUndo(file, releaseFile(file));
    files.deleteFile(file);
  }

  @Override
  public void syncDirectory(Path directory) {
    countOperation();
    unsyncedEntries.remove(directory);
  }

  @Override
  public long getUsableBytes(Path directory) {
    return usableBytes;
  }

  /** Accounts for the removal of {@code file}, and returns what restores it. */
  private Undo releaseFile(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return () -> {};
    }
    byte[] content = Files.readAllBytes(file);
    usableBytes += content.length;
    unsyncedWrites.remove(file);
    unreadableSectors.remove(file);
    return () -> Files.write(file, content);
  }

  private void addUndo(Path file, Undo undo) {
    unsyncedEntries.computeIfAbsent(file.getParent(), key -> new ArrayDeque<>()).push(undo);
  }

  private void countOperation() {
    if (operationsUntilCut == 0) {
      throw new PowerLossException();
    }
    operationsUntilCut = Math.max(-1, operationsUntilCut - 1);
  }

  private void loseWrites(Path path, List<UnsyncedWrite> writes) throws IOException {
    double survivalProbability = List.of(0.0, 0.5, 0.95, 1.0).get(random.nextInt(4));
    boolean corrupts = random.nextBoolean();
    try (FilePort.Handle file = files.openFile(path, true)) {
      for (int index = writes.size() - 1; index >= 0; index--) {
        file.writeBytes(writes.get(index).offset(), writes.get(index).oldBytes());
        file.truncate(writes.get(index).oldLength());
      }
      for (UnsyncedWrite write : writes) {
        for (int start = 0; start < write.bytes().length; start += TORN_WRITE_BYTES) {
          int end = Math.min(write.bytes().length, start + TORN_WRITE_BYTES);
          byte[] part = Arrays.copyOfRange(write.bytes(), start, end);
          if (random.nextDouble() < survivalProbability) {
            file.writeBytes(write.offset() + start, part);
          } else if (corrupts) {
            random.nextBytes(part);
            file.writeBytes(write.offset() + start, part);
          }
        }
      }
      if (random.nextBoolean()) {
        file.truncate(writes.get(0).oldLength());
      }
    }
  }

  private final class FaultyFile implements FilePort.Handle {
    private final Path path;
    private final FilePort.Handle file;

    FaultyFile(Path path, FilePort.Handle file) {
      this.path = path;
      this.file = file;
      openResources.add(file);
    }

    @Override
    public long getLength() throws IOException {
      return file.getLength();
    }

    @Override
    public byte[] readBytes(long offset, int length) throws IOException {
      Long sector = unreadableSectors.get(path);
      if (sector != null && offset < sector + SECTOR_BYTES && offset + length > sector) {
        throw new IOException("Input/output error");
      }
      transferredBytes += length;
      return file.readBytes(offset, length);
    }

    @Override
    public void writeBytes(long offset, byte[] bytes) throws IOException {
      countOperation();
      long length = file.getLength();
      long growthBytes = Math.max(0, offset + bytes.length - length);
      if (growthBytes > usableBytes) {
        throw new IOException("No space left on device");
      }
      usableBytes -= growthBytes;
      transferredBytes += growthBytes;
      unreadableSectors.computeIfPresent(
          path,
          (key, sector) ->
              offset <= sector && offset + bytes.length >= sector + SECTOR_BYTES ? null : sector);
      byte[] oldBytes = readBytes(offset, (int) Math.max(0, bytes.length - growthBytes));
      unsyncedWrites
          .computeIfAbsent(path, key -> new ArrayList<>())
          .add(new UnsyncedWrite(offset, bytes, oldBytes, length));
      file.writeBytes(offset, bytes);
    }

    @Override
    public void truncate(long length) throws IOException {
      countOperation();
      usableBytes += Math.max(0, file.getLength() - length);
      file.truncate(length);
    }

    @Override
    public void syncContent() {
      countOperation();
      unsyncedWrites.remove(path);
    }

    @Override
    public void close() throws IOException {
      openResources.remove(file);
      file.close();
    }
  }

  private final class FaultyConnection implements SqlConnection {
    private final SqlConnection connection;

    FaultyConnection(Path file) throws IOException {
      connection = JdbcConnection.PORTS.sql().openConnection(file);
      openResources.add(connection);
    }

    @Override
    public void executeStatement(String sql, Object... arguments) throws IOException {
      if (sql.equals("COMMIT")) {
        countOperation();
        if (usableBytes < MIN_TRANSACTION_BYTES) {
          throw new DiskFullException(new IOException("No space left on device"));
        }
      }
      // The power loss is simulated, so a real sync would only take time.
      connection.executeStatement(
          sql.replace("synchronous = FULL", "synchronous = OFF"), arguments);
    }

    @Override
    public List<byte[][]> queryRows(String sql, Object... arguments) throws IOException {
      return connection.queryRows(sql, arguments);
    }

    @Override
    public long queryLong(String sql) throws IOException {
      return connection.queryLong(sql);
    }

    @Override
    public void close() throws IOException {
      connection.close();
    }
  }
}
