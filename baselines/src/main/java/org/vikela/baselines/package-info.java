/** Policies that the simulator compares with those of the product. */
@NullMarked
package org.vikela.baselines;

import org.jspecify.annotations.NullMarked;
