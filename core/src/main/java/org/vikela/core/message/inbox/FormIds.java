package org.vikela.core.message.inbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;
import org.vikela.core.app.OdkHeader;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;

/**
 * The digests of an ODK submission's {@code instanceID} and {@code deprecatedID}. They link its
 * versions also if the sender named no message id, as after a wipe.
 */
record FormIds(@Nullable Long instanceDigest, @Nullable Long deprecatedDigest) {
  static final FormIds NONE = new FormIds(null, null);

  /** An onward note has none: its version may be valid again after a rejected edit. */
  static FormIds parseContent(@Nullable NoteContent content) {
    OdkHeader header = content != null && content.onward() != null ? null : findHeader(content);
    return header == null
        ? NONE
        : new FormIds(
            computeDigest(header.instanceId()),
            header.deprecatedId().equals(header.instanceId())
                ? null
                : computeDigest(header.deprecatedId()));
  }

  /** Returns null unless {@code content} is XML that may be a submission. */
  static @Nullable OdkHeader findHeader(@Nullable NoteContent content) {
    return content != null && NoteContent.isSubmissionType(content.contentType())
        ? OdkHeader.parseSubmission(content.body())
        : null;
  }

  private static @Nullable Long computeDigest(String id) {
    return id.isEmpty() ? null : NoteEvent.computeBodyDigest(id.getBytes(UTF_8));
  }
}
