/**
 * Reliable links between the stations of a shared half-duplex channel: discovery, channel access,
 * selective repeat and the duty cycle. It knows no identities; a session runs on each link.
 */
@NullMarked
package org.vikela.core.narrowband;

import org.jspecify.annotations.NullMarked;
