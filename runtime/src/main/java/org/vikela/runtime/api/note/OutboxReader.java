package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.odk.AnswerReader;

/** Lists the outbox entries that pass the filters of a request. */
final class OutboxReader implements LogListing.BatchReader {
  private final Request request;
  private final @Nullable OutboxState state;
  private final boolean onlyOverdue;
  private final boolean onlyFollowUps;
  private final TextQuery text;

  /** The notes of the last batch, whose text is matched outside the device's call. */
  private final Map<Long, SearchedNote> searchedNotes = new HashMap<>();

  private record SearchedNote(
      OutboxEntry entry, @Nullable NoteContent content, List<String> fileNames) {}

  OutboxReader(Request request) {
    this.request = request;
    Fields query = request.parseQuery();
    state = query.findEnum("state", OutboxState.class).orElse(null);
    onlyOverdue = query.getFlag("overdue");
    onlyFollowUps = query.getFlag("follow_up");
    text =
        new TextQuery(query.findText("q").orElse(""), true, new AnswerReader(request.getDevice()));
  }

  @Override
  public List<ObjectNode> readBatch(Messages messages, long afterIndex, int count) {
    List<ObjectNode> rows = new ArrayList<>();
    for (OutboxEntry entry : listEntries(messages, afterIndex, count)) {
      if (state == null || entry.state() == state) {
        rows.add(MessageJson.encodeWithContent(entry, messages, request));
        if (!text.isEmpty()) {
          NoteContent content =
              messages.getLock().isLocked() ? null : messages.findOutboxContent(entry.messageId());
          searchedNotes.put(
              entry.index(),
              new SearchedNote(
                  entry,
                  content,
                  content == null
                      ? List.of()
                      : messages
                          .getAttachments()
                          .listSent(entry.messageId(), content)
                          .listNames()));
        }
      }
    }
    return rows;
  }

  @Override
  public Optional<ObjectNode> completeEntry(ObjectNode row) {
    SearchedNote note = searchedNotes.remove(row.path("index").asLong());
    return note == null
            || text.matchesNote(
                note.entry.destination(), note.entry.messageId(), note.content, note.fileNames)
        ? Optional.of(row)
        : Optional.empty();
  }

  private List<OutboxEntry> listEntries(Messages messages, long afterIndex, int count) {
    if (onlyFollowUps) {
      List<OutboxEntry> entries = messages.getStatuses().listFollowUps(afterIndex, count);
      entries.removeIf(entry -> onlyOverdue && !entry.overdue());
      return entries;
    }
    return onlyOverdue
        ? messages.listOverdue(afterIndex, count)
        : messages.listOutboxWithWarnings(afterIndex, count);
  }
}
