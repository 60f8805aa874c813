package org.vikela.analysis.figure;

import java.util.Locale;

/** Why an urgent note missed 24 hours although the oracle did not. */
public enum LateCause {
  REFUSED("the sender did not save it"),
  BLOCKED_BEHIND_PREDECESSOR("it arrived, but waited for an earlier note"),
  FAULT("a device had a fault"),
  OUT_OF_ENERGY("a radio was out of energy"),
  ASLEEP("two devices did not hear each other"),
  NO_SESSION("two devices in range opened no link"),
  OUT_OF_TIME("a contact ended too soon"),
  NO_TOKEN("a carrier had no spare copy"),
  CARRIER_DECLINED("a carrier chose not to pass a copy");

  private final String description;

  LateCause(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }

  /** Returns the spelling in result files, which is also the cause's {@link Tally} group. */
  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String toVillageGroup(String village) {
    return getKey() + ":" + village;
  }
}
