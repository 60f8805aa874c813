package org.vikela.core.file.content;

import java.util.Arrays;
import org.vikela.core.identity.Hashes;

/** The {@link ChunkHash} of each chunk of a file, in order. The publisher signs its hash. */
public record Manifest(byte[] bytes) {
  public byte[] computeHash() {
    return Arrays.copyOf(Hashes.computeSha256(bytes), ChunkHash.BYTES);
  }

  public boolean hasChunkHash(int chunkIndex, byte[] hash) {
    int start = chunkIndex * ChunkHash.BYTES;
    int end = start + ChunkHash.BYTES;
    return end <= bytes.length && Arrays.equals(Arrays.copyOfRange(bytes, start, end), hash);
  }
}
