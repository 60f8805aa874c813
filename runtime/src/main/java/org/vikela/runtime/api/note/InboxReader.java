package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.vikela.core.message.Messages;
import org.vikela.core.platform.StoreFullException;
import org.vikela.runtime.http.Request;

/** Reads inbox entries for a client with a cursor, and records the withheld ones that it passes. */
record InboxReader(Request request) implements LogListing.BatchReader {
  @Override
  public List<ObjectNode> readBatch(Messages messages, long afterIndex, int count) {
    return messages.readInbox(afterIndex, count).stream()
        .map(entry -> InboxJson.encodeEntry(entry, messages, request))
        .collect(Collectors.toList());
  }

  @Override
  public Optional<ObjectNode> completeEntry(ObjectNode entry) {
    if (!entry.path("reason").asText().equals("damaged")
        && !entry.path("kind").asText().equals("quarantined")) {
      return Optional.of(entry);
    }
    long index = entry.path("index").asLong();
    try {
      return Optional.of(
          request
              .getDevice()
              .applyBackoff("damaged listing", 0)
              .call(services -> recordListing(services.messages(), index)));
    } catch (StoreFullException e) {
      // A full disk must not hide the later entries.
      return Optional.of(entry);
    }
  }

  /** Encodes the entry again, as a repair or an acceptance may have followed its batch. */
  private ObjectNode recordListing(Messages messages, long index) {
    return InboxJson.encodeEntry(
        messages.getInbox().recordWithheldListing(index), messages, request);
  }
}
