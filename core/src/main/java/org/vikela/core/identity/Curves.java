package org.vikela.core.identity;

import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.vikela.core.wire.MalformedDataException;

/**
 * The two expensive public-key operations. Both are pure functions, so a host may substitute any
 * thread-safe implementation with the same results.
 */
public interface Curves {
  Curves DEFAULT = new Curves() {};

  /**
   * Computes X25519 between one key pair and {@code peerKey}.
   *
   * @throws MalformedDataException if {@code peerKey} has low order
   */
  default byte[] computeAgreement(byte[] privateKey, byte[] publicKey, byte[] peerKey) {
    return PrivateKeys.computeAgreement(privateKey, peerKey);
  }

  /** Verifies an Ed25519 {@code signature} of {@link PublicKeys#SIGNATURE_BYTES}. */
  default boolean verifySignature(byte[] signingKey, byte[] message, byte[] signature) {
    return Ed25519.verify(signature, 0, signingKey, 0, message, 0, message.length);
  }
}
