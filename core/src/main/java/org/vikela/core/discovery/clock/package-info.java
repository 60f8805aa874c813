/** The slot clock that devices agree on through their meetings. */
@NullMarked
package org.vikela.core.discovery.clock;

import org.jspecify.annotations.NullMarked;
