/** A device with its disk, entropy and recorded history, driven by plain-data requests. */
@NullMarked
package org.vikela.replay.handset;

import org.jspecify.annotations.NullMarked;
