package org.vikela.core.message.inbox;

import java.util.List;
import java.util.function.Consumer;
import org.vikela.core.app.FormArchive;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.SharedItems;

/** What the members of a facility copy so that they show its inbox alike, besides its entries. */
public record InboxFeeds(HeldRecords heldRecords, SharedItems forms) {
  /** Loads both, and makes them follow the changes of {@code inbox} and {@code archive}. */
  public static InboxFeeds load(
      Kernel kernel, Membership membership, ChangeLog changeLog, Inbox inbox, FormArchive archive) {
    InboxLog log = inbox.getLog();
    HeldBackNotes heldBack = inbox.getHeldBackNotes();
    HeldRecords heldRecords = new HeldRecords(kernel, membership, changeLog, log, heldBack);
    SharedForms forms = new SharedForms(kernel, membership, changeLog, archive);
    Consumer<ArrivedNote> recorder =
        note -> {
          NoteContent content = log.getPayloads().findHeldContent(note.encodeKey());
          if (content != null) {
            List<Long> ids = indexHeldEdit(log.getRecords(), note, content);
            heldRecords.addNote(note, content, ids, inbox.computeWaitMicros(note));
          }
        };
    heldBack.setListeners(recorder, heldRecords::requestSweep);
    new SubmissionIndexer(kernel, log, forms).start(() -> heldBack.listNotes().forEach(recorder));
    new FormIdBackfill(kernel, log).start();
    return new InboxFeeds(heldRecords, forms);
  }

  /**
   * Lets a held-back ODK edit that names no message id mark the originals that arrive later.
   * Returns the notes that {@code note} is known to replace.
   */
  private static List<Long> indexHeldEdit(
      RecordTable records, ArrivedNote note, NoteContent content) {
    Long digest =
        content.correctedIds().isEmpty() ? FormIds.parseContent(content).deprecatedDigest() : null;
    if (digest == null) {
      return content.correctedIds();
    }
    int sender = note.header().stream().sender();
    records.addLink(NoteResolver.Link.DEPRECATES, sender, digest, note.messageId());
    return records.listLinks(NoteResolver.Link.SHARES_INSTANCE, sender, digest);
  }
}
