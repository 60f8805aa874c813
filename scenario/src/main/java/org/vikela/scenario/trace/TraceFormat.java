package org.vikela.scenario.trace;

import java.util.Locale;

/** The supported layouts of a contact trace. */
public enum TraceFormat {
  /** {@code time CONN a b up|down}: connection events of the ONE simulator. */
  ONE,
  /** {@code t i j}: one row per 20-second slot that ends at {@code t}. */
  SOCIOPATTERNS,
  /** {@code a b start end}: one row per sighting of {@code b} by {@code a}. */
  HAGGLE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
