package org.vikela.core.file.catalog;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Whether the catalog is at least as new as any that this device has had. After an old, empty or
 * damaged disk it is not, until a peer has sent the entries that it lacks.
 */
public final class Confirmation {
  static final Table TABLE = new Table(40, "catalog_unconfirmed");

  private static final byte[] KEY = {0};
  private static final int START_TAG = 1;
  private static final long CONFIRMED = -1;

  /** After this long any peer suffices, or devices that were all restored would wait for ever. */
  private static final long CONFIRMED_PEER_TIMEOUT_MICROS = Micros.DAY;

  private final Transaction transaction;
  private final DeviceClock clock;
  private long startMicros;

  Confirmation(Transaction transaction, DeviceClock clock, boolean entriesLost) {
    this.transaction = transaction;
    this.clock = clock;
    if (entriesLost) {
      transaction.put(
          TABLE, KEY, new FieldWriter().writeVarint(START_TAG, clock.getAgeMicros()).toByteArray());
    }
    byte[] row = transaction.get(TABLE, KEY);
    startMicros = row == null ? CONFIRMED : new FieldReader(row).getVarint(START_TAG);
  }

  public boolean isConfirmed() {
    return startMicros == CONFIRMED;
  }

  /** Records that a peer has sent every entry that this device lacked. */
  public void recordReconciliation(boolean peerConfirmed) {
    if (!isConfirmed()
        && (peerConfirmed || clock.getAgeMicros() - startMicros >= CONFIRMED_PEER_TIMEOUT_MICROS)) {
      startMicros = CONFIRMED;
      transaction.delete(TABLE, KEY);
    }
  }
}
