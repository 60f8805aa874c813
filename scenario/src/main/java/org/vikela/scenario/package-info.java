/**
 * The immutable model of a scenario. Times are microseconds from the start, intervals are
 * half-open, and a device is its zero-based row index in {@code devices.csv}.
 */
@NullMarked
package org.vikela.scenario;

import org.jspecify.annotations.NullMarked;
