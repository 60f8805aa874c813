package org.vikela.node.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * Reads a file as a request's body. The last bytes of a regular file are returned only if it has
 * not changed, since a device acts on a request as soon as it has the declared length.
 */
final class UploadedFileStream extends FilterInputStream {
  private final Path file;
  private final BasicFileAttributes attributes;
  private long position;

  private UploadedFileStream(Path file, BasicFileAttributes attributes) throws IOException {
    super(Files.newInputStream(file));
    this.file = file;
    this.attributes = attributes;
  }

  static UploadedFileStream open(Path file) throws IOException {
    return new UploadedFileStream(file, Files.readAttributes(file, BasicFileAttributes.class));
  }

  /** Returns the file's size, or {@link HttpCall#UNKNOWN_LENGTH} for a pipe. */
  long getLength() {
    return attributes.isRegularFile() ? attributes.size() : HttpCall.UNKNOWN_LENGTH;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int byteCount;
    try {
      byteCount = super.read(buffer, offset, length);
    } catch (IOException e) {
      throw (IOException)
          new FileSystemException(file.toString(), null, e.getMessage()).initCause(e);
    }
    position += Math.max(0, byteCount);
    // At the end of a whole file, the device already has the request.
    boolean isLastRead = byteCount < 0 ? position < getLength() : position >= getLength();
    if (attributes.isRegularFile() && isLastRead) {
      requireUnchanged();
    }
    return byteCount;
  }

  private void requireUnchanged() throws IOException {
    BasicFileAttributes current = Files.readAttributes(file, BasicFileAttributes.class);
    if (position != attributes.size()
        || current.size() != attributes.size()
        || !current.lastModifiedTime().equals(attributes.lastModifiedTime())) {
      throw new FileSystemException(
          file.toString(), null, "it changed during the upload, so nothing was saved; try again");
    }
  }
}
