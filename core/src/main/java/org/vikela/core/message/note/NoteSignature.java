package org.vikela.core.message.note;

import java.util.Arrays;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The sender's signature of a facility note's or a status's header, receipt and envelope. Any
 * holder of the facility's key could forge HPKE's authentication. It is the envelope's last field,
 * so it stays with a note that one member copies to another.
 */
public final class NoteSignature {
  /** The size of the field, with its key and length. */
  public static final int FIELD_BYTES = 2 + PublicKeys.SIGNATURE_BYTES;

  private static final int SIGNATURE_TAG = 31;
  private static final String PURPOSE = "vikela facility note";

  private NoteSignature() {}

  static byte[] signEnvelope(PrivateKeys keys, NoteHeader header, byte[] receipt, byte[] envelope) {
    byte[] signature =
        keys.sign(PURPOSE, computeDigest(header, receipt, envelope, envelope.length));
    return new FieldWriter(new ByteWriter(envelope.length + FIELD_BYTES).writeRaw(envelope))
        .writeBytes(SIGNATURE_TAG, signature)
        .toByteArray();
  }

  public static boolean isSignedBy(
      PublicKeys keys, NoteHeader header, byte[] receipt, byte[] envelope) {
    return envelope.length > FIELD_BYTES
        && keys.verify(
            PURPOSE,
            computeDigest(header, receipt, envelope, envelope.length - FIELD_BYTES),
            new FieldReader(
                    Arrays.copyOfRange(envelope, envelope.length - FIELD_BYTES, envelope.length))
                .getBytes(SIGNATURE_TAG));
  }

  private static byte[] computeDigest(
      NoteHeader header, byte[] receipt, byte[] envelope, int length) {
    return Hashes.computeSha256(
        header
            .write(new ByteWriter())
            .writeRaw(receipt)
            .writeRaw(envelope, 0, length)
            .toByteArray());
  }
}
