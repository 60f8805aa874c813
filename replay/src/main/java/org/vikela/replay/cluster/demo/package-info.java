/** The scenario of the demo, and a live view of the notes that move in it. */
@NullMarked
package org.vikela.replay.cluster.demo;

import org.jspecify.annotations.NullMarked;
