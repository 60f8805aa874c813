package org.vikela.core.routing.split;

/**
 * How long a note has had its priority.
 *
 * @param lifetimeMicros the time from the start of that priority to the note's expiry
 * @param urgent whether the note is urgent, by its own priority or by inheritance
 */
public record NoteAge(long ageMicros, long lifetimeMicros, boolean urgent) {}
