package org.vikela.core.identity;

import org.bouncycastle.math.ec.rfc7748.X25519;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.vikela.core.wire.MalformedDataException;

/**
 * The expensive public-key operations. They are pure functions, so a host may substitute any
 * thread-safe implementation with the same results.
 */
public interface Curves {
  Curves DEFAULT = new Curves() {};

  /** Computes the X25519 public key of {@code privateKey}. */
  default byte[] computePublicKey(byte[] privateKey) {
    byte[] publicKey = new byte[PublicKeys.KEY_BYTES];
    X25519.generatePublicKey(privateKey, 0, publicKey, 0);
    return publicKey;
  }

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
