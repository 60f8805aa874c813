/** The radio medium of one encounter: range, beacons, links, broadcasts and shared airtime. */
@NullMarked
package org.vikela.replay.radio;

import org.jspecify.annotations.NullMarked;
