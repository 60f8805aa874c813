/**
 * Bounds the notes that any router can show in time, given each contact's bytes and send order.
 *
 * <p>The upper bound is a Lagrangian relaxation: with a price on each contact's bytes, streams are
 * independent, and each is solved exactly. The lower bound is a schedule that knows the future.
 * {@code journal/capacity-bound.md} has the proof and the results.
 */
@NullMarked
package org.vikela.benchmarks.capacity;

import org.jspecify.annotations.NullMarked;
