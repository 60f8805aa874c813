package org.vikela.node.kiss;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@code KEY=VALUE} parts of one modem's option. An invalid one throws. */
final class ModemParameters {
  private final Map<String, String> unreadValues = new LinkedHashMap<>();
  private final List<String> knownKeys = new ArrayList<>();

  ModemParameters(List<String> parts) {
    for (String part : parts) {
      String[] pair = part.split("=", 2);
      if (pair.length != 2) {
        throw new IllegalArgumentException("expected KEY=VALUE, got '" + part + "'");
      }
      if (unreadValues.put(pair[0], pair[1]) != null) {
        throw new IllegalArgumentException(pair[0] + " is given twice");
      }
    }
  }

  String readName(String key, String defaultName, String... otherNames) {
    String name = takeValue(key);
    if (name == null || name.equals(defaultName)) {
      return defaultName;
    }
    if (!List.of(otherNames).contains(name)) {
      throw new IllegalArgumentException(
          "%s must be %s or %s, got '%s'"
              .formatted(key, defaultName, String.join(" or ", otherNames), name));
    }
    return name;
  }

  /** Returns a number in an inclusive range. With no {@code defaultValue}, it is required. */
  double readNumber(String key, @Nullable Double defaultValue, double minimum, double maximum) {
    String text = takeValue(key);
    if (text == null) {
      if (defaultValue == null) {
        throw new IllegalArgumentException(key + " is required with this firmware");
      }
      return defaultValue;
    }
    double value = text.matches("\\d+(\\.\\d+)?") ? Double.parseDouble(text) : Double.NaN;
    if (!(minimum <= value && value <= maximum)) {
      throw new IllegalArgumentException(
          "%s must be a number from %s to %s, got '%s'"
              .formatted(key, formatNumber(minimum), formatNumber(maximum), text));
    }
    return value;
  }

  int readInteger(String key, int defaultValue, int minimum, int maximum) {
    double value = readNumber(key, (double) defaultValue, minimum, maximum);
    if (value != Math.rint(value)) {
      throw new IllegalArgumentException(key + " must be an integer, got " + value);
    }
    return (int) value;
  }

  void requireAllRead() {
    if (!unreadValues.isEmpty()) {
      throw new IllegalArgumentException(
          "this address and firmware have no parameter '%s', only %s"
              .formatted(unreadValues.keySet().iterator().next(), String.join(", ", knownKeys)));
    }
  }

  private @Nullable String takeValue(String key) {
    knownKeys.add(key);
    return unreadValues.remove(key);
  }

  private static String formatNumber(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
