package org.vikela.core.message.inbox;

import org.vikela.core.message.note.StreamId;

/**
 * Notes that held-back notes wait for. Some in the range may be held back themselves.
 *
 * @param urgent whether an urgent note waits for them
 * @param waitingSinceMicros the latest creation of a note that waits, an urgent one if any, on the
 *     age clock
 */
public record MissingNotes(
    StreamId stream,
    long firstSequence,
    long lastSequence,
    boolean urgent,
    long waitingSinceMicros) {}
