package org.vikela.runtime.store;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.vikela.core.wire.ByteWriter;

/** CRC-32, which detects every burst of up to 32 bits and misses other damage once in 2^32. */
final class Checksums {
  private static final byte[] NO_CONTEXT = {};

  private Checksums() {}

  static int computeChecksum(byte[] bytes) {
    return computeChecksum(NO_CONTEXT, bytes, bytes.length);
  }

  private static int computeChecksum(byte[] context, byte[] bytes, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(context, 0, context.length);
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  static byte[] appendChecksum(ByteWriter content) {
    return appendChecksum(NO_CONTEXT, content);
  }

  /** Returns {@code content} followed by a checksum of {@code context} and itself. */
  static byte[] appendChecksum(byte[] context, ByteWriter content) {
    byte[] bytes = content.writeInt(0).toByteArray();
    int length = bytes.length - Integer.BYTES;
    return ByteBuffer.wrap(bytes).putInt(length, computeChecksum(context, bytes, length)).array();
  }

  static boolean isIntact(byte[] bytes) {
    return isIntact(NO_CONTEXT, bytes);
  }

  /** Returns whether {@code bytes} is a result of {@code appendChecksum} with some content. */
  static boolean isIntact(byte[] context, byte[] bytes) {
    return bytes.length > Integer.BYTES
        && getAppendedChecksum(bytes)
            == computeChecksum(context, bytes, bytes.length - Integer.BYTES);
  }

  static int getAppendedChecksum(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getInt(bytes.length - Integer.BYTES);
  }
}
