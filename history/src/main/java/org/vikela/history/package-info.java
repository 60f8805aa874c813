/**
 * The record format of a run's {@code history/} directory. Times are true microseconds from the
 * start, and a device is its row index in {@code devices.csv}.
 */
@NullMarked
package org.vikela.history;

import org.jspecify.annotations.NullMarked;
