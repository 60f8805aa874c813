/** Advances each device to its next encounter, and each encounter as its participants arrive. */
@NullMarked
package org.vikela.replay.scheduler;

import org.jspecify.annotations.NullMarked;
