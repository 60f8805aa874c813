/** Fits the score network to the outcomes of pairs of splits. */
@NullMarked
package org.vikela.training.fit;

import org.jspecify.annotations.NullMarked;
