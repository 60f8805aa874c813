package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;

/** Lists the outbox entries that have {@code state}, if one is given. */
record OutboxReader(Request request, @Nullable OutboxState state, boolean onlyOverdue)
    implements LogListing.BatchReader {
  @Override
  public List<ObjectNode> readBatch(Messages messages, long afterIndex, int count) {
    return streamEntries(messages, afterIndex, count)
        .map(entry -> Json.createObject().put("index", entry.index()))
        .collect(Collectors.toList());
  }

  /** Reads all fields in one device call, since a note's state also describes its attachments. */
  @Override
  public Optional<ObjectNode> completeEntry(ObjectNode entry) {
    long index = entry.path("index").asLong();
    return request
        .getDevice()
        .query(
            services ->
                streamEntries(services.messages(), index - 1, 1)
                    .findAny()
                    .map(listed -> encodeEntry(listed, services.messages())));
  }

  private Stream<OutboxEntry> streamEntries(Messages messages, long afterIndex, int count) {
    return (onlyOverdue
            ? messages.listOverdue(afterIndex, count)
            : messages.listOutbox(afterIndex, count))
        .stream().filter(entry -> state == null || entry.state() == state);
  }

  private ObjectNode encodeEntry(OutboxEntry entry, Messages messages) {
    ObjectNode json =
        entry.priority() == Priority.URGENT
            ? MessageJson.encodeWithForecast(entry, messages)
            : MessageJson.encodeOutboxEntry(entry, messages);
    return MessageJson.putSentContent(json, entry.messageId(), messages, request);
  }
}
