/**
 * A client of the device API, and the forwarding of an inbox to a webhook.
 *
 * <p>{@code docs/records-systems.md} has the payloads. A forwarder prints no note body and no
 * reason for a refusal, and honours {@code http_proxy}, {@code https_proxy} and {@code no_proxy}.
 * Its cursor file is refused for another device or programme, and while another forwarder uses it.
 *
 * <ul>
 *   <li>A note is read again before each attempt, so one that was deleted during an outage is not
 *       sent.
 *   <li>Credentials in an OpenRosa URL are sent as Digest authentication if the server asks for
 *       that, and otherwise as Basic.
 *   <li>If an OpenRosa server lacks the version that a correction replaces, {@code deprecatedID} is
 *       changed to the latest one that it has, or removed.
 *   <li>A person's skip ends the attempts of every forwarder that has failed on the note. One
 *       forwarder's refusal ends no other's.
 *   <li>A webhook gets a deleted retraction with {@code deleted} and an empty body. A facility's
 *       gap is posted once for each missing note.
 *   <li>A refused post of another kind than a note, gap or attachment sets nothing aside, and gets
 *       one more attempt at each start and every hour.
 *   <li>If a restore or a full disk loses a mark, the forwarder sets it again.
 * </ul>
 */
@NullMarked
package org.vikela.node.client;

import org.jspecify.annotations.NullMarked;
