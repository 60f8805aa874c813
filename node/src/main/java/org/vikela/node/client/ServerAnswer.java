package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.odk.Xml;
import org.xml.sax.SAXException;

/** A records system's response, with the start of its body. */
record ServerAnswer(HttpHost host, HttpResponse response, ContentType contentType, byte[] body) {
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int MAX_REASON_CODE_POINTS = 300;
  private static final Pattern HTML_ELEMENT = Pattern.compile("(?i)<html[\\s>]");
  private static final Pattern PAGE_ELEMENT =
      Pattern.compile("(?i)<(!doctype html|html|head|body|meta|script|form)[\\s>]");

  /** The means by which a page takes a login, or leads to one that does. */
  private static final Pattern LOGIN_ELEMENT =
      Pattern.compile("(?i)<(form|input|script|i?frame|a)[\\s>]|http-equiv\\W{1,4}refresh");

  static ServerAnswer readResponse(HttpHost host, ClassicHttpResponse response) throws IOException {
    HttpEntity entity = response.getEntity();
    ContentType type = entity == null ? null : ContentType.parseLenient(entity.getContentType());
    return new ServerAnswer(
        host,
        response,
        Objects.requireNonNullElse(type, ContentType.APPLICATION_OCTET_STREAM),
        entity == null ? new byte[0] : entity.getContent().readNBytes(MAX_BODY_BYTES));
  }

  int getStatus() {
    return response.getCode();
  }

  String describeStatus() {
    return host.toHostString() + " answered with HTTP status " + getStatus();
  }

  /** Throws unless the status is 2xx. */
  void requireSuccess() throws ApiException {
    if (getStatus() >= HttpStatus.SC_REDIRECTION) {
      throw new ApiException(getStatus(), describeStatus(), parseRetryAfter(), extractReason());
    }
  }

  /** Many frameworks label any text as HTML. An XML document is a page only if it is XHTML. */
  boolean hasHtmlBody() {
    String text = decodeBody().replace("\ufeff", "").strip();
    boolean isXml = contentType.getMimeType().endsWith("xml") || text.startsWith("<?xml");
    return text.startsWith("<") && (isXml ? HTML_ELEMENT : PAGE_ELEMENT).matcher(text).find();
  }

  /** No portal answers with 201 or 202. */
  boolean isHtmlPage() {
    return getStatus() != HttpStatus.SC_CREATED
        && getStatus() != HttpStatus.SC_ACCEPTED
        && hasHtmlBody();
  }

  boolean isLoginPage() {
    return isHtmlPage() && LOGIN_ELEMENT.matcher(decodeBody()).find();
  }

  private String decodeBody() {
    return new String(body, Objects.requireNonNullElse(contentType.getCharset(), UTF_8));
  }

  /** Returns the body's explanation as one short line. */
  private String extractReason() {
    String line = extractMessage(decodeBody()).replaceAll("[\\s\\p{Cc}]+", " ").strip();
    int[] codePoints = line.codePoints().limit(MAX_REASON_CODE_POINTS).toArray();
    return new String(codePoints, 0, codePoints.length);
  }

  private String extractMessage(String text) {
    String mediaType = contentType.getMimeType();
    try {
      if (mediaType.endsWith("json")) {
        JsonNode problem = Json.MAPPER.readTree(text);
        return Stream.of("detail", "message", "error")
            .map(problem::path)
            .filter(JsonNode::isTextual)
            .map(JsonNode::asText)
            .findFirst()
            .orElse(text);
      }
      return mediaType.endsWith("xml") ? Xml.parseRoot(body).getTextContent() : text;
    } catch (IOException | SAXException malformed) {
      return text;
    }
  }

  private Duration parseRetryAfter() {
    Header header = response.getFirstHeader("Retry-After");
    String value = header == null ? "" : header.getValue();
    if (value.matches("\\d{1,9}")) {
      return Duration.ofSeconds(Long.parseLong(value));
    }
    Instant date = DateUtils.parseStandardDate(value);
    return date == null ? Duration.ZERO : Duration.between(Instant.now(), date);
  }
}
