package org.vikela.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UnsupportedEncodingException;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;

/** The named values of a query string or a JSON body. Every error is a 400 that names the field. */
public final class Fields {
  /** Bounds a body's tree, which can take 30 times the heap of its text, to about 1 MB. */
  private static final int MAX_TOKEN_COUNT = 16_384;

  private final JsonNode values;
  private final boolean numbersAreText;

  private Fields(JsonNode values, boolean numbersAreText) {
    this.values = values;
    this.numbersAreText = numbersAreText;
  }

  static Fields parseQuery(@Nullable String rawQuery) {
    ObjectNode values = Json.createObject();
    for (String pair : Objects.requireNonNullElse(rawQuery, "").split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (parts.length == 2 && !parts[1].isEmpty()) {
        values.put(decodeComponent(parts[0], parts[0]), decodeComponent(parts[0], parts[1]));
      } else if (parts.length == 2 && !values.has(parts[0])) {
        values.putNull(parts[0]);
      }
    }
    return new Fields(values, true);
  }

  private static String decodeComponent(String name, String encoded) {
    try {
      return URLDecoder.decode(encoded, UTF_8.name());
    } catch (IllegalArgumentException e) {
      throw HttpException.createBadRequest(
          name + " has a malformed percent escape; encode % as %25");
    } catch (UnsupportedEncodingException e) {
      throw new IllegalStateException("the platform has no UTF-8", e);
    }
  }

  /** Parses an object that has only {@code knownNames}; an empty body is an empty object. */
  static Fields parseJson(byte[] body, List<String> knownNames) {
    return fromObject(
        "the request body", body.length == 0 ? Json.createObject() : readTree(body), knownNames);
  }

  private static Fields fromObject(String name, JsonNode values, List<String> knownNames) {
    if (!values.isObject()) {
      throw HttpException.createBadRequest(name + " must be a JSON object");
    }
    for (Map.Entry<String, JsonNode> field : values.properties()) {
      if (!knownNames.contains(field.getKey())) {
        throw HttpException.createBadRequest(
            "unknown field '" + field.getKey() + "'; expected one of " + knownNames);
      }
    }
    return new Fields(values, false);
  }

  /** Checks the syntax of {@code body} without building a tree, which could exhaust the heap. */
  public static void requireJsonObject(byte[] body) {
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      if (parser.nextToken() != JsonToken.START_OBJECT
          || parser.skipChildren().nextToken() != null) {
        throw HttpException.createBadRequest("the request body must be one JSON object");
      }
    } catch (IOException e) {
      throw createSyntaxError(e);
    }
  }

  public Optional<String> findText(String name) {
    if (!values.hasNonNull(name)) {
      return Optional.empty();
    }
    if (!values.get(name).isTextual()) {
      throw HttpException.createBadRequest(name + " must be a string");
    }
    return Optional.of(values.get(name).asText());
  }

  /** As {@link #findText}, but an empty query parameter is an empty text instead of no value. */
  public Optional<String> findClearableText(String name) {
    return numbersAreText && values.path(name).isNull() ? Optional.of("") : findText(name);
  }

  public String getText(String name) {
    return findText(name).orElseThrow(() -> HttpException.createBadRequest(name + " is required"));
  }

  public boolean hasText(String name, String text) {
    return text.equals(values.path(name).textValue());
  }

  /** Reads an array of strings, which a query string has as JSON text. */
  public Optional<List<String>> findTexts(String name) {
    if (!values.hasNonNull(name)) {
      return Optional.empty();
    }
    List<String> texts = new ArrayList<>();
    JsonNode array = numbersAreText ? parseArray(values.get(name).asText()) : values.get(name);
    array.forEach(element -> texts.add(element.textValue()));
    if (!array.isArray() || texts.contains(null)) {
      throw HttpException.createBadRequest(name + " must be a JSON array of strings");
    }
    return Optional.of(texts);
  }

  public byte[] getBase64(String name) {
    try {
      // base64(1) wraps its output in lines.
      return Base64.getDecoder().decode(getText(name).replace("\r", "").replace("\n", ""));
    } catch (IllegalArgumentException e) {
      throw HttpException.createBadRequest(name + " is not valid base64");
    }
  }

  public <E extends Enum<E>> Optional<E> findEnum(String name, Class<E> type) {
    List<E> constants = List.of(type.getEnumConstants());
    List<String> choices = constants.stream().map(Json::formatEnum).collect(Collectors.toList());
    Optional<Integer> index = findText(name).map(choices::indexOf);
    if (index.orElse(0) < 0) {
      throw HttpException.createBadRequest(name + " must be one of " + choices);
    }
    return index.map(constants::get);
  }

  public boolean getFlag(String name) {
    return findBoolean(name).orElse(false);
  }

  public Optional<Boolean> findBoolean(String name) {
    if (numbersAreText || !values.hasNonNull(name)) {
      return findEnum(name, Flag.class).map(flag -> flag == Flag.TRUE);
    }
    if (!values.get(name).isBoolean()) {
      throw HttpException.createBadRequest(name + " must be true or false");
    }
    return Optional.of(values.get(name).asBoolean());
  }

  /** Returns whether the field is present with a value that removes what it names. */
  public boolean isNullOrFalse(String name) {
    JsonNode value = values.path(name);
    return value.isNull() || (value.isBoolean() && !value.asBoolean());
  }

  /** Reads an optional array of objects that have only {@code knownNames}. */
  public List<Fields> listObjects(String name, String... knownNames) {
    if (values.hasNonNull(name) && !values.get(name).isArray()) {
      throw HttpException.createBadRequest(name + " must be an array");
    }
    List<Fields> objects = new ArrayList<>();
    values
        .path(name)
        .forEach(
            element ->
                objects.add(fromObject("each element of " + name, element, List.of(knownNames))));
    return objects;
  }

  /** Reads an object that has only {@code knownNames}. */
  public Optional<Fields> findObject(String name, String... knownNames) {
    return values.hasNonNull(name)
        ? Optional.of(fromObject(name, values.get(name), List.of(knownNames)))
        : Optional.empty();
  }

  public Optional<Long> findInteger(String name, long minimum) {
    return findNumber(
            name,
            "an integer of at least " + minimum,
            value -> value >= minimum && value == Math.rint(value))
        .map(Double::longValue);
  }

  /** Reads a number of seconds; a value too large for the result becomes {@link Long#MAX_VALUE}. */
  public Optional<Long> findMicros(String name) {
    return findNumber(name, "a number of seconds that is not negative", value -> value >= 0)
        .map(seconds -> Math.round(seconds * Micros.SECOND));
  }

  private Optional<Double> findNumber(String name, String expectation, Predicate<Double> isValid) {
    if (!values.hasNonNull(name)) {
      return Optional.empty();
    }
    JsonNode value = values.get(name);
    HttpException invalid = HttpException.createBadRequest(name + " must be " + expectation);
    if (!numbersAreText && !value.isNumber()) {
      throw invalid;
    }
    try {
      double number = new BigDecimal(value.asText()).doubleValue();
      if (!isValid.test(number)) {
        throw invalid;
      }
      return Optional.of(number);
    } catch (NumberFormatException e) {
      throw invalid;
    }
  }

  /** Returns a missing node if {@code text} is malformed. */
  private static JsonNode parseArray(String text) {
    try {
      return Json.MAPPER.reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readTree(text);
    } catch (JsonProcessingException e) {
      return Json.MAPPER.missingNode();
    }
  }

  private static JsonNode readTree(byte[] body) {
    try {
      requireFewTokens(body);
      return Json.MAPPER.reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readTree(body);
    } catch (IOException e) {
      throw createSyntaxError(e);
    }
  }

  private static void requireFewTokens(byte[] body) throws IOException {
    if (body.length <= MAX_TOKEN_COUNT) {
      return;
    }
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      for (int tokenCount = 1; parser.nextToken() != null; tokenCount++) {
        if (tokenCount > MAX_TOKEN_COUNT) {
          throw HttpException.createBadRequest(
              "the request body has more than " + MAX_TOKEN_COUNT + " JSON tokens");
        }
      }
    }
  }

  private static HttpException createSyntaxError(IOException e) {
    // The parser's own message may quote a note's body.
    JsonLocation location = e instanceof JsonProcessingException json ? json.getLocation() : null;
    return HttpException.createBadRequest(
        "the request body is malformed JSON"
            + (location == null
                ? ""
                : " at line " + location.getLineNr() + ", column " + location.getColumnNr()));
  }

  private enum Flag {
    TRUE,
    FALSE
  }
}
