package org.vikela.analysis.output;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads and writes the JSON files of an output directory. */
public final class Json {
  private static final int DECIMAL_PLACES = 6;
  private static final ObjectMapper MAPPER =
      JsonMapper.builder().enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN).build();

  private Json() {}

  public static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  /** Puts a rounded {@code value}, or null if it is undefined or infinite. */
  public static void putNumber(ObjectNode object, String key, double value) {
    if (Double.isFinite(value)) {
      object.put(
          key,
          BigDecimal.valueOf(value)
              .setScale(DECIMAL_PLACES, RoundingMode.HALF_EVEN)
              .stripTrailingZeros());
    } else {
      object.putNull(key);
    }
  }

  public static JsonNode readFile(Path file) {
    try {
      return MAPPER.readTree(Files.readAllBytes(file));
    } catch (JacksonException e) {
      throw new IllegalArgumentException(file + ": " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void writeFile(Path file, JsonNode content) {
    try {
      Files.writeString(
          file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(content) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
