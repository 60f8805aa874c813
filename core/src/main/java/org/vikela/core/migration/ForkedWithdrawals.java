package org.vikela.core.migration;

import java.util.List;
import org.vikela.core.identity.Member;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.wire.ByteWriter;

/** Stores the withdrawals from other branches of the roster as ordinary entries. */
final class ForkedWithdrawals {
  static final Table ROSTER_STATE = new Table(8, "roster_state");

  private static final Table ROSTER_ENTRIES = new Table(2, "roster_update");
  private static final byte KEY_PREFIX = 3;

  /** The row number of an entry of formats 2 and 3 is its version. */
  private int lastRowNumber = Member.MAX_VERSION;

  /** Returns the writes that convert a row of {@link #ROSTER_STATE}. */
  List<WriteBatch.Write> convertRow(byte[] key, byte[] row) {
    if (key[0] != KEY_PREFIX) {
      return List.of();
    }
    byte[] entryKey = new ByteWriter().writeInt(++lastRowNumber).toByteArray();
    return List.of(
        new WriteBatch.Write(ROSTER_ENTRIES, entryKey, row),
        new WriteBatch.Write(ROSTER_STATE, key, null));
  }
}
