package org.vikela.core.identity;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteWriter;

/**
 * Encrypts the records of a backup for one owner, a handset or the programme itself, with
 * AES-256-GCM. The nonce, which comes first, is an HMAC of the plaintext.
 */
public final class BackupCipher {
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  private final SecretKeySpec key;
  private final byte[] nonceKey;

  public BackupCipher(PrivateKeys ownerKeys, PublicKeys programKeys) {
    byte[] secret = ownerKeys.deriveSecret("vikela roster backup");
    key = new SecretKeySpec(Hashes.computeHmac(secret, programKeys.signingKey()), "AES");
    nonceKey = ownerKeys.deriveSecret("vikela roster backup nonce");
  }

  public byte[] encryptRecord(byte[] plaintext) {
    byte[] nonce = Arrays.copyOf(Hashes.computeHmac(nonceKey, plaintext), NONCE_BYTES);
    try {
      byte[] ciphertext = createCipher(Cipher.ENCRYPT_MODE, nonce).doFinal(plaintext);
      return new ByteWriter().writeRaw(nonce).writeRaw(ciphertext).toByteArray();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed to encrypt a roster record", e);
    }
  }

  /** Returns null if {@code record} is altered, or is of another owner or programme. */
  public byte @Nullable [] decryptRecord(byte[] record) {
    if (record.length < NONCE_BYTES + TAG_BYTES) {
      return null;
    }
    try {
      return createCipher(Cipher.DECRYPT_MODE, Arrays.copyOf(record, NONCE_BYTES))
          .doFinal(record, NONCE_BYTES, record.length - NONCE_BYTES);
    } catch (AEADBadTagException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed to decrypt a roster record", e);
    }
  }

  private Cipher createCipher(int mode, byte[] nonce) throws GeneralSecurityException {
    Cipher cipher = Ciphers.createAesGcm();
    cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
    return cipher;
  }
}
