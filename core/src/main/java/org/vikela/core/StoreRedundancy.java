package org.vikela.core;

import java.util.BitSet;
import java.util.stream.Stream;
import org.vikela.core.identity.StoredRosterLog;
import org.vikela.core.message.OnwardUpdater;
import org.vikela.core.message.SentCorrections;
import org.vikela.core.message.inbox.ReceivedOnwardNotes;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.status.StatusReceiver;
import org.vikela.core.migration.MigrationTables;

/** Which values a host stores redundantly at any size, because nothing else can rebuild them. */
public final class StoreRedundancy {
  /** The state of notes, without their bodies, and the roster that names their parties. */
  private static final BitSet MIRRORED_TABLE_IDS = new BitSet();

  static {
    Stream.of(
            MigrationTables.STAGED_WRITE,
            StoredRosterLog.ENTRIES,
            MessageTables.COPY,
            MessageTables.OUTBOX,
            SentCorrections.TABLE,
            ReceivedOnwardNotes.TABLE,
            OnwardUpdater.TABLE,
            StatusReceiver.TABLE,
            StatusReceiver.PACKED_TABLE,
            MessageTables.OUTBOUND_STREAM,
            MessageTables.INBOX,
            MessageTables.INBOUND_STREAM,
            MessageTables.HELD_BACK,
            MessageTables.CANCELLED_RANGES,
            MessageTables.PLACEHOLDER,
            MessageTables.RETENTION,
            MessageTables.CONVERSATION,
            MessageTables.ATTACHMENT_SET,
            MessageTables.FACILITY_NOTE,
            MessageTables.FACILITY_OUTBOUND,
            MessageTables.REPLICATION,
            MessageTables.INBOX_TOMBSTONE,
            MessageTables.ERASED_RECEIPT,
            MessageTables.OUTBOX_TOMBSTONE,
            MessageTables.PACKED_INBOUND_STREAM,
            MessageTables.PACKED_OUTBOX_INDEX,
            MessageTables.PACKED_IDEMPOTENCY_KEY,
            MessageTables.PACKED_ATTACHMENT_SET,
            MessageTables.PACKED_CONVERSATION,
            MessageTables.PACKED_FACILITY_NOTE,
            MessageTables.PACKED_FACILITY_CHANGE,
            MessageTables.PACKED_REPLICATION)
        .forEach(table -> MIRRORED_TABLE_IDS.set(table.id()));
  }

  private StoreRedundancy() {}

  public static boolean hasMirroredValues(int tableId) {
    return MIRRORED_TABLE_IDS.get(tableId);
  }
}
