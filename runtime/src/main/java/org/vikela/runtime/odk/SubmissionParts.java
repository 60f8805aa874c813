package org.vikela.runtime.odk;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.IOUtils;
import org.apache.james.mime4j.MimeException;
import org.apache.james.mime4j.stream.EntityState;
import org.apache.james.mime4j.stream.Field;
import org.apache.james.mime4j.stream.MimeConfig;
import org.apache.james.mime4j.stream.MimeTokenStream;
import org.apache.james.mime4j.stream.NameValuePair;
import org.apache.james.mime4j.stream.RawField;
import org.apache.james.mime4j.stream.RawFieldParser;
import org.apache.james.mime4j.stream.RecursionMode;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Status;
import org.vikela.runtime.http.Streams;

/**
 * The parts of one submission request. Of a file that a note cannot hold, only the size is kept.
 */
final class SubmissionParts {
  static final String FORM_PART_NAME = "xml_submission_file";

  /** A client that splits a submission over several requests marks all but the last with this. */
  private static final String INCOMPLETE_PART_NAME = "*isIncomplete*";

  /** Ten times what ODK Collect puts into one request. */
  private static final int MAX_FILE_COUNT = 1_000;

  private static final int MAX_HEADER_LINE_BYTES = 8 << 10;

  private final Map<String, Attachment> filesByName = new LinkedHashMap<>();
  private byte @Nullable [] document;
  private boolean incomplete;
  private int remainingBytes = Attachment.MAX_BYTES_PER_NOTE;

  private SubmissionParts() {}

  static SubmissionParts fromParts(byte[] document, List<Attachment> files, boolean incomplete) {
    SubmissionParts parts = new SubmissionParts();
    parts.document = document;
    parts.incomplete = incomplete;
    files.forEach(file -> parts.filesByName.put(file.getDescriptor().name(), file));
    return parts;
  }

  /** Reads {@code body}, or refuses it with 400 if it is truncated or malformed. */
  static SubmissionParts parseMultipart(String contentType, InputStream body) {
    MimeTokenStream stream =
        new MimeTokenStream(
            MimeConfig.custom()
                .setStrictParsing(true)
                .setMaxLineLen(MAX_HEADER_LINE_BYTES)
                .setMaxContentLen(-1)
                .build());
    stream.parseHeadless(body, contentType);
    SubmissionParts parts = new SubmissionParts();
    String name = "";
    try {
      for (EntityState state = stream.getState();
          state != EntityState.T_END_OF_STREAM;
          state = stream.next()) {
        if (state == EntityState.T_START_MULTIPART) {
          // A file of a type such as message/rfc822 must not be parsed.
          stream.setRecursionMode(RecursionMode.M_FLAT);
        } else if (state == EntityState.T_FIELD
            && stream.getField().getName().equalsIgnoreCase("Content-Disposition")) {
          name = parseName(stream.getField());
        } else if (state == EntityState.T_BODY) {
          parts.readPart(
              name, stream.getBodyDescriptor().getMimeType(), stream.getDecodedInputStream());
          name = "";
        }
      }
    } catch (IOException | MimeException e) {
      throw HttpException.createBadRequest(
          "the request body is not valid multipart/form-data: " + e.getMessage());
    }
    return parts;
  }

  byte[] getDocument() {
    if (document == null) {
      throw HttpException.createBadRequest(
          "expected a multipart/form-data part named " + FORM_PART_NAME);
    }
    return document;
  }

  List<Attachment> listFiles() {
    return new ArrayList<>(filesByName.values());
  }

  boolean hasContent(String fileName) {
    Attachment file = filesByName.get(fileName);
    return file != null && !file.getDescriptor().isOmitted();
  }

  boolean isIncomplete() {
    return incomplete;
  }

  private void readPart(String name, String mediaType, InputStream input) throws IOException {
    boolean isForm = name.equals(FORM_PART_NAME);
    if (isForm ? document != null : filesByName.containsKey(name)) {
      throw HttpException.createBadRequest("two parts are named '" + name + "'");
    } else if (filesByName.size() > MAX_FILE_COUNT) {
      throw new HttpException(
          Status.CONTENT_TOO_LARGE, "a request may have " + MAX_FILE_COUNT + " files");
    }
    int maxBytes =
        isForm ? NoteRequest.MAX_BODY_BYTES : Math.min(Attachment.MAX_BYTES, remainingBytes);
    byte[] content = Streams.readBytes(input, maxBytes);
    long sizeBytes = content.length + IOUtils.consume(input);
    if (isForm) {
      SubmissionLimits.requireDocumentSize(sizeBytes);
      document = content;
    } else if (name.equals(INCOMPLETE_PART_NAME)) {
      incomplete = true;
    } else if (sizeBytes > maxBytes) {
      filesByName.put(name, Attachment.ofOmitted(name, mediaType, sizeBytes));
    } else {
      filesByName.put(name, Attachment.of(name, mediaType, content));
      remainingBytes -= content.length;
    }
  }

  private static String parseName(Field disposition) {
    return RawFieldParser.DEFAULT
        .parseRawBody(new RawField(disposition.getName(), disposition.getBody()))
        .getParams()
        .stream()
        .filter(parameter -> parameter.getName().equalsIgnoreCase("name"))
        .findFirst()
        .map(NameValuePair::getValue)
        .orElse("");
  }
}
