package org.vikela.core.message.outbox;

import java.util.HashMap;
import java.util.Map;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.note.Holder;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The last own note that each disk of a facility has receipted. A key is a holder, and whether it
 * was only presumed; a row is the age clock when that note was saved. Rows merge by maximum.
 */
public final class HolderLog {
  private static final Table TABLE = new Table(1021, "receipt_holder");

  private record Key(Holder holder, boolean presumed) {}

  private final Transaction transaction;
  private final Map<Key, Long> lastSavedMicros = new HashMap<>();
  private final Map<Integer, Long> incarnationsByDevice = new HashMap<>();

  public HolderLog(Transaction transaction) {
    this.transaction = transaction;
    transaction
        .getCommitted()
        .scan(
            TABLE,
            (key, row) -> {
              ByteReader reader = new ByteReader(key);
              indexRow(
                  new Key(Holder.read(reader), reader.readBoolean()),
                  new ByteReader(row).readVarint());
            });
  }

  /** Records that {@code holder} has receipted a note that was saved at {@code savedMicros}. */
  public void recordReceipt(Holder holder, boolean presumed, long savedMicros) {
    if (savedMicros > getLastSavedMicros(holder, presumed)) {
      indexRow(new Key(holder, presumed), savedMicros);
      transaction.put(
          TABLE,
          holder.write(new ByteWriter()).writeBoolean(presumed).toByteArray(),
          new ByteWriter().writeVarint(savedMicros).toByteArray());
    }
  }

  /** Returns -1 if {@code holder} has receipted no note. */
  long getLastSavedMicros(Holder holder, boolean presumed) {
    return lastSavedMicros.getOrDefault(new Key(holder, presumed), -1L);
  }

  /** Returns the highest incarnation of {@code deviceIndex} in any receipt, or 0. */
  long getIncarnation(int deviceIndex) {
    return incarnationsByDevice.getOrDefault(deviceIndex, 0L);
  }

  private void indexRow(Key key, long savedMicros) {
    lastSavedMicros.put(key, savedMicros);
    incarnationsByDevice.merge(key.holder.deviceIndex(), key.holder.incarnation(), Math::max);
  }
}
