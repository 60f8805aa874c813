/**
 * Routers: which peer gets how many of a note's copy tokens. No promise depends on them.
 *
 * <p>{@code docs/forwarding.md} is the overview. A member advertises its facility as a busy
 * destination that it has already reached, so routes lead to the nearest member. A hub is no
 * meeting and no neighbor.
 *
 * <h2>Hubs</h2>
 *
 * <ul>
 *   <li>A carrier's only token also moves to its hub. Of several carriers who offer a note
 *       together, one sends it.
 *   <li>A hub gives 2 tokens of an urgent note to each carrier, and 1 of a routine note to a single
 *       carrier in 12 hours. While the destination was connected within the last day, it keeps its
 *       last token and all routine notes.
 *   <li>A device with no live path gives at least 1 token to a neighbor that is online, or on the
 *       way to one.
 *   <li>Baselines but {@code direct} use the same rules, for their own village only. An uplink is a
 *       meeting with a hub whose predictability is {@code prophet.hub}.
 * </ul>
 *
 * <h2>Gateways</h2>
 *
 * <p>A gateway passes 1 token to the next one toward the destination or a member of it. It passes
 * half to the next one toward the destination's village, or else toward a site with an uplink.
 */
@NullMarked
package org.vikela.core.routing;

import org.jspecify.annotations.NullMarked;
