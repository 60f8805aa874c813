package org.vikela.core.identity;

import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** An X25519 key for agreement and HPKE, and an Ed25519 key for signatures. */
public record PublicKeys(byte[] agreementKey, byte[] signingKey) {
  public static final int KEY_BYTES = 32;
  public static final int SIGNATURE_BYTES = 64;

  /** Returns whether {@code signature} was made over {@code data} for this {@code purpose}. */
  public boolean verify(String purpose, byte[] data, byte[] signature) {
    byte[] message = bindPurpose(purpose, data);
    return signature.length == SIGNATURE_BYTES
        && Ed25519.verify(signature, 0, signingKey, 0, message, 0, message.length);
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
