/** Learns a device's daily habits, and from them how soon it can reach each destination. */
@NullMarked
package org.vikela.core.routing.reach;

import org.jspecify.annotations.NullMarked;
