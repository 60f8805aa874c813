package org.vikela.core.message.note;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.vikela.core.identity.Ciphers;
import org.vikela.core.identity.Hashes;
import org.vikela.core.wire.ByteWriter;

/**
 * The key schedule of RFC 9180 in auth mode, with DHKEM(X25519, HKDF-SHA256) and AES-128-GCM.
 * Bouncy Castle's own cannot take an ephemeral key in this mode, which a deterministic device
 * needs; a test opens notes with it (journal/note-encryption.md).
 */
final class HpkeContext {
  static final int TAG_BYTES = 16;
  static final String INFO = "vikela note";

  private static final int KEY_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final int MODE_AUTH = 2;
  private static final byte[] EMPTY = {};
  private static final byte[] KEM_SUITE = {'K', 'E', 'M', 0, 0x20};
  private static final byte[] HPKE_SUITE = {'H', 'P', 'K', 'E', 0, 0x20, 0, 1, 0, 1};
  private static final byte[] ZERO_SALT = new byte[Hashes.SHA256_BYTES];
  private static final byte[] SCHEDULE_CONTEXT =
      new ByteWriter()
          .writeByte(MODE_AUTH)
          .writeRaw(extractKey(HPKE_SUITE, ZERO_SALT, "psk_id_hash", EMPTY))
          .writeRaw(extractKey(HPKE_SUITE, ZERO_SALT, "info_hash", encodeAscii(INFO)))
          .toByteArray();

  private final byte[] key;
  private final byte[] baseNonce;
  private final byte[] exporterSecret;

  /**
   * Derives the context that both ends share.
   *
   * @param agreements the ephemeral-static, then the static-static X25519 result
   * @param kemContext the ephemeral, the recipient's and the sender's public key
   */
  HpkeContext(byte[] agreements, byte[] kemContext) {
    byte[] kemKey = extractKey(KEM_SUITE, ZERO_SALT, "eae_prk", agreements);
    byte[] shared = expandKey(KEM_SUITE, kemKey, "shared_secret", kemContext, Hashes.SHA256_BYTES);
    byte[] secret = extractKey(HPKE_SUITE, shared, "secret", EMPTY);
    key = expandKey(HPKE_SUITE, secret, "key", SCHEDULE_CONTEXT, KEY_BYTES);
    baseNonce = expandKey(HPKE_SUITE, secret, "base_nonce", SCHEDULE_CONTEXT, NONCE_BYTES);
    exporterSecret = expandKey(HPKE_SUITE, secret, "exp", SCHEDULE_CONTEXT, Hashes.SHA256_BYTES);
  }

  byte[] exportSecret(String purpose, int length) {
    return expandKey(HPKE_SUITE, exporterSecret, "sec", encodeAscii(purpose), length);
  }

  /** Returns the cipher for the message with number {@code sequence}. */
  Cipher createCipher(int mode, long sequence) throws GeneralSecurityException {
    byte[] nonce = baseNonce.clone();
    for (int index = 0; index < Long.BYTES; index++) {
      nonce[NONCE_BYTES - 1 - index] ^= (byte) (sequence >>> (index * Byte.SIZE));
    }
    Cipher cipher = Ciphers.createAesGcm();
    cipher.init(
        mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
    return cipher;
  }

  private static byte[] extractKey(byte[] suite, byte[] salt, String label, byte[] material) {
    return Hashes.computeHmac(
        salt, writeLabel(new ByteWriter(), suite, label).writeRaw(material).toByteArray());
  }

  /** HKDF-Expand for a {@code length} of at most one hash block. */
  private static byte[] expandKey(byte[] suite, byte[] key, String label, byte[] info, int length) {
    ByteWriter input = writeLabel(new ByteWriter().writeFixed(length, Short.BYTES), suite, label);
    return Arrays.copyOf(
        Hashes.computeHmac(key, input.writeRaw(info).writeByte(1).toByteArray()), length);
  }

  private static ByteWriter writeLabel(ByteWriter writer, byte[] suite, String label) {
    return writer.writeRaw(encodeAscii("HPKE-v1")).writeRaw(suite).writeRaw(encodeAscii(label));
  }

  private static byte[] encodeAscii(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }
}
