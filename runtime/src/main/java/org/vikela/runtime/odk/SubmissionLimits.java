package org.vikela.runtime.odk;

import java.util.List;
import java.util.Locale;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.NoteRequest;

/** Refuses what a note cannot hold, with a message that ODK Collect shows to the worker. */
final class SubmissionLimits {
  private static final String FILE_ADVICE =
      "Fill in the form again with smaller or fewer files. For small photos, open Collect's Settings,"
          + " Form management, and set Image size to Small.";
  private static final String DOCUMENT_ADVICE =
      "Divide the people or items of this form among several new forms, and tell your supervisor that the form is too long.";

  private SubmissionLimits() {}

  /** Fails unless a note that has the attachments {@code saved} can also hold {@code added}. */
  static void requireWithinLimits(List<AttachmentList.Item> saved, List<Attachment> added) {
    long totalBytes = saved.stream().mapToLong(item -> item.descriptor().getSentBytes()).sum();
    for (Attachment file : added) {
      AttachmentDescriptor descriptor = file.getDescriptor();
      requireAtMost(
          descriptor.name(), descriptor.sizeBytes(), Attachment.MAX_BYTES, "bytes", FILE_ADVICE);
      totalBytes += descriptor.sizeBytes();
    }
    requireAtMost(
        "the form", totalBytes, Attachment.MAX_BYTES_PER_NOTE, "bytes of files", FILE_ADVICE);
    requireAtMost(
        "the form",
        (long) saved.size() + added.size(),
        Attachment.MAX_COUNT_PER_NOTE,
        "files",
        FILE_ADVICE);
  }

  /** Fails unless a note's body can hold a submission's XML of {@code sizeBytes}. */
  static void requireDocumentSize(long sizeBytes) {
    requireAtMost(
        "the form", sizeBytes, NoteRequest.MAX_BODY_BYTES, "bytes of answers", DOCUMENT_ADVICE);
  }

  private static void requireAtMost(
      String subject, long amount, int limit, String unit, String advice) {
    if (amount > limit) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.TOO_LARGE,
          String.format(
              Locale.ROOT,
              "NOT SENT: %s has %d %s, over the limit of %d. %s If it is urgent, write a note in Vikela now.",
              subject,
              amount,
              unit,
              limit,
              advice));
    }
  }
}
