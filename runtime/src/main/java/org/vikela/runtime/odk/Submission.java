package org.vikela.runtime.odk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.hc.core5.http.message.BasicNameValuePair;
import org.apache.hc.core5.net.WWWFormCodec;
import org.bouncycastle.util.encoders.Hex;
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
import org.xml.sax.SAXException;

/** A filled form and its attachments. */
record Submission(String instanceId, Priority priority, byte[] document, List<Part> attachments) {
  private static final String FORM_PART_NAME = "xml_submission_file";

  /** A client that splits a submission over several requests marks all but the last with this. */
  private static final String INCOMPLETE_PART_NAME = "*isIncomplete*";

  static final String PRIORITY_FIELD = "vikela_priority";

  private static final int MAX_NAME_LENGTH = 255;
  private static final Pattern MEDIA_TYPE = Pattern.compile("\\p{Graph}{1,127}");

  /**
   * Parses and checks a request, so that saving it can fail only before its first note.
   *
   * @param mayBeUrgent whether an encrypted submission of a form id and version could be urgent
   */
  static Submission parseParts(List<Part> parts, BiPredicate<String, String> mayBeUrgent) {
    List<Part> forms =
        parts.stream()
            .filter(part -> part.name().equals(FORM_PART_NAME))
            .collect(Collectors.toList());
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
            .collect(Collectors.toList());
    requireValidAttachments(attachments);
    Priority priority = isUrgent(root, mayBeUrgent) ? Priority.URGENT : Priority.ROUTINE;
    return new Submission(instanceId, priority, document, attachments);
  }

  /**
   * Sends the form, then each attachment, in one transaction. A repeated part saves nothing, unless
   * its note has expired or was undeliverable.
   */
  OutboxEntry sendTo(Messages messages, String destination) {
    PartNote formNote = PartNote.findAttempt(messages, createKey(FORM_PART_NAME, 0));
    OutboxEntry form = formNote.sendNote(messages, destination, priority, "text/xml", document);
    List<Runnable> newSends = new ArrayList<>();
    for (Part attachment : attachments) {
      PartNote note =
          PartNote.findAttempt(messages, createKey(attachment.name(), formNote.attemptIndex()));
      String contentType =
          String.format(
              "%s; submission=%s; %s",
              attachment.mediaType(),
              MessageIds.format(form.messageId()),
              WWWFormCodec.format(
                  List.of(new BasicNameValuePair("name", attachment.name())), UTF_8));
      Runnable send =
          () -> note.sendNote(messages, destination, priority, contentType, attachment.content());
      if (note.earlier() == null) {
        newSends.add(send);
      } else {
        // Only a repeat can conflict. A refusal after a write would close the device's sessions.
        send.run();
      }
    }
    newSends.forEach(Runnable::run);
    return form;
  }

  /** An attachment names its form's note, so each attempt of the form has its own attachments. */
  private String createKey(String partName, int formAttemptIndex) {
    ByteWriter identity = new ByteWriter().writeString(instanceId).writeString(partName);
    if (formAttemptIndex > 0) {
      identity.writeVarint(formAttemptIndex);
    }
    return "odk:" + Hex.toHexString(Hashes.computeSha256(identity.toByteArray()));
  }

  private static void requireValidAttachments(List<Part> attachments) {
    Set<String> names = new HashSet<>();
    for (Part part : attachments) {
      if (part.name().length() > MAX_NAME_LENGTH) {
        throw HttpException.createBadRequest(
            "an attachment's name has "
                + part.name().length()
                + " characters, and its content_type holds "
                + MAX_NAME_LENGTH);
      }
      if (!MEDIA_TYPE.matcher(part.mediaType()).matches()) {
        throw HttpException.createBadRequest("'" + part.name() + "' has an invalid Content-Type");
      }
      if (!names.add(part.name())) {
        throw HttpException.createBadRequest("two attachments are named '" + part.name() + "'");
      }
    }
  }

  private static void requireNoteSize(Part part) {
    if (part.content().length > NoteRequest.MAX_BODY_BYTES) {
      throw new HttpException(
          Status.CONTENT_TOO_LARGE,
          String.format(
              Locale.ROOT,
              "'%s' has %d bytes, and the limit for a form or attachment is %d",
              part.name(),
              part.content().length,
              NoteRequest.MAX_BODY_BYTES));
    }
  }

  private static Element parseDocument(byte[] document) {
    try {
      return Xml.parseRoot(document);
    } catch (SAXException e) {
      throw HttpException.createBadRequest(FORM_PART_NAME + " is not valid XML: " + e.getMessage());
    }
  }

  private static boolean isUrgent(Element root, BiPredicate<String, String> mayBeUrgent) {
    if (root.getAttribute("encrypted").equals("yes")) {
      return mayBeUrgent.test(root.getAttribute("id"), root.getAttribute("version"));
    }
    return Xml.listDescendants(root, PRIORITY_FIELD).stream()
        .anyMatch(field -> field.getTextContent().trim().equalsIgnoreCase("urgent"));
  }
}
