package org.vikela.runtime.store.port;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** The file operations that a store's durability depends on. */
public interface FilePort {
  /** The unit in which a disk writes, tears and loses data. */
  int SECTOR_BYTES = 4096;

  /** An open file. A power loss may undo any part of what was done since the last sync. */
  interface Handle extends Closeable {
    long getLength() throws IOException;

    /** Reads exactly {@code length} bytes, or throws. */
    byte[] readBytes(long offset, int length) throws IOException;

    void writeBytes(long offset, byte[] bytes) throws IOException;

    void truncate(long length) throws IOException;

    /** Makes the content and length durable, but not the file's directory entry. */
    void syncContent() throws IOException;
  }

  /** Opens {@code file}. If it is {@code writable}, a missing file is created. */
  Handle openFile(Path file, boolean writable) throws IOException;

  /** Renames a file or directory atomically, and replaces a file at {@code target}. */
  void moveFile(Path source, Path target) throws IOException;

  /** Deletes {@code file} if it exists. */
  void deleteFile(Path file) throws IOException;

  /** Makes the creations, moves and deletions in {@code directory} durable. */
  void syncDirectory(Path directory) throws IOException;

  long getUsableBytes(Path directory);

  /** Writes a new {@code file} and syncs its content. */
  default void createFile(Path file, byte[] content) throws IOException {
    deleteFile(file);
    try (Handle handle = openFile(file, true)) {
      handle.writeBytes(0, content);
      handle.syncContent();
    }
  }
}
