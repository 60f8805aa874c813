/** Fits a network to examples by gradient descent. */
@NullMarked
package org.vikela.training.fit;

import org.jspecify.annotations.NullMarked;
