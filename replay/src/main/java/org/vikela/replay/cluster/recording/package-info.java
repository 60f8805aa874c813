/** The history that replayers and device hosts write while they run. */
@NullMarked
package org.vikela.replay.cluster.recording;

import org.jspecify.annotations.NullMarked;
