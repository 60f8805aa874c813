package org.vikela.core.file.content;

import java.security.MessageDigest;
import java.util.Arrays;
import org.vikela.core.identity.Hashes;

/**
 * The hash of a chunk in a signed manifest: the root of a binary Merkle tree whose nodes are
 * SHA-256 truncated to 128 bits, which resists second preimages. The signed file size fixes the
 * tree's shape and each leaf's length, so leaves and inner nodes need no domain separation.
 */
public final class ChunkHash {
  public static final int BYTES = 16;
  static final int LEAF_BYTES = 63 << 10;
  static final int LEAF_COUNT = 32;

  private static final int ROOT = 1;
  private static final ThreadLocal<MessageDigest> DIGEST =
      ThreadLocal.withInitial(Hashes::createSha256);

  private ChunkHash() {}

  /** Hashes {@code chunk}, which must have the length that {@code layout} gives it. */
  public static byte[] computeHash(FileLayout layout, int chunkIndex, byte[] chunk) {
    // Node n has children 2n and 2n + 1; leaves past the end of the file are zero.
    byte[] nodes = new byte[2 * LEAF_COUNT * BYTES];
    MessageDigest digest = DIGEST.get();
    int chunkBytes = layout.getChunkBytes(chunkIndex);
    int start = 0;
    for (int leaf = 0; leaf * LEAF_BYTES < chunkBytes; leaf++) {
      int end = layout.getStoredBytes(chunkIndex, Math.min(chunkBytes, (leaf + 1) * LEAF_BYTES));
      digest.update(chunk, start, end - start);
      System.arraycopy(digest.digest(), 0, nodes, (LEAF_COUNT + leaf) * BYTES, BYTES);
      start = end;
    }
    for (int node = LEAF_COUNT - 1; node >= ROOT; node--) {
      digest.update(nodes, 2 * node * BYTES, 2 * BYTES);
      System.arraycopy(digest.digest(), 0, nodes, node * BYTES, BYTES);
    }
    return Arrays.copyOfRange(nodes, ROOT * BYTES, (ROOT + 1) * BYTES);
  }
}
