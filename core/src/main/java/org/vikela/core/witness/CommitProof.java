package org.vikela.core.witness;

import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Hashes;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * A commit that a device names to a peer, who returns it at their next meeting. It is opaque to the
 * peer, and a MAC stops the peer from inventing one.
 */
record CommitProof(long epoch, long commitNumber, long incarnation) {
  /** The limit on a proof that a witness stores; later versions may use more than this one. */
  static final int MAX_BYTES = 64;

  private static final int MAC_BYTES = 8;

  /** Returns null unless {@link #encode} made {@code encoded} with {@code key}. */
  static @Nullable CommitProof decode(byte[] encoded, byte[] key) {
    try {
      ByteReader reader = new ByteReader(encoded);
      CommitProof proof =
          new CommitProof(reader.readFixed(Epochs.BYTES), reader.readVarint(), reader.readVarint());
      return MessageDigest.isEqual(encoded, proof.encode(key)) ? proof : null;
    } catch (MalformedDataException e) {
      return null;
    }
  }

  byte[] encode(byte[] key) {
    ByteWriter proof =
        new ByteWriter()
            .writeFixed(epoch, Epochs.BYTES)
            .writeVarint(commitNumber)
            .writeVarint(incarnation);
    return proof.writeRaw(Hashes.computeHmac(key, proof.toByteArray()), 0, MAC_BYTES).toByteArray();
  }
}
