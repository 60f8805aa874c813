/** A process that runs devices on SQLite for their home replayer, and serves their HTTP APIs. */
@NullMarked
package org.vikela.replay.cluster.host;

import org.jspecify.annotations.NullMarked;
