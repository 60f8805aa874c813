package org.vikela.core.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentId;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;

/** The calls of an app that sends and reads attachments. */
public final class TestAttachments {
  private TestAttachments() {}

  /** Creates an attachment whose content depends only on {@code name} and {@code sizeBytes}. */
  public static Attachment createPhoto(String name, int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new SplittableRandom(name.hashCode()).nextBytes(content);
    return Attachment.of(name, "image/jpeg", content);
  }

  /** Sends an urgent note, and returns its id. */
  public static long sendReferral(
      TestDevice sender, String destination, Attachment... attachments) {
    NoteRequest request =
        NoteRequest.of(destination, "referral".getBytes(UTF_8), Priority.URGENT)
            .withAttachments(List.of(attachments));
    return sender.call(services -> TestStatuses.sendSeenNote(services, request));
  }

  public static AttachmentList listSent(TestDevice sender, long messageId) {
    return sender.read(
        services ->
            services
                .messages()
                .getAttachments()
                .listSent(
                    messageId,
                    Objects.requireNonNull(services.messages().findOutboxContent(messageId))));
  }

  /** Returns the attachments of all inbox entries. */
  public static List<AttachmentList.Item> listReceived(TestDevice device) {
    return TestApp.readInbox(device).stream()
        .flatMap(
            entry ->
                device
                    .read(services -> services.messages().getAttachments().listReceived(entry))
                    .items()
                    .stream())
        .toList();
  }

  public static byte @Nullable [] readContent(TestDevice device, AttachmentId id) {
    Attachment attachment =
        device.read(services -> services.messages().getAttachments().readAttachment(id));
    return attachment == null ? null : attachment.getContent();
  }
}
