package org.vikela.core.routing.forecast;

import java.util.List;

/**
 * What a sender's outbox says about one unconfirmed note.
 *
 * @param predecessors the latest earlier notes to the same destination, the newest first
 */
public record PendingNote(
    int destination,
    long ageMicros,
    long lifetimeMicros,
    boolean urgent,
    List<Predecessor> predecessors) {
  /** Predecessors are searched for among this many of the sender's notes. */
  public static final int SEARCHED_NOTE_COUNT = 32;

  /** An earlier note, and whether its receipt has come. */
  public record Predecessor(long ageMicros, boolean confirmed) {}
}
