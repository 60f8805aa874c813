package org.vikela.cli.blackbox;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** Deterministic contents and skewed choices. */
final class Payloads {
  private Payloads() {}

  static byte[] generateBytes(String name, int sizeBytes) {
    String hash = computeSha256(name.getBytes(StandardCharsets.UTF_8));
    byte[] bytes = new byte[sizeBytes];
    new SplittableRandom(HexFormat.fromHexDigitsToLong(hash, 0, 2 * Long.BYTES)).nextBytes(bytes);
    return bytes;
  }

  static String computeSha256(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Chooses index {@code i} with a probability about proportional to {@code 1 / (i + 1)}. */
  static <T> T chooseSkewed(List<T> items, Random random) {
    return items.get((int) Math.pow(items.size() + 1, random.nextDouble()) - 1);
  }
}
