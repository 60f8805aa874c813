/**
 * Reads a programme from CSV files or XLSX workbooks.
 *
 * <p>A merged cell counts in each row that it covers, and in {@code couriers} an empty {@code
 * courier} or {@code days} repeats the row above. Weekdays may be in English, French or Swahili. A
 * stop at {@code 2:00} after one at {@code 12:30} is refused as ambiguous, and so is an event from
 * {@code 2:00} to {@code 4:00}. A courier who does not return home each day counts as {@code
 * fixed}.
 */
@NullMarked
package org.vikela.plan.input;

import org.jspecify.annotations.NullMarked;
