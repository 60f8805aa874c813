/**
 * A process that runs the engine for its own devices and shares encounters with its peers.
 *
 * <p>Each device has a <b>home</b> replayer, which holds its radio state, and a <b>host</b>
 * process, which holds its program and disk. An <b>encounter</b> is a set of overlapping contacts,
 * and a <b>stay</b> is one device's interval in it. The home whose devices stay longest in sum is
 * the <b>arbiter</b>, to which the other homes delegate their devices. All of this follows from the
 * scenario, so nothing is elected.
 *
 * <pre>{@code
 * host -- home replayer -- Delegate --> arbiter
 *      <-- Step ---------- Step --
 *      -- StepReply ------ StepReply -->
 *                      <-- Return --
 * }</pre>
 *
 * <p>Nothing is retransmitted. These rules make every loss safe:
 *
 * <ul>
 *   <li>A delegation ends with its connection. The home then reboots the device and delegates it
 *       again; an unpaced encounter waits for that. Every step passes through the home, so two
 *       arbiters never drive one device.
 *   <li>A device's time never decreases. Its host refuses an earlier step, so a replayer's
 *       checkpoint may be stale.
 *   <li>Skipped time ages nothing. Devices are off while a paced clock jumps forward.
 *   <li>A scenario row runs once, and history survives. Both are recorded in the device's own
 *       commit, which is synced before any frame, advert or API reply leaves.
 *   <li>Empty disks are fenced. A replayer that joins with no checkpoint raises its devices' commit
 *       counters above any lost commit.
 * </ul>
 */
@NullMarked
package org.vikela.replay.cluster.replayer;

import org.jspecify.annotations.NullMarked;
