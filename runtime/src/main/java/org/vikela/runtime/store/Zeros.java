package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.vikela.runtime.store.port.FilePort;

/** Overwrites data with zeros, and spares the flash a write where there is none. */
final class Zeros {
  private static final int BLOCK_BYTES = 256 << 10;

  private Zeros() {}

  static boolean isZero(byte[] bytes, int startIndex, int endIndex) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    long bits = 0;
    int index = startIndex;
    for (; index + Long.BYTES <= endIndex; index += Long.BYTES) {
      bits |= buffer.getLong(index);
    }
    for (; index < endIndex; index++) {
      bits |= bytes[index];
    }
    return bits == 0;
  }

  /** Zeroes {@code file} from {@code startOffset}, a sector boundary, without a sync. */
  static void zeroRange(FilePort.Handle file, long startOffset, long endOffset) throws IOException {
    for (long offset = startOffset; offset < endOffset; offset += BLOCK_BYTES) {
      SectorReader reader = new SectorReader(file);
      byte[] block = reader.readBytes(offset, (int) Math.min(BLOCK_BYTES, endOffset - offset));
      int dataBytes = block.length;
      if (!reader.hasReadError()) {
        for (int start; dataBytes > 0; dataBytes = start) {
          start = (dataBytes - 1) & -FilePort.SECTOR_BYTES;
          if (!isZero(block, start, dataBytes)) {
            break;
          }
        }
      }
      if (dataBytes > 0) {
        file.writeBytes(offset, new byte[dataBytes]);
      }
    }
  }
}
