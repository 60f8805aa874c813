package org.vikela.scenario.io;

import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.vikela.scenario.Micros;
import org.vikela.scenario.ScenarioException;

/**
 * The scalar values of a TOML file by dotted key.
 *
 * @param locations {@code file:line} of each key
 */
record TomlFile(Path file, Map<String, String> values, Map<String, String> locations) {
  static TomlFile readFile(Path file) {
    StringWriter text = new StringWriter();
    TextFiles.readText(file, reader -> reader.transferTo(text));
    try {
      return fromTable(file, Toml.parse(text.toString()));
    } catch (StackOverflowError e) {
      // The parser is recursive and has no depth limit.
      throw new ScenarioException(file.toString(), "tables or arrays are nested too deeply");
    }
  }

  private static TomlFile fromTable(Path file, TomlParseResult table) {
    if (table.hasErrors()) {
      TomlParseError error = table.errors().get(0);
      throw new ScenarioException(
          file, error.position().line(), String.valueOf(error.getMessage()));
    }
    Map<String, String> values = new TreeMap<>();
    Map<String, String> locations = new TreeMap<>();
    for (List<String> keyPath : table.keyPathSet()) {
      String key = String.join(".", keyPath);
      String location = file + ":" + Objects.requireNonNull(table.inputPositionOf(keyPath)).line();
      if (table.isArray(keyPath)) {
        throw new ScenarioException(location, key + " must be a number, string or boolean");
      }
      if (locations.put(key, location) != null) {
        throw new ScenarioException(location, "duplicate key " + key);
      }
      values.put(key, formatValue(table.get(keyPath)));
    }
    return new TomlFile(file, values, locations);
  }

  /** Returns the non-negative seconds of {@code key} in microseconds, or 0 if it is absent. */
  long getMicros(String key) {
    String text = values.getOrDefault(key, "0");
    double seconds;
    try {
      seconds = Numbers.parseNumber(text, ',');
    } catch (NumberFormatException exception) {
      throw createError(key, "'" + text + "' " + exception.getMessage());
    }
    if (seconds < 0 || seconds > CsvRow.MAX_SECONDS) {
      throw createError(key, text + " is not between 0 and " + CsvRow.MAX_SECONDS);
    }
    return Micros.fromSeconds(seconds);
  }

  /** Applies {@code parser} to the value of {@code key} and adds the location to its error. */
  <T> T parseValue(String key, Function<String, T> parser) {
    try {
      return parser.apply(values.getOrDefault(key, ""));
    } catch (IllegalArgumentException exception) {
      throw createError(key, "is invalid: " + exception.getMessage());
    }
  }

  /** Returns a line that assigns {@code value}, quoted unless it is a decimal number. */
  static String formatEntry(String key, String value) {
    boolean isNumber = value.matches("-?(0|[1-9]\\d{0,17})(\\.\\d+)?");
    return key + " = " + (isNumber ? value : "\"" + Toml.tomlEscape(value) + "\"");
  }

  ScenarioException createError(String key, String problem) {
    return new ScenarioException(locations.getOrDefault(key, file.toString()), key + " " + problem);
  }

  /** Writes {@code 2e9} as {@code 2000000000}, so that integer settings accept it. */
  private static String formatValue(@Nullable Object value) {
    return value instanceof Double number && Double.isFinite(number)
        ? BigDecimal.valueOf(number).stripTrailingZeros().toPlainString()
        : String.valueOf(value);
  }
}
