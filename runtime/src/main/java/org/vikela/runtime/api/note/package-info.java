/**
 * The calls on notes, their attachments and drafts.
 *
 * <p>A search reads the notes that its index cannot exclude. The index does not help with a word of
 * under three letters, or one from a choice's label.
 *
 * <p>An archive has {@code inbox.csv}, {@code outbox.csv}, the same as JSON, and each note's body
 * and attachments in {@code inbox/INDEX/} or {@code outbox/INDEX/}. A log of over 10,000 entries
 * has those in inner zip files.
 *
 * <p>Retention spares a note while a draft's key starts with {@code reply-} and its {@code
 * message_id}. The note's deletion erases those drafts, and leaves an empty one, {@code erased.}
 * and that id, for the app to report and delete.
 */
@NullMarked
package org.vikela.runtime.api.note;

import org.jspecify.annotations.NullMarked;
