package org.vikela.core.migration;

import java.util.concurrent.atomic.AtomicBoolean;
import org.vikela.core.app.FormArchive;
import org.vikela.core.file.model.FileId;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.inbox.RecordTable;
import org.vikela.core.message.inbox.SubmissionIndexer;
import org.vikela.core.platform.Table;

/**
 * Indexes the archived forms of format 2, and makes its inbox and held-back notes a backlog, which
 * the device reads while it runs.
 */
final class SubmissionConverter implements RowConverter {
  private static final Table FORM_ARCHIVE = new Table(53, "form_archive");
  private static final Table HELD_BACK = new Table(19, "held_back_note");

  @Override
  public void convertRows(Conversion conversion) {
    Transaction transaction = conversion.getTransaction();
    FormArchive archive = new FormArchive(transaction);
    conversion.scanOldRows(
        FORM_ARCHIVE, (key, row) -> archive.indexForm(FileId.fromBytes(key), row));
    AtomicBoolean hasHeldNote = new AtomicBoolean();
    conversion.scanOldRows(HELD_BACK, (key, row) -> hasHeldNote.set(true));
    long entryCount = new RecordTable(transaction, 0).getCount();
    if (entryCount > 0 || hasHeldNote.get()) {
      SubmissionIndexer.saveBacklog(transaction, 1, entryCount);
    }
  }
}
