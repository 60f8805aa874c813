/** The coordinator's division of the channel among broadcasts and unicast transfers. */
@NullMarked
package org.vikela.core.crowd.planner;

import org.jspecify.annotations.NullMarked;
