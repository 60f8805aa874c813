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
  /** Closing any descriptor of a file drops this process's POSIX lock, so none is opened twice. */
  private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

  private final Path file;
  private final FileChannel channel;

  private DirectoryLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** Locks {@code directory}, or throws at once if it is locked. */
  public static DirectoryLock acquire(Path directory) throws IOException {
    Path file = directory.toRealPath().resolve("lock");
    if (!LOCKED_FILES.add(file)) {
      throw new IOException(directory + " is already in use by this process");
    }
    try {
      FileChannel channel =
          FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (channel.tryLock() == null) {
        channel.close();
        throw new IOException(directory + " is in use by another process");
      }
      return new DirectoryLock(file, channel);
    } catch (IOException e) {
      LOCKED_FILES.remove(file);
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      channel.close();
      LOCKED_FILES.remove(file);
    }
  }
}
