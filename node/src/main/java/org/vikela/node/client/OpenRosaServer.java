package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hc.client5.http.entity.mime.ByteArrayBody;
import org.apache.hc.client5.http.entity.mime.FormBodyPart;
import org.apache.hc.client5.http.entity.mime.FormBodyPartBuilder;
import org.apache.hc.client5.http.entity.mime.HttpMultipartMode;
import org.apache.hc.client5.http.entity.mime.MultipartEntityBuilder;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.io.support.ClassicRequestBuilder;
import org.apache.hc.core5.http.message.BasicNameValuePair;
import org.vikela.core.message.api.NoteContent;
import org.vikela.runtime.odk.AnswerReader;
import org.vikela.runtime.odk.Xml;
import org.w3c.dom.Element;
import org.xml.sax.SAXException;

/**
 * Submits forms to an OpenRosa server. The server recognizes a repeat by its instanceID, and adds
 * the repeat's files to the submission, which is how a late attachment follows.
 */
public final class OpenRosaServer extends RecordsSystem {
  private static final String SUBMISSION_PATH = "submission";
  private static final Pattern MEDIA_TYPE = Pattern.compile("[\\w.+-]+/[\\w.+-]+");
  private static final Set<Integer> VERSION_STATUSES =
      Set.of(HttpStatus.SC_BAD_REQUEST, HttpStatus.SC_NOT_FOUND, HttpStatus.SC_CONFLICT);

  private boolean probed;

  /** Uses the client's URL as ODK Collect uses its server URL. */
  public OpenRosaServer(RecordsClient client) {
    super(client);
  }

  static boolean isSubmission(JsonNode entry) {
    return NoteContent.isSubmissionType(entry.path("content_type").asText());
  }

  /** Returns whether {@code entry} is a submission that a server can tell from others. */
  static boolean hasInstanceId(JsonNode entry) {
    return isSubmission(entry) && SubmissionIds.hasInstanceId(decodeDocument(entry));
  }

  /** Returns the content key of the form of {@code entry}, or "" unless it is a submission. */
  static String findFormKey(JsonNode entry) {
    return isSubmission(entry) ? AnswerReader.findContentKey(decodeDocument(entry)).orElse("") : "";
  }

  @Override
  boolean takesOnlySubmissions() {
    return true;
  }

  @Override
  Acceptance sendRequest(Request request) throws IOException {
    List<AttachedFile> files = request.files();
    try {
      return new Acceptance(true, postVersions(request, files), false, false);
    } catch (IOException e) {
      if (files.isEmpty()
          || request.post().type() == Post.Type.ATTACHMENT
          || HttpFailures.isOutage(e)
          || (e instanceof ApiException answer && answer.isConfigurationRefused())) {
        throw e;
      }
      // A file that the server refuses must not keep the form from it.
      try {
        return new Acceptance(false, postVersions(request, List.of()), false, false);
      } catch (IOException secondFailure) {
        secondFailure.addSuppressed(e);
        throw secondFailure;
      }
    }
  }

  /**
   * ODK Central answers alike for a wrong URL or password, and for an unknown or forbidden form.
   */
  @Override
  boolean isEntryRefused(JsonNode entry, ApiException refusal) throws IOException {
    return switch (refusal.getStatus()) {
      case HttpStatus.SC_NOT_FOUND, HttpStatus.SC_METHOD_NOT_ALLOWED, HttpStatus.SC_GONE ->
          queryServer("HEAD", SUBMISSION_PATH).getStatus() == HttpStatus.SC_NO_CONTENT;
      case HttpStatus.SC_UNAUTHORIZED, HttpStatus.SC_FORBIDDEN -> isForbiddenAlone(entry, refusal);
      default -> refusal.isContentRefused();
    };
  }

  /** If only HEAD fails, a POST without a body reveals the authentication scheme. */
  @Override
  void negotiateAuthentication() throws IOException {
    if (probed || probeWithHead()) {
      return;
    }
    sendProbe("POST");
    // An outage may have just ended, and a server may refuse an empty POST without a challenge.
    probeWithHead();
  }

  /** Returns false after a failure that may affect only HEAD requests. */
  private boolean probeWithHead() throws IOException {
    try {
      if (sendProbe("HEAD") == HttpStatus.SC_METHOD_NOT_ALLOWED) {
        probeAfterRejectedHead();
      }
      return true;
    } catch (IOException e) {
      rethrowUnlessRequestSpecific(e);
      return false;
    }
  }

  /** A working server, or its proxy, may fail every empty POST. */
  private void probeAfterRejectedHead() throws IOException {
    try {
      sendProbe("POST");
    } catch (IOException e) {
      rethrowUnlessRequestSpecific(e);
    }
  }

  private static void rethrowUnlessRequestSpecific(IOException failure) throws IOException {
    if (failure instanceof ApiException answer
        ? !answer.isTransient() || !answer.getRetryDelay().isZero()
        : HttpFailures.isOutage(failure)) {
      throw failure;
    }
  }

  private int sendProbe(String method) throws IOException {
    return client.negotiateAuthentication(createRequest(method, SUBMISSION_PATH).build());
  }

  /**
   * A server refuses a correction of a version that it lacks: ODK Central with 404, and KoboToolbox
   * with 400. The correction then replaces the latest version that the server has, or none. After a
   * 409, which an outdated version gets, it must not become a second submission.
   *
   * @return the deprecatedID that the server has accepted
   */
  private String postVersions(Request request, List<AttachedFile> files) throws IOException {
    JsonNode entry = request.post().entry();
    ApiException conflict = null;
    for (Iterator<String> ids = request.deprecatedIds().iterator(); ; ) {
      String id = ids.next();
      if (id.isEmpty() && conflict != null) {
        throw conflict;
      }
      try {
        postSubmission(entry, SubmissionIds.replaceDeprecatedId(decodeDocument(entry), id), files);
        return id;
      } catch (ApiException e) {
        conflict = e.getStatus() == HttpStatus.SC_CONFLICT ? e : conflict;
        if (!ids.hasNext() || !VERSION_STATUSES.contains(e.getStatus())) {
          throw e;
        }
      }
    }
  }

  private void postSubmission(JsonNode entry, byte[] document, List<AttachedFile> files)
      throws IOException {
    MultipartEntityBuilder parts =
        MultipartEntityBuilder.create()
            .setMode(HttpMultipartMode.LEGACY)
            .setCharset(UTF_8)
            .setBoundary(UUID.randomUUID().toString())
            .addBinaryBody(
                "xml_submission_file", document, ContentType.create("text/xml"), "submission.xml");
    for (AttachedFile file : files) {
      parts.addPart(createFilePart(file));
    }
    if (entry.path("attachments_pending").asBoolean()) {
      parts.addTextBody("*isIncomplete*", "yes");
    }
    ServerAnswer answer =
        client.executeRequest(
            createRequest("POST", SUBMISSION_PATH).setEntity(parts.build()).build());
    answer.requireSuccess();
    if (answer.getStatus() != HttpStatus.SC_CREATED
        && answer.getStatus() != HttpStatus.SC_ACCEPTED) {
      throw ApiException.createInterception(answer.describeStatus());
    }
    probed = true;
  }

  /** The default header has {@code filename*} for a non-Latin name, which RFC 7578 forbids. */
  private static FormBodyPart createFilePart(AttachedFile file) {
    Matcher mediaType = MEDIA_TYPE.matcher(file.contentType());
    ContentType type =
        mediaType.lookingAt()
            ? ContentType.create(mediaType.group())
            : ContentType.APPLICATION_OCTET_STREAM;
    // The builder refuses a blank name, and does not use this one.
    return FormBodyPartBuilder.create("file", new ByteArrayBody(file.content(), type, file.name()))
        .addField(
            "Content-Disposition",
            "form-data",
            List.of(
                new BasicNameValuePair("name", file.name()),
                new BasicNameValuePair("filename", file.name())))
        .build();
  }

  /**
   * A list proves the credentials even if it is empty, as ODK Central omits closing forms. An
   * account may add submissions of a listed form, but not edit them.
   */
  private boolean isForbiddenAlone(JsonNode entry, ApiException refusal) throws IOException {
    boolean isForbiddenEdit =
        refusal.getStatus() == HttpStatus.SC_FORBIDDEN
            && !(SubmissionIds.getDeprecatedId(decodeDocument(entry)).isEmpty()
                && Post.listReplacedIds(entry).isEmpty());
    ServerAnswer answer = queryServer("GET", "formList");
    try {
      String formId = Xml.parseRoot(decodeDocument(entry)).getAttribute("id");
      Element list = Xml.parseRoot(answer.body());
      return answer.getStatus() == HttpStatus.SC_OK
          && "xforms".equals(list.getLocalName())
          && (isForbiddenEdit
              || Xml.listDescendants(list, "formID").stream()
                  .noneMatch(id -> id.getTextContent().strip().equals(formId)));
    } catch (SAXException notAFormList) {
      return false;
    }
  }

  /** Returns any answer but a transient error. */
  private ServerAnswer queryServer(String method, String name) throws IOException {
    ServerAnswer answer = client.executeRequest(createRequest(method, name).build());
    if (ApiException.isTransientStatus(answer.getStatus())) {
      answer.requireSuccess();
    }
    return answer;
  }

  private ClassicRequestBuilder createRequest(String method, String name) {
    URI base = client.getUri();
    String path = base.getRawPath().replaceFirst("(/" + SUBMISSION_PATH + ")?/*$", "/" + name);
    return ClassicRequestBuilder.create(method)
        .setUri(base)
        .setPath(base.getRawQuery() == null ? path : path + "?" + base.getRawQuery())
        .setHeader("X-OpenRosa-Version", "1.0")
        .setHeader("Date", DateUtils.formatStandardDate(Instant.now()));
  }

  static byte[] decodeDocument(JsonNode entry) {
    return Base64.getDecoder().decode(entry.path("body_base64").asText(""));
  }
}
