/** Virtual time: the event queue, drifting clocks, and wake schedules in closed form. */
@NullMarked
package org.vikela.replay.time;

import org.jspecify.annotations.NullMarked;
