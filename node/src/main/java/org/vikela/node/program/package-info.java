/** A programme's directory: its key, its signed roster and newly enrolled devices. */
@NullMarked
package org.vikela.node.program;

import org.jspecify.annotations.NullMarked;
