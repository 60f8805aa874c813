package org.vikela.core.message.inbox;

import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.note.StreamId;

/**
 * A note that has just become inbox entry {@code index}.
 *
 * @param remainingMicros an upper bound on the rest of its time to live
 * @param copied whether it came from another member's inbox
 */
public record AppendedNote(
    long index,
    StreamId stream,
    long messageId,
    long remainingMicros,
    NoteContent content,
    boolean copied) {}
