package org.vikela.core.identity;

import java.security.GeneralSecurityException;
import java.security.Provider;
import javax.crypto.Cipher;
import org.jspecify.annotations.Nullable;

/** AES-GCM from the platform's provider. */
public final class Ciphers {
  private static final String AES_GCM = "AES/GCM/NoPadding";

  /** Searching all providers for each cipher costs more than a handshake's encryption. */
  private static final Provider PROVIDER = createAesGcm(null).getProvider();

  private Ciphers() {}

  /** Returns a new, uninitialized cipher. */
  public static Cipher createAesGcm() {
    return createAesGcm(PROVIDER);
  }

  private static Cipher createAesGcm(@Nullable Provider provider) {
    try {
      return provider == null ? Cipher.getInstance(AES_GCM) : Cipher.getInstance(AES_GCM, provider);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the platform has no AES-GCM", e);
    }
  }
}
