/** Sharing one channel among hundreds of devices. */
@NullMarked
package org.vikela.core.crowd;

import org.jspecify.annotations.NullMarked;
