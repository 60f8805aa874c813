/**
 * The radio medium of one encounter: range, adverts, links, Wi-Fi groups and shared airtime.
 *
 * <p>{@code docs/radio-model.md} has the settings, the profiles and the simplifications. These are
 * the remaining rules.
 *
 * <h2>Discovery</h2>
 *
 * <p>An advert's interval is extended by 5 ms on average. Each start of a scan draws a new phase,
 * and a sixth start in 30 s leaves the scan off. An advert within a scan window is heard unless it
 * is lost or collides. Adverts and scan windows are charged at their mean power.
 *
 * <h2>Links</h2>
 *
 * <p>A dialled peer must be advertising, stay in range and have a free link. Both ends hear of a
 * long frame's progress every 5 s. When the peer leaves or fails, each end keeps sending until its
 * timeout. A link runs on BLE, and on Wi-Fi while both ends are in one group; a contact's {@code
 * bytes_per_s} caps both. A device that asks for coalescing has its timers and events delayed to
 * the next tick, and pays for the longer links.
 *
 * <p>A Wi-Fi sender occupies its channel at every device in range. If the most occupied of those
 * hears n senders, it gets 1/n of the total goodput, which is 1, 0.90, 0.82, 0.69, 0.56, 0.39 and
 * 0.18 for n = 1, 10, 20, 50, 100, 200 and 400. A frame between two clients takes the airtime
 * twice.
 *
 * <h2>Mobile data</h2>
 *
 * <ul>
 *   <li>Hubs are always online, and reach each other at 100 Mbit/s. Downloads from two hubs each
 *       get the full rate.
 *   <li>A device learns of coverage 5 s after it starts. Its bytes are billed unless it is on
 *       mains.
 *   <li>A dial takes one round trip, or fails after 15 s. A frame arrives half a round trip after
 *       its end. Set-up, acknowledgements and a close take 40 bytes each.
 *   <li>{@code uplink.active_mw} is charged while bytes move, also if they reach nobody.
 *   <li>When a fault stops a radio, its peers are not told. A restarted hub refuses their next
 *       frame.
 * </ul>
 *
 * <h2>Narrowband links</h2>
 *
 * <p>A frame takes its bytes and the preamble at {@code bits_per_s}, and reaches each linked device
 * 50 ms after its end. A seeded share {@code loss_rate} of frames is lost, and so is a frame that
 * outlasts its row or overlaps the receiver's own. A lost frame still collides. The device keeps
 * the duty cycle, and the model does not.
 *
 * <h2>Energy</h2>
 *
 * <p>One wake covers the next second, and link traffic keeps the processor awake. With a link open,
 * the greater of the link's and the processor's power is charged. With none, a timer under 5 s
 * ahead keeps the processor awake until it is due.
 *
 * <p>The first charge is at a seeded, uniform time within one period. That period's budget is
 * prorated, to no less than 2,000 J or the whole budget. Nothing carries over.
 */
@NullMarked
package org.vikela.replay.radio;

import org.jspecify.annotations.NullMarked;
