/** Jazzer targets for everything that a device reads from its radio. */
@NullMarked
package org.vikela.core.fuzz;

import org.jspecify.annotations.NullMarked;
