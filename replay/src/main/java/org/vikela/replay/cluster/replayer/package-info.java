/** A process that runs the engine for its own devices and shares encounters with its peers. */
@NullMarked
package org.vikela.replay.cluster.replayer;

import org.jspecify.annotations.NullMarked;
