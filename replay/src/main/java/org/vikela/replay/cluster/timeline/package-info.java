/** The file in which a launcher records where its machine's time goes. */
@NullMarked
package org.vikela.replay.cluster.timeline;

import org.jspecify.annotations.NullMarked;
