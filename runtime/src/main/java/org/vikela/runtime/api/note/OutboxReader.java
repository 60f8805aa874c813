package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.runtime.http.Request;

/** Lists the outbox entries that have {@code state}, if one is given. */
record OutboxReader(Request request, @Nullable OutboxState state, boolean onlyOverdue)
    implements LogListing.BatchReader {
  @Override
  public List<ObjectNode> readBatch(Messages messages, long afterIndex, int count) {
    return streamEntries(messages, afterIndex, count)
        .map(entry -> MessageJson.encodeWithContent(entry, messages, request))
        .collect(Collectors.toList());
  }

  private Stream<OutboxEntry> streamEntries(Messages messages, long afterIndex, int count) {
    return (onlyOverdue
            ? messages.listOverdue(afterIndex, count)
            : messages.listOutboxWithWarnings(afterIndex, count))
        .stream().filter(entry -> state == null || entry.state() == state);
  }
}
