/** What every feature of a device shares: settings, clocks, timers and the open transaction. */
@NullMarked
package org.vikela.core.kernel;

import org.jspecify.annotations.NullMarked;
