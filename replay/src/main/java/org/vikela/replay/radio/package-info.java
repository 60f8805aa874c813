/** The radio medium of one encounter: range, adverts, links, Wi-Fi groups and shared airtime. */
@NullMarked
package org.vikela.replay.radio;

import org.jspecify.annotations.NullMarked;
