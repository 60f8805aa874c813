/** Starts, restarts and stops the processes of one machine. */
@NullMarked
package org.vikela.replay.cluster.launcher;

import org.jspecify.annotations.NullMarked;
