package org.vikela.core.file.content;

import java.util.Arrays;
import org.vikela.core.identity.Hashes;

/** The {@link BlockTree} root of each chunk of a file, in order. The publisher signs its hash. */
public record Manifest(byte[] bytes) {
  public byte[] computeHash() {
    return Arrays.copyOf(Hashes.computeSha256(bytes), BlockTree.HASH_BYTES);
  }

  public boolean hasRoot(int chunkIndex, byte[] root) {
    int start = chunkIndex * BlockTree.HASH_BYTES;
    int end = start + BlockTree.HASH_BYTES;
    return end <= bytes.length && Arrays.equals(Arrays.copyOfRange(bytes, start, end), root);
  }
}
