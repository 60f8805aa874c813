package org.vikela.core.kernel;

/** A numeric policy setting that a run may override by {@code key}. A switch is 0 or 1. */
public record Parameter(String key, double defaultValue, double minimum, double maximum) {
  public static Parameter createSwitch(String key, boolean enabledByDefault) {
    return new Parameter(key, enabledByDefault ? 1 : 0, 0, 1);
  }
}
