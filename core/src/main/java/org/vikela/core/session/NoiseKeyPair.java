package org.vikela.core.session;

import com.southernstorm.noise.protocol.DHState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Curves;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.platform.Entropy;
import org.vikela.core.wire.MalformedDataException;

/**
 * A local X25519 key pair for noise-java that draws from the {@link Entropy} port and computes with
 * {@link Curves}. A handshake takes 2.7 times as long with the library's own curve code.
 */
final class NoiseKeyPair implements DHState {
  private static final int KEY_BYTES = PublicKeys.KEY_BYTES;

  private final Curves curves;
  private final Entropy entropy;
  private final byte[] privateKey = new byte[KEY_BYTES];
  private final byte[] publicKey = new byte[KEY_BYTES];
  private boolean initialized;

  /** Whether {@link #prepareAgreement} has done the work of the next {@link #generateKeyPair}. */
  private boolean generatedEarly;

  private byte @Nullable [] preparedPeerKey;
  private byte @Nullable [] preparedSecret;

  NoiseKeyPair(Curves curves, Entropy entropy) {
    this.curves = curves;
    this.entropy = entropy;
  }

  void setKeys(PrivateKeys keys) {
    System.arraycopy(keys.getAgreementKey(), 0, privateKey, 0, KEY_BYTES);
    System.arraycopy(keys.getPublicKeys().agreementKey(), 0, publicKey, 0, KEY_BYTES);
    initialized = true;
  }

  /**
   * Returns a task that any thread may run, and that does the work of the next agreement with
   * {@code peerKey}. If this has no key yet, it draws one now.
   */
  Runnable prepareAgreement(byte[] peerKey) {
    if (!initialized) {
      entropy.fill(privateKey);
      generatedEarly = true;
    }
    return () -> {
      if (generatedEarly) {
        setPrivateKey(privateKey, 0);
      }
      try {
        preparedSecret = curves.computeAgreement(privateKey, publicKey, peerKey);
        preparedPeerKey = peerKey;
      } catch (MalformedDataException thrownAgainByCalculate) {
        preparedPeerKey = null;
      }
    };
  }

  @Override
  public void generateKeyPair() {
    if (!generatedEarly) {
      entropy.fill(privateKey);
      setPrivateKey(privateKey, 0);
    }
    generatedEarly = false;
  }

  @Override
  public void setPrivateKey(byte[] key, int offset) {
    System.arraycopy(key, offset, privateKey, 0, KEY_BYTES);
    System.arraycopy(curves.computePublicKey(privateKey), 0, publicKey, 0, KEY_BYTES);
    initialized = true;
  }

  @Override
  public void calculate(byte[] sharedKey, int offset, DHState peer) {
    byte[] peerKey = new byte[KEY_BYTES];
    peer.getPublicKey(peerKey, 0);
    byte[] secret =
        preparedSecret != null && Arrays.equals(preparedPeerKey, peerKey)
            ? preparedSecret
            : curves.computeAgreement(privateKey, publicKey, peerKey);
    preparedSecret = null;
    System.arraycopy(secret, 0, sharedKey, offset, KEY_BYTES);
    Arrays.fill(secret, (byte) 0);
  }

  @Override
  public void getPublicKey(byte[] key, int offset) {
    System.arraycopy(publicKey, 0, key, offset, KEY_BYTES);
  }

  @Override
  public void getPrivateKey(byte[] key, int offset) {
    System.arraycopy(privateKey, 0, key, offset, KEY_BYTES);
  }

  @Override
  public void copyFrom(DHState other) {
    other.getPrivateKey(privateKey, 0);
    setPrivateKey(privateKey, 0);
  }

  @Override
  public void clearKey() {
    Arrays.fill(privateKey, (byte) 0);
    initialized = false;
  }

  @Override
  public void destroy() {
    clearKey();
  }

  @Override
  public void setPublicKey(byte[] key, int offset) {
    throw new UnsupportedOperationException("a local key pair needs its private key");
  }

  @Override
  public void setToNullPublicKey() {
    setPublicKey(new byte[KEY_BYTES], 0);
  }

  @Override
  public boolean hasPublicKey() {
    return initialized;
  }

  @Override
  public boolean hasPrivateKey() {
    return initialized;
  }

  @Override
  public boolean isNullPublicKey() {
    return false;
  }

  @Override
  public String getDHName() {
    return "25519";
  }

  @Override
  public int getPublicKeyLength() {
    return KEY_BYTES;
  }

  @Override
  public int getPrivateKeyLength() {
    return KEY_BYTES;
  }

  @Override
  public int getSharedKeyLength() {
    return KEY_BYTES;
  }
}
