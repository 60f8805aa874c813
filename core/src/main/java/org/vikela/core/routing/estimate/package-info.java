/** What a device learns from its own meetings, and the advert in which it tells a peer. */
@NullMarked
package org.vikela.core.routing.estimate;

import org.jspecify.annotations.NullMarked;
