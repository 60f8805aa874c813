package org.vikela.analysis.output;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Fills {@code {path:unit}} placeholders in plain text with the values of a JSON object. */
public final class FigureTemplate {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([\\w/]+):(\\w+)}");
  private static final String UNDEFINED = "-";
  private static final Map<String, Unit> UNITS =
      Map.of(
          "count",
          new Unit("%,.0f", 1),
          "number",
          new Unit("%,.1f", 1),
          "ratio",
          new Unit("%.3f", 1),
          "percent",
          new Unit("%.2f%%", 0.01),
          "hours",
          new Unit("%.1f h", 3600),
          "days",
          new Unit("%.1f days", 86_400),
          "megabytes",
          new Unit("%,.2f MB", 1e6),
          "gigabytes",
          new Unit("%,.2f GB", 1e9));

  private record Unit(String format, double divisor) {}

  private FigureTemplate() {}

  /** A null or missing value becomes a dash. A string is inserted as it is, whatever the unit. */
  public static String fillTemplate(String template, JsonNode object) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    formatValue(object.at("/" + match.group(1)), match.group(2))));
  }

  private static String formatValue(JsonNode value, String unitName) {
    Unit unit = UNITS.get(unitName);
    if (unit == null || !value.isNumber()) {
      return value.asText(UNDEFINED);
    }
    return String.format(Locale.ROOT, unit.format(), value.asDouble() / unit.divisor());
  }
}
