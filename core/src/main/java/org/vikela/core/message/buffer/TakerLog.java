package org.vikela.core.message.buffer;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.Whereabouts;
import org.vikela.core.message.note.Correspondents;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** Records where the copies of own notes went. A row is read on demand, and ends with its copy. */
public final class TakerLog {
  private static final int MAX_TAKERS = 48;
  private static final int TAKER_TAG = 1;
  private static final int EXPORTED_TAG = 2;
  private static final int UNANSWERED_TAG = 3;

  /**
   * {@code wallMillisByTaker} is in the order of confirmation. See {@link
   * #recordUnansweredDelivery}.
   */
  private record Row(
      Map<Integer, Long> wallMillisByTaker,
      @Nullable Long exportedWallMillis,
      boolean unanswered) {}

  private final Kernel kernel;
  private final Transaction transaction;

  TakerLog(Kernel kernel) {
    this.kernel = kernel;
    transaction = kernel.getTransaction();
  }

  /** Records that {@code peerIndex} has stated that it committed a copy of {@code ownNote}. */
  public void recordTaker(Copy ownNote, int peerIndex) {
    if (!kernel.hasSpareSpace()) {
      return;
    }
    Row row = readRow(ownNote);
    Map<Integer, Long> takers = row.wallMillisByTaker();
    takers.remove(peerIndex);
    takers.put(peerIndex, getWallMillis());
    if (takers.size() > MAX_TAKERS) {
      takers.remove(takers.keySet().iterator().next());
    }
    saveRow(ownNote, row);
  }

  /** Records that the destination may have {@code ownNote}, for which it needs no token. */
  public void recordUnansweredDelivery(Copy ownNote) {
    Row row = readRow(ownNote);
    if (!row.unanswered() && kernel.hasSpareSpace()) {
      saveRow(ownNote, new Row(row.wallMillisByTaker(), row.exportedWallMillis(), true));
    }
  }

  /** {@code copyLimit} is the token count with which {@code ownNote} was created. */
  public Whereabouts readWhereabouts(Copy ownNote, int copyLimit, Membership membership) {
    Row row = readRow(ownNote);
    List<Whereabouts.Taker> takers = new ArrayList<>();
    if (ownNote.getTokenCount() == copyLimit && !ownNote.isExported()) {
      // Any taker has returned its tokens, and so deleted its copy.
      return new Whereabouts(
          row.unanswered() ? Whereabouts.Location.UNCONFIRMED : Whereabouts.Location.ONLY_HERE,
          takers,
          null);
    }
    row.wallMillisByTaker()
        .forEach(
            (index, wallMillis) ->
                takers.add(
                    0,
                    new Whereabouts.Taker(
                        Correspondents.describeMember(membership, index), wallMillis)));
    Whereabouts.Location untaken =
        ownNote.isExported() ? Whereabouts.Location.EXPORTED : Whereabouts.Location.UNCONFIRMED;
    return new Whereabouts(
        takers.isEmpty() ? untaken : Whereabouts.Location.CARRIED,
        takers,
        row.exportedWallMillis());
  }

  void recordExport(Copy ownNote) {
    Row row = readRow(ownNote);
    saveRow(ownNote, new Row(row.wallMillisByTaker(), getWallMillis(), row.unanswered()));
  }

  void deleteRow(Copy ownNote) {
    transaction.writeDeferred(MessageTables.NOTE_TAKER, encodeKey(ownNote), null);
  }

  private Row readRow(Copy ownNote) {
    byte[] stored = transaction.get(MessageTables.NOTE_TAKER, encodeKey(ownNote));
    FieldReader fields = new FieldReader(stored == null ? new byte[0] : stored);
    Map<Integer, Long> takers = new LinkedHashMap<>();
    for (byte[] taker : fields.listBytes(TAKER_TAG)) {
      ByteReader reader = new ByteReader(taker);
      takers.put(reader.readBounded(Member.MAX_VERSION), reader.readLong());
    }
    return new Row(takers, fields.findLong(EXPORTED_TAG), fields.getBoolean(UNANSWERED_TAG));
  }

  private void saveRow(Copy ownNote, Row row) {
    FieldWriter fields = new FieldWriter();
    row.wallMillisByTaker()
        .forEach(
            (index, wallMillis) ->
                fields.writeBytes(
                    TAKER_TAG,
                    new ByteWriter().writeVarint(index).writeLong(wallMillis).toByteArray()));
    fields
        .writeOptionalLong(EXPORTED_TAG, row.exportedWallMillis())
        .writeBoolean(UNANSWERED_TAG, row.unanswered());
    transaction.put(MessageTables.NOTE_TAKER, encodeKey(ownNote), fields.toByteArray());
  }

  private long getWallMillis() {
    return kernel.getClock().getReading().wallMillis();
  }

  private static byte[] encodeKey(Copy ownNote) {
    return MessageTables.encodeKey(ownNote.getMessageId());
  }
}
