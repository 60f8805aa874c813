package org.vikela.core.compression;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.vikela.core.wire.ByteReader;

/**
 * Compresses short text and XML with a range coder and a model that is primed with a dictionary.
 * Time is linear in the text's length. Thread-safe.
 *
 * <p>The dictionary and every constant of this package are part of the wire format. A change to one
 * needs a new encoding, beside this one. See journal/note-compression.md.
 */
public final class TextCodec {
  private static final String DICTIONARY_NAME = "/org/vikela/core/compression/dictionary-1.txt";

  /** Primes the model at the first use. */
  private static final class ModelHolder {
    static final TextModel MODEL = new TextModel(readDictionary());
  }

  private TextCodec() {}

  /** Returns the code of any bytes, without their count. Zeros may be appended to it. */
  public static byte[] compress(byte[] text) {
    RangeCoder.Encoder encoder = new RangeCoder.Encoder();
    ModelHolder.MODEL.codeText(encoder, text);
    return encoder.finishOutput();
  }

  /** Returns {@code length} bytes for any {@code code}, so the caller must authenticate that. */
  public static byte[] decompress(ByteReader code, int length) {
    return ModelHolder.MODEL.codeText(new RangeCoder.Decoder(code), new byte[length]);
  }

  private static byte[] readDictionary() {
    try (InputStream input =
        Objects.requireNonNull(
            TextCodec.class.getResourceAsStream(DICTIONARY_NAME), DICTIONARY_NAME)) {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      for (int value = input.read(); value >= 0; value = input.read()) {
        // A checkout may have converted the line endings.
        if (value != '\r') {
          output.write(value);
        }
      }
      return output.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + DICTIONARY_NAME, e);
    }
  }
}
