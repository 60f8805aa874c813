package org.vikela.core.session;

import java.nio.ByteBuffer;
import org.vikela.core.identity.GroupCipher;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Member;
import org.vikela.core.platform.Entropy;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The first frame of a handshake, after its code: a block sealed under a group key, then the first
 * Noise message, which the block's tags cover. It does not identify its sender.
 *
 * @param keyGeneration the generation of the group key, or {@link GroupCipher#NEWER_GENERATION}
 * @param rosterVersion the sender's roster version; 0 if the key is newer than the reader's
 * @param rosterDigest the low half of the digest of its entries; random from release 0.5.0
 */
record Offer(int keyGeneration, int rosterVersion, int rosterDigest, byte[] noiseMessage) {
  private static final GroupCipher.TagSizes TAG_SIZES = new GroupCipher.TagSizes(8, 8);

  static Offer decode(ByteReader frame, GroupCipher cipher) {
    if (frame.getRemainingBytes() < TAG_SIZES.getSealedBytes()) {
      throw createRefusal();
    }
    byte[] sealed = frame.readRaw(TAG_SIZES.getSealedBytes());
    byte[] noiseMessage = frame.readRaw(frame.getRemainingBytes());
    int generation = cipher.findGeneration(sealed, Hashes.computeSha256(noiseMessage), TAG_SIZES);
    if (generation == GroupCipher.FOREIGN) {
      throw createRefusal();
    }
    if (generation == GroupCipher.NEWER_GENERATION) {
      return new Offer(generation, 0, 0, noiseMessage);
    }
    ByteReader block = cipher.decryptBlock(generation, sealed);
    return new Offer(
        generation,
        Math.min(block.readInt() & Integer.MAX_VALUE, Member.MAX_VERSION),
        block.readInt(),
        noiseMessage);
  }

  static ProtocolException createRefusal() {
    return new ProtocolException(
        ProtocolError.NO_GROUP_KEY, "the first frame is not sealed under this programme's key");
  }

  byte[] encode(GroupCipher cipher, Entropy entropy) {
    byte[] block = entropy.nextBytes(GroupCipher.BLOCK_BYTES);
    ByteBuffer.wrap(block).putInt(rosterVersion).putInt(rosterDigest);
    byte[] sealed =
        cipher.sealBlock(keyGeneration, block, Hashes.computeSha256(noiseMessage), TAG_SIZES);
    return new ByteWriter().writeRaw(sealed).writeRaw(noiseMessage).toByteArray();
  }
}
