/**
 * Measures a checked history beside the oracle, in counters and histograms that add up across
 * machines.
 */
@NullMarked
package org.vikela.analysis.figure;

import org.jspecify.annotations.NullMarked;
