/** Runs a whole scenario in one process, on in-memory storage. */
@NullMarked
package org.vikela.replay.simulation;

import org.jspecify.annotations.NullMarked;
