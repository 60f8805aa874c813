package org.vikela.core.file.content;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** A block with its Merkle proof, so that a holder of the manifest can verify it by itself. */
public record Block(int index, byte[] proof, byte[] data) {
  /** Reads a block of a file with {@code layout}, and leaves any later bytes unread. */
  public static Block read(ByteReader reader, FileLayout layout) {
    int index = reader.readBounded(layout.getBlockCount() - 1);
    byte[] proof = reader.readRaw(BlockTree.PROOF_BYTES);
    return new Block(index, proof, reader.readRaw(layout.getStoredBytes(index, index + 1)));
  }

  public ByteWriter write(ByteWriter writer) {
    return writer.writeVarint(index).writeRaw(proof).writeRaw(data);
  }
}
