/** Runs the engine on small scenarios with scripted devices. */
@NullMarked
package org.vikela.replay.testing;

import org.jspecify.annotations.NullMarked;
