package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A server to which inbox entries are forwarded. Sending anything twice must be harmless. A method
 * throws {@link ApiException} if the server answers with an error.
 */
public abstract sealed class RecordsSystem implements Closeable permits OpenRosaServer, Webhook {
  /** An attachment that has arrived whole. */
  record AttachedFile(String name, String contentType, byte[] content) {}

  /**
   * A post with all that its request needs.
   *
   * @param localFields the {@link Webhook#selectLocalFields} of its first attempt
   * @param files the file of an attachment's post, or those that a submission takes along
   * @param deprecatedIds the values to try for a submission's deprecatedID, with "" for none
   */
  record Request(
      Post post,
      @Nullable ObjectNode localFields,
      List<AttachedFile> files,
      List<String> deprecatedIds) {}

  /**
   * A successful answer.
   *
   * @param hasFiles whether the server has got the request's files too
   * @param deprecatedId the one with which a submission was accepted, or ""
   * @param hasHtmlBody whether the answer is an HTML page, whatever its status
   * @param isHtmlPage whether the answer may be that of a proxy in front of the server
   */
  record Acceptance(
      boolean hasFiles, String deprecatedId, boolean hasHtmlBody, boolean isHtmlPage) {}

  final RecordsClient client;

  RecordsSystem(RecordsClient client) {
    this.client = client;
  }

  /** Returns whether the server takes ODK submissions with their files, and nothing else. */
  abstract boolean takesOnlySubmissions();

  /** Learns the authentication scheme, and saves nothing. Must precede {@link #sendRequest}. */
  abstract void negotiateAuthentication() throws IOException;

  abstract Acceptance sendRequest(Request request) throws IOException;

  /**
   * Returns whether a {@code refusal} that is not transient is known to concern {@code entry}
   * alone, and not the URL or the credentials.
   */
  abstract boolean isEntryRefused(JsonNode entry, ApiException refusal) throws IOException;

  @Override
  public void close() throws IOException {
    client.close();
  }
}
