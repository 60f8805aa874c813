package org.vikela.core.file.content;

import java.security.DigestException;
import java.security.MessageDigest;
import java.util.Arrays;
import org.vikela.core.identity.Hashes;
import org.vikela.core.wire.ByteWriter;

/**
 * The Merkle tree over the blocks of one chunk. Nodes are SHA-256 truncated to 128 bits, which
 * resists second preimages. The tree's shape and each block's length are fixed by the signed file
 * size, so leaves and inner nodes need no domain separation.
 */
public final class BlockTree {
  public static final int HASH_BYTES = 16;

  private static final int LEAF_COUNT = FileLayout.BLOCKS_PER_CHUNK;
  private static final int ROOT = 1;

  static final int PROOF_BYTES = Integer.numberOfTrailingZeros(LEAF_COUNT) * HASH_BYTES;

  private static final ThreadLocal<MessageDigest> DIGEST =
      ThreadLocal.withInitial(Hashes::createSha256);

  private final FileLayout layout;
  private final int firstBlock;
  private final byte[] chunk;

  /** Node {@code n} has children {@code 2n} and {@code 2n + 1}; leaves past the file are zero. */
  private final byte[] nodes = new byte[2 * LEAF_COUNT * HASH_BYTES];

  /** Hashes {@code chunk}, which must have the length that {@code layout} gives it. */
  public BlockTree(FileLayout layout, int chunkIndex, byte[] chunk) {
    this.layout = layout;
    this.chunk = chunk;
    firstBlock = FileLayout.getFirstBlock(chunkIndex);
    MessageDigest digest = DIGEST.get();
    byte[] hash = new byte[Hashes.SHA256_BYTES];
    int endBlock = layout.getEndBlock(chunkIndex);
    int offset = 0;
    for (int blockIndex = firstBlock; blockIndex < endBlock; blockIndex++) {
      int length = layout.getStoredBytes(blockIndex, blockIndex + 1);
      digest.update(chunk, offset, length);
      setNode(getLeaf(blockIndex), digest, hash);
      offset += length;
    }
    for (int node = LEAF_COUNT - 1; node >= ROOT; node--) {
      digest.update(nodes, 2 * node * HASH_BYTES, 2 * HASH_BYTES);
      setNode(node, digest, hash);
    }
  }

  /** Returns the root that the data and proof of {@code block} lead to. */
  public static byte[] computeRoot(Block block) {
    MessageDigest digest = DIGEST.get();
    byte[] hash = digest.digest(block.data());
    byte[] children = new byte[2 * HASH_BYTES];
    int proofOffset = 0;
    for (int node = getLeaf(block.index()); node > ROOT; node /= 2) {
      int ownOffset = node % 2 * HASH_BYTES;
      System.arraycopy(hash, 0, children, ownOffset, HASH_BYTES);
      System.arraycopy(block.proof(), proofOffset, children, HASH_BYTES - ownOffset, HASH_BYTES);
      hash = digest.digest(children);
      proofOffset += HASH_BYTES;
    }
    return Arrays.copyOf(hash, HASH_BYTES);
  }

  public byte[] getChunk() {
    return chunk;
  }

  public byte[] getRoot() {
    return Arrays.copyOfRange(nodes, ROOT * HASH_BYTES, (ROOT + 1) * HASH_BYTES);
  }

  /** Returns the block with {@code blockIndex} in the file, which must be in this chunk. */
  public Block extractBlock(int blockIndex) {
    ByteWriter proof = new ByteWriter(PROOF_BYTES);
    for (int node = getLeaf(blockIndex); node > ROOT; node /= 2) {
      proof.writeRaw(nodes, (node ^ 1) * HASH_BYTES, HASH_BYTES);
    }
    int start = layout.getStoredBytes(firstBlock, blockIndex);
    int end = layout.getStoredBytes(firstBlock, blockIndex + 1);
    return new Block(blockIndex, proof.toByteArray(), Arrays.copyOfRange(chunk, start, end));
  }

  private static int getLeaf(int blockIndex) {
    return LEAF_COUNT + blockIndex % LEAF_COUNT;
  }

  /** Finishes {@code digest} into the scratch array {@code hash}, and stores its prefix. */
  private void setNode(int node, MessageDigest digest, byte[] hash) {
    try {
      digest.digest(hash, 0, hash.length);
    } catch (DigestException e) {
      throw new IllegalStateException("SHA-256 does not fit " + hash.length + " bytes", e);
    }
    System.arraycopy(hash, 0, nodes, node * HASH_BYTES, HASH_BYTES);
  }
}
