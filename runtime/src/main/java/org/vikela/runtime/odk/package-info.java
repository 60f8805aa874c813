/**
 * An OpenRosa server: published files are its forms, and its submissions become notes.
 *
 * <p>{@code docs/odk.md} is the user's description. The server has no Digest or Basic
 * authentication.
 *
 * <h2>Forms</h2>
 *
 * <ul>
 *   <li>A file that replaces a media file takes its place in the form, whatever its name and
 *       publisher. Withdrawing that correction unlists the form.
 *   <li>A form that computes a media name needs every earlier file with that name's constant start.
 *       A {@code search()} question with an image column needs every earlier media file.
 *   <li>A form with several names gets the media that were corrected under any of them. If the
 *       names' media differ otherwise, it is marked "(conflicting versions)" until the file is
 *       published under each name.
 *   <li>A node also parses a form with JavaRosa, which needs a heap of 60 times the form's size.
 *   <li>Publishing refuses an entity list without its columns while a form registers into it, and
 *       the reverse.
 *   <li>Listing requests the missing forms, and a listed form is never evicted. A restored device
 *       answers 503 until a peer has updated its catalog. The numbers in versions are compared by
 *       value.
 * </ul>
 *
 * <h2>Submissions</h2>
 *
 * <ul>
 *   <li>{@code xml_submission_file} is the note's body, and each other part an attachment.
 *   <li>A repeated {@code meta/instanceID} gets 201, and its new files join the same note. The same
 *       id with other content gets 409, and a submission with no id gets 400, as does a control
 *       character that XML forbids.
 *   <li>A new file of a deleted note travels in a repeat of its form.
 *   <li>An edit names its original in {@code meta/deprecatedID}. It goes to the destination of its
 *       form's last valid note. One that changes {@code vikela_destination} goes there, and
 *       retracts the other versions. An encrypted form cannot have that field.
 *   <li>A routine edit of an unknown form gets 503 once, or three times while its original gets
 *       that too. A restored, wiped or replacement handset accepts it at once.
 *   <li>An urgent encrypted submission is overdue unless {@code submission.xml.enc} is delivered
 *       too.
 *   <li>While the destination is not in the roster, the answer is 503 and nothing is saved.
 * </ul>
 *
 * <h2>Labels</h2>
 *
 * <p>Labels come only from the version that was filled in. A device keeps them after that version
 * is replaced or expires, and the members of a facility copy up to 8 MiB of them from each other.
 * Values stay raw if the version is withdrawn, or if two files may have had it. A label's computed
 * part is not evaluated, and Markdown is not rendered.
 *
 * <h2>Earlier releases</h2>
 *
 * <p>A withdrawal by release 0.4.0 marks the submissions of all earlier versions. Those of a form
 * that release 0.3.0 published are marked only if its own publisher withdraws it. That release did
 * not list versions, so a form that replaced one of its files can show raw values until it is
 * published with an unused version. The destination also links an edit to its original by their
 * instance ids, which is all that a sender on release 0.5.0 states.
 */
@NullMarked
package org.vikela.runtime.odk;

import org.jspecify.annotations.NullMarked;
