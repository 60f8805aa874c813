/**
 * The messages between the launcher, replayers and device hosts.
 *
 * <p>Both ends of a connection prove the run secret with an HMAC, and compare a fingerprint of the
 * version, scenario and options. Each frame is then a length and one {@code Message}; an empty one
 * is a heartbeat.
 */
@NullMarked
package org.vikela.replay.cluster.protocol;

import org.jspecify.annotations.NullMarked;
