package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.wire.FieldReader;

/** Reduces records to the facts that release 0.5.0 stores and copies: marks, and no statement. */
public final class Release050Records {
  private Release050Records() {}

  /**
   * Rewrites every note, and drops the checkpoints, as an upgrade does. Restart the device next.
   */
  public static void dropLaterFacts(Transaction transaction, InboxLog log, Membership membership) {
    RecordTable records = log.getRecords();
    records.scanRecords(
        stored -> {
          InboxRecord record = stored.record;
          if (record.note() != null) {
            stored.record =
                record.withFacts(
                    SenderNames.addEntry(
                        reduceRecord(log, record).facts(),
                        membership,
                        record.stream(),
                        log.getPayloads().findEnvelope(record)));
            records.saveRecord(stored);
          }
        });
    transaction
        .getCommitted()
        .scan(
            MessageTables.SYNC_CHECKPOINT,
            (key, row) -> transaction.delete(MessageTables.SYNC_CHECKPOINT, key));
  }

  public static void dropCheckpoint(Kernel kernel, int facility, int peerIndex) {
    new ChangeLog(kernel)
        .saveCheckpoint(new Feed(facility, SharedItems.ENTRY_CODE), peerIndex, new byte[0]);
    kernel.getTransaction().requireCommit();
  }

  public static List<InboxRecord> listSummaries(InboxLog log) {
    List<InboxRecord> summaries = new ArrayList<>();
    log.getRecords().scanRecords(stored -> summaries.add(reduceRecord(log, stored.record)));
    return summaries;
  }

  public static void mergeSummaries(InboxLog log, List<InboxRecord> summaries) {
    summaries.forEach(log.getEditor()::mergeRecord);
  }

  private static InboxRecord reduceRecord(InboxLog log, InboxRecord record) {
    byte[] fields = Release050Fields.writeFields(record, log.getResolver()).toByteArray();
    return record.withFacts(
        Release050Fields.readFacts(new FieldReader(fields), record.note() != null));
  }
}
