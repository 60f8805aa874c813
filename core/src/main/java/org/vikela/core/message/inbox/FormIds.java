package org.vikela.core.message.inbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.vikela.core.app.OdkHeader;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;

/**
 * The digests of an ODK submission's {@code instanceID} and {@code deprecatedID}. They link its
 * versions also if the sender named no message id, as after a wipe.
 *
 * @param erasedInstanceId the {@code instanceID} itself in a tombstone, or empty. A forwarder needs
 *     it to post a correction as an edit.
 */
record FormIds(
    @Nullable Long instanceDigest, @Nullable Long deprecatedDigest, String erasedInstanceId) {
  static final FormIds NONE = new FormIds(null, null, "");

  /** A form can compute any other id from its answers, so that is erased with them. */
  private static final Pattern RANDOM_ID = Pattern.compile("uuid:[0-9a-fA-F-]{1,36}");

  /** An onward note has none: its version may be valid again after a rejected edit. */
  static FormIds parseContent(@Nullable NoteContent content) {
    OdkHeader header = content != null && content.onward() != null ? null : findHeader(content);
    return header == null
        ? NONE
        : new FormIds(
            computeDigest(header.instanceId()),
            header.deprecatedId().equals(header.instanceId())
                ? null
                : computeDigest(header.deprecatedId()),
            "");
  }

  /** Returns the ids for the tombstone of a note with {@code content}. */
  FormIds withErasedContent(@Nullable NoteContent content) {
    OdkHeader header = findHeader(content);
    return header != null && RANDOM_ID.matcher(header.instanceId()).matches()
        ? new FormIds(instanceDigest, deprecatedDigest, header.instanceId())
        : this;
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
