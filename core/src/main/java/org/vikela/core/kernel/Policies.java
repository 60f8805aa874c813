package org.vikela.core.kernel;

import java.util.Collections;
import java.util.Map;

/** The names of the selected policies, and overrides of their {@link Parameter}s by key. */
public record Policies(
    String routing, String listening, String caching, String crowd, Map<String, Double> overrides) {
  /** The name of the project's own policy of each kind. */
  public static final String OWN = "vikela";

  public static final Policies DEFAULT = new Policies(OWN, OWN, OWN, OWN, Collections.emptyMap());

  /** Returns the value of {@code parameter}; costs a hash lookup. */
  public double getValue(Parameter parameter) {
    return overrides.getOrDefault(parameter.key(), parameter.defaultValue());
  }

  public boolean isEnabled(Parameter parameter) {
    return getValue(parameter) != 0;
  }
}
