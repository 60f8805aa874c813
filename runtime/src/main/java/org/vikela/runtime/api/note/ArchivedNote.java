package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.runtime.http.Request;

/** An inbox or outbox entry for the archive. Its {@code json} has no key to the device. */
record ArchivedNote(ObjectNode json, @Nullable NoteContent content, AttachmentList attachments) {
  private static final Pattern UNSAFE_CHARACTERS = Pattern.compile("[^\\p{L}\\p{M}\\p{N}._-]|\\.$");

  /** Keeps a name of 4-byte characters within the 255 bytes that file systems allow. */
  private static final int MAX_NAME_CODE_POINTS = 60;

  static ArchivedNote fromInbox(InboxEntry entry, Messages messages, Request request) {
    ObjectNode json = InboxJson.encodeEntry(entry);
    StatusJson.putReceivedStatus(json, entry, messages);
    InboxEntry.Message message = entry.message();
    if (message != null) {
      OnwardHandlers.putReceivedFields(json, message, messages);
    }
    return create(json, StoredNote.readReceived(entry, messages), request);
  }

  static ArchivedNote fromOutbox(OutboxEntry entry, Messages messages, Request request) {
    ObjectNode json = MessageJson.encodeOutboxEntry(entry, messages);
    StatusJson.putExportedStatus(json, entry, messages);
    StoredNote note = StoredNote.readSent(entry.messageId(), messages);
    if (note.content() != null) {
      MessageJson.putContent(json, note.content());
      OnwardHandlers.putOnwardFields(json, note.content(), messages);
    }
    return create(json, note, request);
  }

  /** Returns a name that is unique within its note, and safe on any file system. */
  static String getFileName(AttachmentList.Item item) {
    int[] name =
        UNSAFE_CHARACTERS.matcher(item.descriptor().name()).replaceAll("_").codePoints().toArray();
    int length = Math.min(name.length, MAX_NAME_CODE_POINTS);
    return (item.id().position() + 1) + "-" + new String(name, name.length - length, length);
  }

  private static ArchivedNote create(ObjectNode json, StoredNote note, Request request) {
    AttachmentHandlers.putAttachments(json, note.attachments(), request)
        .path("attachments")
        .forEach(attachment -> ((ObjectNode) attachment).remove("content_path"));
    return new ArchivedNote(json, note.content(), note.attachments());
  }
}
