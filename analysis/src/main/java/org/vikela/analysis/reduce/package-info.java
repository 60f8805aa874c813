/**
 * Reduces one machine's checked history to what involves other machines, and merges the reductions.
 * {@code docs/run-output.md} states what the merge proves.
 */
@NullMarked
package org.vikela.analysis.reduce;

import org.jspecify.annotations.NullMarked;
