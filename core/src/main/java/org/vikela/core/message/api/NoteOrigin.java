package org.vikela.core.message.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Standing;

/**
 * Who first wrote a note that was sent onward.
 *
 * @param sender with the name and village that it had for that note
 * @param senderWallMillis what its wall clock showed then, if that is known
 * @param author see {@link NoteContent}
 * @param attachments those that it was saved with, which may not all have been passed on yet
 * @param verified whether the signature of {@code sender} covers the body and all these fields.
 *     Otherwise they are the statement of the device that sent the note onward.
 */
public record NoteOrigin(
    Member sender,
    Standing senderStatus,
    @Nullable Long senderWallMillis,
    String author,
    List<AttachmentDescriptor> attachments,
    boolean verified) {}
