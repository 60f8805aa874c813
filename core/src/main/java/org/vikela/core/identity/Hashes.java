package org.vikela.core.identity;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * SHA-256 and HMAC-SHA-256 from the platform's provider, which uses the processor's instructions.
 */
public final class Hashes {
  public static final int SHA256_BYTES = 32;
  private static final String HMAC = "HmacSHA256";

  /** A provider look-up costs more than hashing a receipt, so each thread keeps its instances. */
  private static final ThreadLocal<MessageDigest> SHA256 =
      ThreadLocal.withInitial(Hashes::createSha256);

  private static final ThreadLocal<Mac> MAC = ThreadLocal.withInitial(Hashes::createMac);

  private Hashes() {}

  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the platform has no SHA-256", e);
    }
  }

  public static byte[] computeSha256(byte[] data) {
    return SHA256.get().digest(data);
  }

  /** Returns the first 8 bytes of the SHA-256 of {@code data}. */
  static long computeId(byte[] data) {
    return ByteBuffer.wrap(computeSha256(data)).getLong();
  }

  public static byte[] computeHmac(byte[] key, byte[] data) {
    Mac mac = MAC.get();
    try {
      mac.init(new SecretKeySpec(key, HMAC));
    } catch (InvalidKeyException e) {
      throw new IllegalStateException(HMAC + " rejected a key of " + key.length + " bytes", e);
    }
    return mac.doFinal(data);
  }

  private static Mac createMac() {
    try {
      return Mac.getInstance(HMAC);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the platform has no " + HMAC, e);
    }
  }
}
