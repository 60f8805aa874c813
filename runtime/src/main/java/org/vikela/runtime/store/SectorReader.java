package org.vikela.runtime.store;

import java.io.IOException;
import org.vikela.runtime.store.port.FilePort;

/** Reads a file that may be damaged. Unreadable sectors and bytes past its end read as zeros. */
final class SectorReader {
  private final FilePort.Handle file;
  private boolean hasReadError;

  SectorReader(FilePort.Handle file) {
    this.file = file;
  }

  static int alignToNextSector(int offset) {
    return (offset + FilePort.SECTOR_BYTES - 1) & -FilePort.SECTOR_BYTES;
  }

  byte[] readBytes(long offset, int length) throws IOException {
    try {
      return file.readBytes(offset, length);
    } catch (IOException e) {
      return readEachSector(offset, length);
    }
  }

  boolean hasReadError() {
    return hasReadError;
  }

  private byte[] readEachSector(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    long endOffset = Math.min(offset + length, file.getLength());
    for (long next = offset; next < endOffset; ) {
      int count =
          (int) Math.min(endOffset - next, FilePort.SECTOR_BYTES - next % FilePort.SECTOR_BYTES);
      try {
        System.arraycopy(file.readBytes(next, count), 0, bytes, (int) (next - offset), count);
      } catch (IOException e) {
        hasReadError = true;
      }
      next += count;
    }
    return bytes;
  }
}
