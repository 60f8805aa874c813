package org.vikela.scenario.oracle;

import org.vikela.scenario.Note;

/**
 * Asks when data that {@code source} holds from {@code startMicros} first reaches {@code target}.
 */
record Query(int source, int target, long startMicros, long deadlineMicros) {
  static Query fromNote(Note note) {
    return new Query(note.sender(), note.destination(), note.timeMicros(), note.expiryMicros());
  }
}
