package org.vikela.runtime.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.vikela.runtime.store.port.FilePort;

/** The operating system's files. */
public final class SystemFiles implements FilePort {
  /** Each read or write passes through a native buffer of its size, which should stay in cache. */
  private static final int MAX_CALL_BYTES = 256 << 10;

  @Override
  public FilePort.Handle openFile(Path file, boolean writable) throws IOException {
    return new OpenFile(new RandomAccessFile(file.toFile(), writable ? "rw" : "r"));
  }

  @Override
  public void moveFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteFile(Path file) throws IOException {
    Files.deleteIfExists(file);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    DurableFiles.syncDirectory(directory);
  }

  @Override
  public long getUsableBytes(Path directory) {
    return directory.toFile().getUsableSpace();
  }

  /** Avoids channel reads and writes, which leave each thread a native buffer of their size. */
  private record OpenFile(RandomAccessFile file) implements FilePort.Handle {
    @Override
    public long getLength() throws IOException {
      return file.length();
    }

    @Override
    public byte[] readBytes(long offset, int length) throws IOException {
      byte[] bytes = new byte[length];
      file.seek(offset);
      for (int start = 0; start < length; start += MAX_CALL_BYTES) {
        file.readFully(bytes, start, Math.min(MAX_CALL_BYTES, length - start));
      }
      return bytes;
    }

    @Override
    public void writeBytes(long offset, byte[] bytes) throws IOException {
      file.seek(offset);
      for (int start = 0; start < bytes.length; start += MAX_CALL_BYTES) {
        file.write(bytes, start, Math.min(MAX_CALL_BYTES, bytes.length - start));
      }
    }

    @Override
    public void truncate(long length) throws IOException {
      file.setLength(length);
    }

    @Override
    public void syncContent() throws IOException {
      file.getChannel().force(false);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
