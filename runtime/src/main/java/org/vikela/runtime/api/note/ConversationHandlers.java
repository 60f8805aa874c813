package org.vikela.runtime.api.note;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRef;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** Streams a conversation, which is first put in order and then read in batches. */
final class ConversationHandlers {
  private ConversationHandlers() {}

  static Response getConversation(Request request) throws IOException {
    long messageId = MessageHandlers.parseMessageId(request);
    List<NoteRef> notes =
        request
            .getDevice()
            .query(services -> services.messages().getConversations().listNotes(messageId));
    if (notes.isEmpty()) {
      throw new HttpException(Status.NOT_FOUND, "this device has no note with that message_id");
    }
    request.exchange().heap().reserveBytes(LogListing.MAX_BATCH_BYTES);
    return Response.streamJsonObject(json -> writeBody(json, request, notes));
  }

  private static void writeBody(JsonGenerator json, Request request, List<NoteRef> notes)
      throws IOException {
    List<ConversationOrder.RowEncoder> encoders = listEncoders(request, notes);
    json.writeArrayFieldStart("entries");
    for (long position = 0; position < encoders.size(); ) {
      long start = position;
      RowBatch<ObjectNode> batch =
          request
              .getDevice()
              .query(
                  services ->
                      RowBatch.readRows(
                          start,
                          encoders.size(),
                          Long.MAX_VALUE,
                          index ->
                              encoders
                                  .get((int) index)
                                  .encodeRow(services.messages())
                                  .map(List::of)
                                  .orElse(List.of()),
                          row -> row));
      for (ObjectNode row : batch.rows()) {
        json.writeTree(row);
      }
      position = batch.nextPosition();
    }
    json.writeEndArray();
  }

  /**
   * Returns an encoder for each note and each other member's reply, in the order of the response.
   */
  private static List<ConversationOrder.RowEncoder> listEncoders(
      Request request, List<NoteRef> notes) {
    ConversationOrder order = new ConversationOrder(request);
    for (long position = 0; position < notes.size(); ) {
      long start = position;
      RowBatch<ConversationOrder.Note> batch =
          request
              .getDevice()
              .query(
                  services ->
                      RowBatch.readRows(
                          start,
                          notes.size(),
                          Long.MAX_VALUE,
                          index ->
                              ConversationOrder.readNote(
                                  services.messages(),
                                  messages ->
                                      encodeNote(notes.get((int) index), messages, request)),
                          ConversationOrder.Note::json));
      batch.rows().forEach(order::addNote);
      position = batch.nextPosition();
    }
    return order.listEncoders();
  }

  private static Optional<ObjectNode> encodeNote(NoteRef note, Messages messages, Request request) {
    if (!note.incoming()) {
      return messages.listOutbox(note.index() - 1, 1).stream()
          .findFirst()
          .map(
              entry ->
                  MessageJson.encodeWithContent(entry, messages, request).put("direction", "out"));
    }
    return messages.readInbox(note.index() - 1, 1).stream()
        .findFirst()
        .filter(entry -> entry.kind() != InboxEntry.Kind.DELETED)
        .flatMap(
            entry ->
                entry.successorIndex() == 0
                    ? Optional.of(
                        InboxJson.encodeEntry(entry, messages, request).put("direction", "in"))
                    : encodeNote(new NoteRef(true, entry.successorIndex()), messages, request));
  }
}
