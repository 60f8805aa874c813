package org.vikela.runtime.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Excludes other processes from a directory. The operating system releases it at exit. */
public final class DirectoryLock implements Closeable {
  public static final String LOCK_FILE = "lock";

  /** Closing any descriptor of a file drops this process's POSIX lock, so none is opened twice. */
  private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

  private static final Object RELEASE_MONITOR = new Object();

  private final Path file;
  private final FileChannel channel;

  private DirectoryLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** Locks {@code directory}, or throws at once if it is locked. */
  public static DirectoryLock acquire(Path directory) throws IOException {
    Path file = directory.toRealPath().resolve(LOCK_FILE);
    if (!LOCKED_FILES.add(file)) {
      throw new IOException(directory + " is already in use by this process");
    }
    return lockFile(directory, file, false);
  }

  /** Locks {@code directory} once every other thread and process has released it. */
  public static DirectoryLock acquireWhenFree(Path directory) throws IOException {
    Path file = directory.toRealPath().resolve(LOCK_FILE);
    synchronized (RELEASE_MONITOR) {
      while (!LOCKED_FILES.add(file)) {
        try {
          RELEASE_MONITOR.wait();
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new IOException("interrupted while waiting for the lock of " + directory, e);
        }
      }
    }
    return lockFile(directory, file, true);
  }

  private static void releaseFile(Path file) {
    synchronized (RELEASE_MONITOR) {
      LOCKED_FILES.remove(file);
      RELEASE_MONITOR.notifyAll();
    }
  }

  private static DirectoryLock lockFile(Path directory, Path file, boolean blocking)
      throws IOException {
    try {
      FileChannel channel =
          FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if ((blocking ? channel.lock() : channel.tryLock()) == null) {
        channel.close();
        throw new IOException(directory + " is in use by another process");
      }
      return new DirectoryLock(file, channel);
    } catch (IOException e) {
      releaseFile(file);
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      channel.close();
      releaseFile(file);
    }
  }
}
