/** What a replayer or device host measures of its own use of the machine. */
@NullMarked
package org.vikela.replay.cluster.usage;

import org.jspecify.annotations.NullMarked;
