package org.vikela.benchmarks.capacity;

import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.ScenarioHeader;

/** A share of {@code summary.json}. */
enum Metric {
  URGENT_24H,
  URGENT_BEFORE_EXPIRY,
  ROUTINE_BEFORE_EXPIRY;

  boolean isUrgent() {
    return this != ROUTINE_BEFORE_EXPIRY;
  }

  boolean isScored(Note note, ScenarioHeader header) {
    return note.urgent() == isUrgent() && header.isScored(note.timeMicros(), note.expiryMicros());
  }

  long getDeadlineMicros(Note note) {
    return this == URGENT_24H
        ? note.timeMicros() + Math.min(Micros.PER_DAY, note.ttlMicros())
        : note.expiryMicros();
  }
}
