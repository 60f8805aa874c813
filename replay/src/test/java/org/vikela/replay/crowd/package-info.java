/** Tests of real devices in a crowd, on the radio and energy model. */
@NullMarked
package org.vikela.replay.crowd;

import org.jspecify.annotations.NullMarked;
