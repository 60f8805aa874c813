package org.vikela.core.identity;

import org.vikela.core.kernel.Transaction;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Whether a device may have forgotten a withdrawal. A withdrawn handset does not report its own
 * withdrawal, so the first peer's roster settles every member but that peer, and a second peer's
 * settles the rest. The state is durable.
 */
final class RosterRecovery {
  private static final byte[] ROW = {2};
  private static final int WITNESS_TAG = 1;
  private static final int NO_WITNESS = -1;

  private final Transaction transaction;
  private boolean recovering;
  private long witnessIndex;
  private Runnable listener = () -> {};

  RosterRecovery(Transaction transaction) {
    this.transaction = transaction;
    byte[] row = transaction.get(StoredRosterLog.STATE, ROW);
    recovering = row != null;
    witnessIndex =
        row == null ? NO_WITNESS : new FieldReader(row).getVarint(WITNESS_TAG, NO_WITNESS);
  }

  /** Sets what is called after each change of the state. */
  void setListener(Runnable listener) {
    this.listener = listener;
  }

  boolean canWitness() {
    return !recovering || witnessIndex != NO_WITNESS;
  }

  boolean isStandingKnown(int memberIndex) {
    return !recovering || (witnessIndex != NO_WITNESS && witnessIndex != memberIndex);
  }

  boolean isWitness(int memberIndex) {
    return witnessIndex == memberIndex;
  }

  boolean isRecovering() {
    return recovering;
  }

  void startRecovery() {
    recovering = true;
    witnessIndex = NO_WITNESS;
    transaction.put(StoredRosterLog.STATE, ROW, new FieldWriter().toByteArray());
    listener.run();
  }

  void recordWitness(int peerIndex) {
    if (recovering && witnessIndex == NO_WITNESS) {
      witnessIndex = peerIndex;
      byte[] row = new FieldWriter().writeVarint(WITNESS_TAG, peerIndex).toByteArray();
      transaction.put(StoredRosterLog.STATE, ROW, row);
      listener.run();
    } else if (witnessIndex != peerIndex) {
      finishRecovery();
    }
  }

  void finishRecovery() {
    if (recovering) {
      recovering = false;
      transaction.delete(StoredRosterLog.STATE, ROW);
      listener.run();
    }
  }
}
