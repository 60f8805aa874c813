package org.vikela.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.vikela.core.identity.PrivateKeys;

/** An owner-only text file that holds a key seed in hexadecimal. */
public final class KeyFile {
  private KeyFile() {}

  /** Writes a new random seed to {@code file}, and returns its keys. */
  public static PrivateKeys generateKeys(Path file) throws IOException {
    DurableFiles.writeAtomically(
        file, (generateHex(PrivateKeys.SEED_BYTES) + "\n").getBytes(UTF_8));
    return readKeys(file);
  }

  public static PrivateKeys readKeys(Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), UTF_8).strip();
    if (!text.matches("\\p{XDigit}{64}")) {
      throw new IllegalArgumentException(
          file + " is not a key file: expected 64 hexadecimal digits");
    }
    return new PrivateKeys(HexFormat.of().parseHex(text));
  }

  static String generateHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
