/**
 * The message channel of a session: offers, transfers and gossip.
 *
 * <p>{@code docs/protocol.md} has the handover and the order of a session. These bound its latency:
 *
 * <ul>
 *   <li>The first urgent note for the peer needs no offer if it has at most 4 KiB.
 *   <li>Beyond 1 MiB in a session, a sender's notes may use only the energy of files, and its
 *       urgent ones leave a fifth of the link to routine ones.
 *   <li>A second member gets a few earlier notes before a new one. If it lacks more than about two
 *       seconds' worth, the new one goes first.
 *   <li>Transit starts once a note has been unconfirmed for ten seconds. Bodies in transit take at
 *       most 2 MiB of a carrier's heap, of which routine ones leave a quarter free.
 *   <li>On an uplink, no offer precedes a new receipt, or a small note that the peer is unlikely to
 *       have. A refused note is offered again after 5 s, with backoff.
 *   <li>On a narrowband link, receipts share every batch, and the roster and alerts get every
 *       fifth.
 * </ul>
 */
@NullMarked
package org.vikela.core.message.exchange;

import org.jspecify.annotations.NullMarked;
