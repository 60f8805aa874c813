/**
 * Reads published contact traces: ONE, SocioPatterns and Haggle.
 *
 * <p>Headers, comments, extra columns and self-contacts are skipped, and time 0 is the midnight
 * before the first contact. Haggle's two directions merge. In ONE's format, a repeated {@code up}
 * and an unmatched {@code down} are dropped, and an open link closes at the last event. In a short
 * trace, the warm-up is cut to a quarter of the duration and lifetimes to half, so that some notes
 * are scored.
 */
@NullMarked
package org.vikela.scenario.trace;

import org.jspecify.annotations.NullMarked;
