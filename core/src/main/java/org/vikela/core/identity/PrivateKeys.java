package org.vikela.core.identity;

import java.nio.charset.StandardCharsets;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** The secret keys of a handset or of a programme, all derived from one 32-byte seed. */
public final class PrivateKeys {
  public static final int SEED_BYTES = 32;

  private final byte[] seed;
  private final byte[] agreementKey;
  private final byte[] signingKey;
  private final Curves curves;
  private final PublicKeys publicKeys;

  public PrivateKeys(byte[] seed) {
    this(seed, Curves.DEFAULT);
  }

  public PrivateKeys(byte[] seed, Curves curves) {
    if (seed.length != SEED_BYTES) {
      throw new MalformedDataException(
          "a key seed has " + SEED_BYTES + " bytes, got " + seed.length);
    }
    this.seed = seed.clone();
    this.curves = curves;
    publicKeys =
        new PublicKeys(new byte[PublicKeys.KEY_BYTES], new byte[PublicKeys.KEY_BYTES], curves);
    agreementKey = deriveSecret("agreement");
    signingKey = deriveSecret("signing");
    X25519.generatePublicKey(agreementKey, 0, publicKeys.agreementKey(), 0);
    Ed25519.generatePublicKey(signingKey, 0, publicKeys.signingKey(), 0);
  }

  public PublicKeys getPublicKeys() {
    return publicKeys;
  }

  public Curves getCurves() {
    return curves;
  }

  /** Returns the X25519 private key, for HPKE and Noise. */
  public byte[] getAgreementKey() {
    return agreementKey.clone();
  }

  /** Returns 32 secret bytes that are independent for each {@code purpose}. */
  public byte[] deriveSecret(String purpose) {
    return Hashes.computeHmac(seed, purpose.getBytes(StandardCharsets.UTF_8));
  }

  /** Signs {@code data}; the signature is valid for this {@code purpose} only. */
  public byte[] sign(String purpose, byte[] data) {
    byte[] message = PublicKeys.bindPurpose(purpose, data);
    byte[] signature = new byte[PublicKeys.SIGNATURE_BYTES];
    Ed25519.sign(
        signingKey, 0, publicKeys.signingKey(), 0, message, 0, message.length, signature, 0);
    return signature;
  }

  /** Returns {@code content} followed by its signature. */
  byte[] appendSignature(String purpose, ByteWriter content) {
    return content.writeRaw(sign(purpose, content.toByteArray())).toByteArray();
  }

  /** Returns the X25519 result of this handset's and {@code peer}'s long-term keys. */
  public byte[] getSharedSecret(PublicKeys peer) {
    return curves.computeAgreement(agreementKey, publicKeys.agreementKey(), peer.agreementKey());
  }

  /**
   * Computes X25519.
   *
   * @throws MalformedDataException if {@code publicKey} has low order
   */
  public static byte[] computeAgreement(byte[] privateKey, byte[] publicKey) {
    byte[] secret = new byte[PublicKeys.KEY_BYTES];
    if (!X25519.calculateAgreement(privateKey, 0, publicKey, 0, secret, 0)) {
      throw new MalformedDataException("an X25519 public key has low order");
    }
    return secret;
  }
}
