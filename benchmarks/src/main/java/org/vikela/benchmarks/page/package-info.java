/** Turns the CSV file of results into the benchmark page and its charts. */
@NullMarked
package org.vikela.benchmarks.page;

import org.jspecify.annotations.NullMarked;
