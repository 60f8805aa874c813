/** A device as a process; {@link org.vikela.node.LanNode} runs one on a real network. */
@NullMarked
package org.vikela.node;

import org.jspecify.annotations.NullMarked;
