package org.vikela.runtime.odk;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.IOUtils;
import org.apache.james.mime4j.MimeException;
import org.apache.james.mime4j.stream.EntityState;
import org.apache.james.mime4j.stream.Field;
import org.apache.james.mime4j.stream.MimeConfig;
import org.apache.james.mime4j.stream.MimeTokenStream;
import org.apache.james.mime4j.stream.NameValuePair;
import org.apache.james.mime4j.stream.RawField;
import org.apache.james.mime4j.stream.RawFieldParser;
import org.vikela.runtime.http.HttpException;

/** One part of a multipart/form-data body. */
record Part(String name, String mediaType, byte[] content) {
  /** Splits {@code body}, or refuses it with 400 if it is truncated or malformed. */
  static List<Part> parseMultipart(String contentType, byte[] body) {
    MimeTokenStream stream =
        new MimeTokenStream(MimeConfig.custom().setStrictParsing(true).setMaxLineLen(-1).build());
    stream.parseHeadless(new ByteArrayInputStream(body), contentType);
    List<Part> parts = new ArrayList<>();
    String name = "";
    try {
      for (EntityState state = stream.getState();
          state != EntityState.T_END_OF_STREAM;
          state = stream.next()) {
        if (state == EntityState.T_FIELD
            && stream.getField().getName().equalsIgnoreCase("Content-Disposition")) {
          name = parseName(stream.getField());
        } else if (state == EntityState.T_BODY) {
          parts.add(
              new Part(
                  name,
                  stream.getBodyDescriptor().getMimeType(),
                  IOUtils.toByteArray(stream.getDecodedInputStream())));
          name = "";
        }
      }
    } catch (IOException | MimeException e) {
      throw HttpException.createBadRequest(
          "the request body is not valid multipart/form-data: " + e.getMessage());
    }
    return parts;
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
