/** The messages between the launcher, replayers and device hosts; docs/protocol/replayer.md. */
@NullMarked
package org.vikela.replay.cluster.protocol;

import org.jspecify.annotations.NullMarked;
