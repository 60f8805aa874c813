package org.vikela.core.identity;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** An X25519 key for agreement and HPKE, and an Ed25519 key for signatures. Thread-safe. */
public final class PublicKeys {
  public static final int KEY_BYTES = 32;
  public static final int SIGNATURE_BYTES = 64;
  private static final int MAX_CACHED_SIGNATURES = 256;

  private final byte[] agreementKey;
  private final byte[] signingKey;

  /**
   * Digests of signed messages that verified. Devices that share a process share the roster's keys,
   * and would each repeat the same pure computation for every catalog entry.
   */
  private final Set<ByteBuffer> verifiedDigests =
      Collections.newSetFromMap(new ConcurrentHashMap<>());

  PublicKeys(byte[] agreementKey, byte[] signingKey) {
    this.agreementKey = agreementKey;
    this.signingKey = signingKey;
  }

  public byte[] agreementKey() {
    return agreementKey;
  }

  public byte[] signingKey() {
    return signingKey;
  }

  /** Returns whether {@code signature} was made over {@code data} for this {@code purpose}. */
  public boolean verify(String purpose, byte[] data, byte[] signature) {
    if (signature.length != SIGNATURE_BYTES) {
      return false;
    }
    byte[] message = bindPurpose(purpose, data);
    ByteBuffer digest =
        ByteBuffer.wrap(
            Hashes.computeSha256(
                new ByteWriter().writeRaw(signature).writeRaw(message).toByteArray()));
    if (verifiedDigests.contains(digest)) {
      return true;
    }
    if (!Ed25519.verify(signature, 0, signingKey, 0, message, 0, message.length)) {
      return false;
    }
    if (verifiedDigests.size() >= MAX_CACHED_SIGNATURES) {
      verifiedDigests.clear();
    }
    verifiedDigests.add(digest);
    return true;
  }

  static byte[] bindPurpose(String purpose, byte[] data) {
    return new ByteWriter().writeString(purpose).writeRaw(data).toByteArray();
  }

  static PublicKeys read(ByteReader reader) {
    return new PublicKeys(reader.readRaw(KEY_BYTES), reader.readRaw(KEY_BYTES));
  }

  void write(ByteWriter writer) {
    writer.writeRaw(agreementKey).writeRaw(signingKey);
  }
}
