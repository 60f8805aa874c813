/**
 * Notes: encryption, copy tokens, ordered delivery, receipts and expiry.
 *
 * <p>{@code docs/promises.md} has the guarantees, and the OpenAPI file the fields that are named
 * here.
 *
 * <h2>Cancellation and retraction</h2>
 *
 * <ul>
 *   <li>A note stops being cancellable when any part of it is sent or exported, when it is
 *       readdressed, or when the device restarts, since a restart may be a restore. A reply that a
 *       facility's members share can only be retracted.
 *   <li>A retraction has its note's priority, and lives at least as long as that note and its grace
 *       period. It covers the note's resends to the same destination or its alias. A retracted note
 *       is readdressed only in one commit with its retraction.
 *   <li>A revoked handset's retraction is disputed, and so is its correction unless somebody had
 *       read or forwarded that. If two members decide before they meet, the rejection wins.
 *   <li>Cancelling a correction restores its original; retracting it does not.
 * </ul>
 *
 * <h2>Resends</h2>
 *
 * <p>A resend inherits the attachments, {@code author} and {@code in_reply_to}, unless a cancelled
 * or retracted note goes to a destination that is no party to the answered one. The destination
 * links it to an original that had an idempotency key, unless that was retracted, or the resend has
 * other text, another {@code in_reply_to} or a new attachment. Notes to different facilities are
 * not linked.
 *
 * <h2>Attachments</h2>
 *
 * <p>Fragments use only the energy of files. A carrier holds up to 128 MiB of them apart from its
 * notes, and evicts them when the flash is nearly full. A fenced destination refuses earlier
 * fragments, and requests the pending attachments of the notes that it still has. The sender then
 * seals those again, with the tokens that it has left.
 *
 * <h2>Onward referrals</h2>
 *
 * <p>The member who sent a referral onward adds a late attachment to the onward note, or after half
 * its lifetime sends it in a reply, or in a repeat of a form. She passes a retraction on as a
 * retraction, and a correction as a warning and a new onward note. A colleague sends warnings in
 * place of retractions, and each member repeats a colleague's warning that has had no receipt for a
 * day. The destination links the onward notes of all members as corrections and repeats.
 *
 * <p>A version that is valid again after a dispute is sent again, and replaces all earlier copies.
 * An automatic copy is stated as {@code sent_onward} once its referral is read. Cancelling or
 * retracting an onward note recalls its comment and undoes its {@code sent_onward}. Unless another
 * request for that destination stands, it also retracts the other versions there, and none follows.
 *
 * <h2>Deletion and retention</h2>
 *
 * <p>A deleted received note keeps its index and id, and a deleted sent note its outcome and
 * idempotency key. A damaged note that a forwarder lacks can be deleted only after a session with
 * each other member, who may repair it.
 *
 * <p>Besides unfinished notes, retention spares a sent {@code single_member} note for its lifetime
 * and grace period, and at most ten days. A restored device deletes nothing until it has the roster
 * from a push, an uplink or two peers.
 */
@NullMarked
package org.vikela.core.message;

import org.jspecify.annotations.NullMarked;
