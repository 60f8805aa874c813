/** Turns a scenario into the meetings that the router would see. */
@NullMarked
package org.vikela.training.trace;

import org.jspecify.annotations.NullMarked;
