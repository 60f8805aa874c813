/** Runs the jobs of the plan, and collects their figures in one CSV file. */
@NullMarked
package org.vikela.benchmarks.measure;

import org.jspecify.annotations.NullMarked;
