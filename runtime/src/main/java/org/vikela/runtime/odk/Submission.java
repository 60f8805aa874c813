package org.vikela.runtime.odk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.vikela.core.identity.Hashes;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.wire.ByteWriter;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Status;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.SAXException;

/** A filled form and its attachments. */
record Submission(String instanceId, Priority priority, byte[] document, List<Part> attachments) {
  private static final String FORM_PART_NAME = "xml_submission_file";

  /** A client that splits a submission over several requests marks all but the last with this. */
  private static final String INCOMPLETE_PART_NAME = "*isIncomplete*";

  private static final String PRIORITY_FIELD = "vikela_priority";

  static Submission parseParts(List<Part> parts) {
    List<Part> forms = parts.stream().filter(part -> part.name().equals(FORM_PART_NAME)).toList();
    if (forms.size() != 1) {
      throw HttpException.createBadRequest(
          "expected one multipart/form-data part named "
              + FORM_PART_NAME
              + ", got "
              + forms.size());
    }
    parts.forEach(Submission::requireNoteSize);
    byte[] document = forms.get(0).content();
    Element root = parseDocument(document);
    String instanceId =
        Xml.findText(root, "meta", "instanceID")
            .orElseThrow(
                () -> HttpException.createBadRequest(FORM_PART_NAME + " has no meta/instanceID"));
    List<Part> attachments =
        parts.stream()
            .filter(part -> !Set.of(FORM_PART_NAME, INCOMPLETE_PART_NAME).contains(part.name()))
            .toList();
    return new Submission(instanceId, readPriority(root), document, attachments);
  }

  /** Sends the form, then each attachment, in one transaction. A repeated part saves nothing. */
  OutboxEntry sendTo(Messages messages, String destination) {
    OutboxEntry form = messages.send(createNote(destination, FORM_PART_NAME, "text/xml", document));
    for (Part attachment : attachments) {
      String contentType =
          "%s; submission=%s; name=%s"
              .formatted(
                  attachment.mediaType(),
                  MessageIds.format(form.messageId()),
                  URLEncoder.encode(attachment.name(), UTF_8));
      messages.send(createNote(destination, attachment.name(), contentType, attachment.content()));
    }
    return form;
  }

  private NoteRequest createNote(
      String destination, String partName, String contentType, byte[] body) {
    byte[] partHash =
        Hashes.computeSha256(
            new ByteWriter().writeString(instanceId).writeString(partName).toByteArray());
    return new NoteRequest(
        destination,
        body,
        priority,
        priority.getDefaultTtlMicros(),
        contentType,
        "odk:" + HexFormat.of().formatHex(partHash));
  }

  private static void requireNoteSize(Part part) {
    if (part.content().length > NoteRequest.MAX_BODY_BYTES) {
      throw new HttpException(
          Status.CONTENT_TOO_LARGE,
          "'%s' has %d bytes, and the limit for a form or attachment is %d"
              .formatted(part.name(), part.content().length, NoteRequest.MAX_BODY_BYTES));
    }
  }

  private static Element parseDocument(byte[] document) {
    try {
      return Xml.parseRoot(document);
    } catch (SAXException e) {
      throw HttpException.createBadRequest(FORM_PART_NAME + " is not valid XML: " + e.getMessage());
    }
  }

  private static Priority readPriority(Element root) {
    Node field = root.getElementsByTagNameNS("*", PRIORITY_FIELD).item(0);
    return field != null && field.getTextContent().strip().equalsIgnoreCase("urgent")
        ? Priority.URGENT
        : Priority.ROUTINE;
  }
}
