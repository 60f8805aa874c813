/** Ports and plain data that a host supplies: clocks, battery, radio, flash and entropy. */
@NullMarked
package org.vikela.core.platform;

import org.jspecify.annotations.NullMarked;
