/**
 * Turns a run's history into promise verdicts, result files and a report. Nothing here depends on
 * the device's code.
 */
@NullMarked
package org.vikela.analysis;

import org.jspecify.annotations.NullMarked;
