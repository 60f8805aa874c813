package org.vikela.core.session;

import java.security.MessageDigest;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Commit numbers that a device leaves with its peers, who return them at the next meeting. They
 * reveal a rollback of both the store and the counter. A tag stops a peer from inventing one.
 */
final class CommitProofs {
  static final int MAX_PROOF_BYTES = 17;
  private static final int TAG_BYTES = 8;

  private final Kernel kernel;
  private final byte[] key;

  CommitProofs(Kernel kernel, PrivateKeys keys) {
    this.kernel = kernel;
    key = keys.deriveSecret("commit proof");
  }

  byte[] createProof() {
    return encodeProof(kernel.getCommitNumber());
  }

  /** Throws {@link StaleStoreException} if {@code proof} is authentic and ahead of the store. */
  void checkProof(byte[] proof) {
    long witnessed = readCommitNumber(proof);
    if (witnessed > kernel.getCommitNumber()
        && MessageDigest.isEqual(proof, encodeProof(witnessed))) {
      throw new StaleStoreException(witnessed);
    }
  }

  /** Returns the proof with the higher commit number. */
  static byte[] selectLater(byte[] first, byte[] second) {
    return readCommitNumber(first) > readCommitNumber(second) ? first : second;
  }

  private static long readCommitNumber(byte[] proof) {
    return proof.length == 0 ? 0 : new ByteReader(proof).readVarint();
  }

  private byte[] encodeProof(long commitNumber) {
    ByteWriter proof = new ByteWriter().writeVarint(commitNumber);
    return proof.writeRaw(Hashes.computeHmac(key, proof.toByteArray()), 0, TAG_BYTES).toByteArray();
  }
}
