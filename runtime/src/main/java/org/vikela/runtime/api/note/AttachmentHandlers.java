package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.api.AttachmentId;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.MessageIds;
import org.vikela.runtime.content.ContentTypes;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** Describes and serves the attachments of notes. */
final class AttachmentHandlers {
  private static final Pattern ID_FORMAT =
      Pattern.compile("([0-9]{1,9})-([0-9a-f]{16})-([0-9]{1,2})");

  private AttachmentHandlers() {}

  /** Adds the fields that describe {@code attachments} to the {@code json} of their note. */
  static ObjectNode putAttachments(ObjectNode json, AttachmentList attachments, Request request) {
    ArrayNode array =
        json.put("attachments_pending", attachments.pending()).putArray("attachments");
    for (AttachmentList.Item item : attachments.items()) {
      AttachmentDescriptor descriptor = item.descriptor();
      ObjectNode element =
          array
              .addObject()
              .put("name", descriptor.name())
              .put("content_type", descriptor.contentType())
              .put("size_bytes", descriptor.sizeBytes())
              .put("state", Json.formatEnum(item.state()))
              .put("transferred_bytes", item.transferredBytes());
      if (!descriptor.isOmitted()) {
        element.put("sha256", descriptor.sha256());
      }
      if (item.readable()) {
        element.put("content_path", request.appendKey(getContentPath(formatId(item.id()))));
      }
    }
    return json;
  }

  static boolean mayReadContent(Request request) {
    return request.mayReadPath(getContentPath(request.getPathParameter("attachment_id")));
  }

  static Response getContent(Request request) throws IOException {
    HttpException notFound =
        new HttpException(Status.NOT_FOUND, "this device has no whole attachment with that id");
    Matcher parts = ID_FORMAT.matcher(request.getPathParameter("attachment_id"));
    if (!parts.matches()) {
      throw notFound;
    }
    AttachmentId id =
        new AttachmentId(
            Integer.parseInt(parts.group(1)),
            Objects.requireNonNull(MessageIds.parse(parts.group(2))),
            Integer.parseInt(parts.group(3)));
    request.exchange().heap().reserveBytes(Attachment.MAX_BYTES);
    Attachment attachment =
        request
            .getDevice()
            .query(
                services ->
                    Optional.ofNullable(services.messages().getAttachments().readAttachment(id)))
            .orElseThrow(() -> notFound);
    AttachmentDescriptor descriptor = attachment.getDescriptor();
    byte[] content = attachment.getContent();
    return ContentTypes.setTypeHeaders(
        new Response(Status.OK, content.length, output -> output.write(content)),
        descriptor.name(),
        descriptor.contentType());
  }

  private static String formatId(AttachmentId id) {
    return id.senderIndex() + "-" + MessageIds.format(id.messageId()) + "-" + id.position();
  }

  private static String getContentPath(String attachmentId) {
    return "/v1/attachments/" + attachmentId + "/content";
  }

  /** Returns the attachments of each of {@code entries}, by its index. */
  static Map<Long, AttachmentList> listReceived(List<InboxEntry> entries, Messages messages) {
    return entries.stream()
        .collect(Collectors.toMap(InboxEntry::index, messages.getAttachments()::listReceived));
  }
}
