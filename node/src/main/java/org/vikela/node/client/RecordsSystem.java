package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/**
 * A server to which inbox entries are forwarded. Sending anything twice must be harmless. A method
 * throws {@link ApiException} if the server answers with an error.
 */
public interface RecordsSystem extends Closeable {
  /** An attachment that has arrived whole. */
  record AttachedFile(String name, String contentType, byte[] content) {}

  /** Returns whether this kind of server takes {@code entry}, which is a message or a gap. */
  boolean supportsEntry(JsonNode entry);

  /** Learns the authentication scheme, and saves nothing. Must precede each {@link #sendEntry}. */
  default void negotiateAuthentication() throws IOException {}

  /** Sends {@code entry}, and returns whether the same request carried {@code files}. */
  boolean sendEntry(JsonNode entry, List<AttachedFile> files) throws IOException;

  /** Sends an attachment of {@code entry}, which has been sent. */
  void sendAttachment(JsonNode entry, AttachedFile file) throws IOException;

  /** Returns the status of a HEAD request, which saves nothing. */
  int readHeadStatus() throws IOException;

  /**
   * Returns whether a {@code refusal} that is not transient concerns {@code entry} alone, and not
   * the URL or the credentials.
   */
  boolean isEntryRefused(JsonNode entry, ApiException refusal) throws IOException;
}
