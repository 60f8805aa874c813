/** Fits the weights of the default router; docs/forwarding.md describes the method. */
@NullMarked
package org.vikela.training;

import org.jspecify.annotations.NullMarked;
