package org.vikela.scenario.io;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.vikela.scenario.ScenarioException;

/** Reads text input: gzipped if named {@code *.gz}, UTF-8 unless a byte order mark says UTF-16. */
public final class TextFiles {
  private static final int BUFFER_BYTES = 1 << 16;

  /** Consumes the text of a file. */
  @FunctionalInterface
  public interface Parser {
    void parseText(BufferedReader reader) throws IOException;
  }

  private TextFiles() {}

  /**
   * Passes the text of {@code file} to {@code parser}.
   *
   * @throws ScenarioException if the file is missing, truncated or in another encoding
   */
  public static void readText(Path file, Parser parser) {
    if (!Files.exists(file)) {
      throw new ScenarioException(file.toString(), "no such file");
    }
    try (InputStream bytes = Files.newInputStream(file);
        BufferedReader reader =
            decodeText(
                file.toString().endsWith(".gz")
                    ? new GZIPInputStream(bytes, BUFFER_BYTES)
                    : bytes)) {
      parser.parseText(reader);
    } catch (UncheckedIOException exception) {
      throw describeFailure(file, Objects.requireNonNull(exception.getCause()));
    } catch (IOException exception) {
      throw describeFailure(file, exception);
    }
  }

  private static BufferedReader decodeText(InputStream bytes) throws IOException {
    BOMInputStream stream =
        BOMInputStream.builder()
            .setInputStream(bytes)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    Charset charset =
        stream.hasBOM() ? Charset.forName(stream.getBOMCharsetName()) : StandardCharsets.UTF_8;
    return new BufferedReader(new InputStreamReader(stream, charset.newDecoder()));
  }

  private static ScenarioException describeFailure(Path file, IOException cause) {
    return new ScenarioException(
        file.toString(),
        cause instanceof CharacterCodingException
            ? "the encoding is not UTF-8; save the file as UTF-8"
            : "cannot be read: " + cause);
  }
}
