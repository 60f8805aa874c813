package org.vikela.core.message.inbox;

import org.vikela.core.message.note.StreamId;

/**
 * Notes that held-back notes wait for. Some in the range may be held back themselves.
 *
 * @param urgent whether an urgent note waits for them
 */
public record MissingNotes(StreamId stream, long lastSequence, boolean urgent) {}
