/** The command behind {@code benchmarks/run}. */
@NullMarked
package org.vikela.benchmarks;

import org.jspecify.annotations.NullMarked;
