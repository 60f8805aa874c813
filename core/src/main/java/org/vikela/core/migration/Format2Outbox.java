package org.vikela.core.migration;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.message.incarnation.FacilityHistory;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.TieredTable;
import org.vikela.core.message.outbox.HolderLog;
import org.vikela.core.message.outbox.ReplicationRow;
import org.vikela.core.message.outbox.ReplicationRow.Claim;
import org.vikela.core.message.outbox.ReplicationRow.Level;
import org.vikela.core.message.outbox.ReplicationRow.Part;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.FieldReader;

/**
 * Gives each {@code single_member} note its holders. Format 2 knew none, so a note is presumed to
 * be on every present member's present disk, and one that had a warning on a disk that is lost.
 */
final class Format2Outbox implements RowConverter {
  private static final List<Table> RETIRED_TABLES =
      List.of(new Table(54, "facility_key_rotation"), new Table(59, "given_copies"));

  // A replication row was one of these bytes. The first is still the row of a confirmed note.
  private static final int CONFIRMED = 1;
  private static final int LOST = 3;
  private static final int ERASED_BY_RETENTION = 4;

  private static final int SAVED_TAG = 6;
  private static final int HEADER_TAG = 8;
  private static final int ERASED_TAG = 20;

  private static final int FENCED_TAG = 1;
  private static final int LATEST_STAMP_TAG = 2;
  private static final long LOSS_WINDOW_MICROS = 10 * Micros.DAY;

  @Override
  public void convertRows(Conversion conversion) {
    RETIRED_TABLES.forEach(conversion::dropTable);
    Transaction transaction = conversion.getTransaction();
    TieredTable notes =
        TieredTable.forLog(transaction, MessageTables.OUTBOX, MessageTables.OUTBOX_TOMBSTONE);
    TieredTable replications =
        TieredTable.forLog(
            transaction, MessageTables.REPLICATION, MessageTables.PACKED_REPLICATION);
    List<byte[]> keys = new ArrayList<>();
    replications.scanPackedKeys(keys::add);
    conversion.scanOldRows(MessageTables.REPLICATION, (key, row) -> keys.add(key));
    HolderLog holders = new HolderLog(transaction);
    FacilityHistory history = new FacilityHistory(conversion.getMembership());
    for (byte[] key : keys) {
      byte[] oldRow = replications.findRow(key);
      byte[] note = notes.findRow(key);
      // A key of both tiers is visited twice.
      if (oldRow == null || oldRow.length > 1 || oldRow[0] == CONFIRMED) {
        continue;
      }
      FieldReader fields = note == null ? null : new FieldReader(note);
      List<Claim> claims =
          fields == null
              ? List.of()
              : presumeHolders(conversion, holders, history, fields, oldRow[0]);
      boolean erased = fields != null && fields.getBoolean(ERASED_TAG);
      // Format 2 did not keep who had erased a lost note, and listing it is the safe error.
      boolean listed = erased && (oldRow[0] == ERASED_BY_RETENTION || oldRow[0] == LOST);
      byte[] row = new ReplicationRow(Level.SINGLE_MEMBER, claims, listed).encode();
      if (erased) {
        replications.putPacked(key, row);
      } else {
        transaction.put(MessageTables.REPLICATION, key, row);
      }
      if (key[key.length - 1] == 0) {
        conversion.flushWrites();
      }
    }
  }

  private static List<Claim> presumeHolders(
      Conversion conversion,
      HolderLog holders,
      FacilityHistory history,
      FieldReader note,
      int oldState) {
    Membership membership = conversion.getMembership();
    int facility = NoteHeader.read(note.getSection(HEADER_TAG)).stream().destination();
    long savedMicros = note.getVarint(SAVED_TAG);
    boolean lost = oldState == LOST;
    List<Holder> present = new ArrayList<>();
    for (int index : membership.listRecipients(facility)) {
      Member member = membership.findMember(index);
      long incarnation = member == null ? 1 : member.getFirstIncarnation();
      byte[] row =
          conversion.findOldRow(MessageTables.ANNOUNCEMENT, MessageTables.encodeKey(index));
      if (row != null) {
        ByteReader reader = new ByteReader(row);
        incarnation = Math.max(incarnation, Announcement.read(reader).incarnation());
        lost |= isUnappliedFenceOf(new FieldReader(reader), savedMicros);
      }
      present.add(history.getHolder(facility, index, incarnation));
    }
    if (lost) {
      // Every entry of the roster has an incarnation above 0, so this holder is lost for good.
      return List.of(new Claim(Part.PRESUMED_TEXT, new Holder(facility, 0)));
    }
    List<Claim> claims = new ArrayList<>();
    for (Holder holder : present) {
      holders.recordHolder(holder);
      claims.add(new Claim(Part.PRESUMED_TEXT, holder));
    }
    return claims;
  }

  /**
   * Release 0.5.0 warned only within its window. Release 0.4.0 stored a member's fence with no
   * latest stamp, and warned of no note.
   */
  private static boolean isUnappliedFenceOf(FieldReader fence, long savedMicros) {
    long ageMicros = fence.getLong(FENCED_TAG, -1) - savedMicros;
    return ageMicros >= (fence.hasField(LATEST_STAMP_TAG) ? LOSS_WINDOW_MICROS : 0);
  }
}
