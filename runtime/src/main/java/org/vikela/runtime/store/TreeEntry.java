package org.vikela.runtime.store;

import java.nio.ByteBuffer;
import org.vikela.core.wire.ByteWriter;

/**
 * A row or a child on its way into a {@link TreeNode}. It refers to the arrays that it came from,
 * so that rewriting a node decodes no row.
 *
 * @param subtreeEndSector that of the child, or 0 for a row
 * @param hasFileRows whether the row, or one of the child's, has its value in a chunk file
 */
record TreeEntry(
    byte[] header,
    int headerOffset,
    int headerBytes,
    byte[] blobs,
    int blobOffset,
    int blobBytes,
    int subtreeEndSector,
    boolean hasFileRows) {
  static TreeEntry ofRow(byte[] encodedKey, Row row) {
    byte[] header = row.writeDescriptor(new ByteWriter().writeBytes(encodedKey)).toByteArray();
    int blobBytes = row.descriptor().isBlob() ? row.descriptor().length() : 0;
    return new TreeEntry(
        header, 0, header.length, row.value(), 0, blobBytes, 0, row.descriptor().isInFile());
  }

  /** A child has the encoding of a row whose inline value is its pointer. */
  static TreeEntry ofChild(byte[] firstKey, NodePointer child) {
    byte[] value = child.encode();
    ByteWriter writer = new ByteWriter().writeBytes(firstKey).writeVarint(value.length + 1L);
    byte[] header = writer.writeRaw(value).toByteArray();
    return new TreeEntry(
        header,
        0,
        header.length,
        Row.NO_BYTES,
        0,
        0,
        child.subtreeEndSector(),
        child.hasFileRows());
  }

  void copyHeaderTo(ByteWriter target) {
    target.writeRaw(header, headerOffset, headerBytes);
  }

  void copyBlobTo(ByteBuffer target) {
    if (blobBytes > 0) {
      target.put(blobs, blobOffset, blobBytes);
    }
  }
}
