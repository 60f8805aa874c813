/** Fixtures that run real nodes on the loopback interface. */
@NullMarked
package org.vikela.node.testing;

import org.jspecify.annotations.NullMarked;
