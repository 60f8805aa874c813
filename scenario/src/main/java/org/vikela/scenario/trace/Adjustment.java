package org.vikela.scenario.trace;

/** The ways in which an import merges, repairs or drops rows. */
public enum Adjustment {
  HEADER("header or comment lines skipped"),
  OTHER_EVENT("events other than CONN skipped"),
  SELF_CONTACT("self-contacts dropped"),
  REPEATED_UP("repeated 'up' events dropped"),
  UNMATCHED_DOWN("'down' events without an 'up' dropped"),
  UNCLOSED_UP("'up' events without a 'down' closed at the end of the trace"),
  ZERO_LENGTH("zero-length sightings extended to one slot"),
  CLIPPED_SLOT("slots that start before time 0 clipped"),
  MERGED("rows merged into an overlapping or adjacent contact of the same pair");

  private final String description;

  Adjustment(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
