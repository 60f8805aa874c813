package org.vikela.core.identity;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** An X25519 key for agreement and HPKE, and an Ed25519 key for signatures. Thread-safe. */
public final class PublicKeys {
  public static final int KEY_BYTES = 32;
  public static final int SIGNATURE_BYTES = 64;

  private final byte[] agreementKey;
  private final byte[] signingKey;

  private final Curves curves;
  private final boolean readsCompressedNotes;

  PublicKeys(byte[] agreementKey, byte[] signingKey, Curves curves) {
    this(agreementKey, signingKey, curves, false);
  }

  private PublicKeys(
      byte[] agreementKey, byte[] signingKey, Curves curves, boolean readsCompressedNotes) {
    this.readsCompressedNotes = readsCompressedNotes;
    this.curves = curves;
    this.agreementKey = agreementKey;
    this.signingKey = signingKey;
  }

  public byte[] agreementKey() {
    return agreementKey;
  }

  public byte[] signingKey() {
    return signingKey;
  }

  /**
   * Returns whether the keys were enrolled for a release that reads compressed notes. A {@link
   * RosterEntry} states this, and {@link #write} does not.
   */
  public boolean readsCompressedNotes() {
    return readsCompressedNotes;
  }

  public PublicKeys withReadsCompressedNotes(boolean value) {
    return new PublicKeys(agreementKey, signingKey, curves, value);
  }

  /** Returns the first 8 bytes of the signing key. */
  public long getId() {
    return new ByteReader(signingKey).readLong();
  }

  /** Returns whether {@code signature} was made over {@code data} for this {@code purpose}. */
  public boolean verify(String purpose, byte[] data, byte[] signature) {
    return signature.length == SIGNATURE_BYTES
        && curves.verifySignature(signingKey, bindPurpose(purpose, data), signature);
  }

  /** Returns whether {@code signed} ends with a signature of its other bytes. */
  boolean verifyAppendedSignature(String purpose, byte[] signed) {
    ByteReader reader = new ByteReader(signed);
    return verify(
        purpose, reader.readRaw(signed.length - SIGNATURE_BYTES), reader.readRaw(SIGNATURE_BYTES));
  }

  static byte[] bindPurpose(String purpose, byte[] data) {
    return new ByteWriter().writeString(purpose).writeRaw(data).toByteArray();
  }

  public static PublicKeys read(ByteReader reader) {
    return new PublicKeys(reader.readRaw(KEY_BYTES), reader.readRaw(KEY_BYTES), Curves.DEFAULT);
  }

  public void write(ByteWriter writer) {
    writer.writeRaw(agreementKey).writeRaw(signingKey);
  }
}
