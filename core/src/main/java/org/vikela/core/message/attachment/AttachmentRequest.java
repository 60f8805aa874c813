package org.vikela.core.message.attachment;

/**
 * A fenced destination's statement that its inbox has a note whose attachments are pending.
 *
 * @param sender the roster index of the note's sender
 * @param completeMask has the bit of each position whose attachment is whole at the destination
 */
public record AttachmentRequest(int sender, long messageId, int completeMask) {}
