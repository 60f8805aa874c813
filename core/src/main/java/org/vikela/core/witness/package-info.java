/** Peers as witnesses of a device's history and of the time that passes while it is off. */
@NullMarked
package org.vikela.core.witness;

import org.jspecify.annotations.NullMarked;
