/** Small self-verifying facts that travel toward one device instead of flooding. */
@NullMarked
package org.vikela.core.message.gossip;

import org.jspecify.annotations.NullMarked;
