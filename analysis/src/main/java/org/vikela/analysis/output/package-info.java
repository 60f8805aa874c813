/** Writes a run's CSV and JSON files, and the digest that commands print. */
@NullMarked
package org.vikela.analysis.output;

import org.jspecify.annotations.NullMarked;
