/** Listening policies for comparison. */
@NullMarked
package org.vikela.baselines.listening;

import org.jspecify.annotations.NullMarked;
