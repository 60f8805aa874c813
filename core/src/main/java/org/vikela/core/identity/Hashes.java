package org.vikela.core.identity;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * SHA-256 and HMAC-SHA-256 from the platform's provider, which uses the processor's instructions.
 */
public final class Hashes {
  public static final int SHA256_BYTES = 32;
  private static final String HMAC = "HmacSHA256";

  private Hashes() {}

  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the platform has no SHA-256", e);
    }
  }

  public static byte[] computeSha256(byte[] data) {
    return createSha256().digest(data);
  }

  public static byte[] computeHmac(byte[] key, byte[] data) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(key, HMAC));
      return mac.doFinal(data);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the platform has no " + HMAC, e);
    }
  }
}
