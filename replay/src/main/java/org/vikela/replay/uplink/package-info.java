/**
 * Carries packets between encounters, and orders them in virtual time.
 *
 * <p>An uplink joins no encounters. Each of its ends is simulated where its device is, and the ends
 * exchange {@link org.vikela.replay.uplink.Packet}s, which take half a round trip. That latency is
 * the lookahead of a conservative synchronization:
 *
 * <ul>
 *   <li>A <b>group</b> is the covered devices of one encounter. It reports a <b>bound</b>, before
 *       which it sends nothing unless it receives something.
 *   <li>A device in no group has a <b>promise</b>: the start of its next coverage.
 *   <li>The router derives a group's <b>limit</b> from the others' bounds and promises. The group
 *       has all of its packets that arrive before then.
 * </ul>
 *
 * <p>A narrowband link joins no encounters either. Its gateways are members of their groups at all
 * times, and the start of each frame is a packet, which takes a modem's latency.
 *
 * <p>Only an encounter with a hub, a gateway or an open uplink waits for its limit. After a
 * failure, or an API call that steps a device before its bound, a packet may be late. That is a
 * delay in the network; a lost packet ends its connection silently.
 */
@NullMarked
package org.vikela.replay.uplink;

import org.jspecify.annotations.NullMarked;
