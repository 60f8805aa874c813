package org.vikela.core.file.catalog;

import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Whether the catalog is at least as new as any that this device has had. After an old, empty or
 * damaged disk it is not, until a peer that had all of its entries has sent those that it lacks.
 */
public final class Confirmation {
  static final Table TABLE = new Table(40, "catalog_unconfirmed");
  private static final byte[] KEY = {0};
  private static final int START_TAG = 1;
  private static final int LAGGING_PEER_TAG = 2;
  private static final long CONFIRMED = -1;

  /** After this long any peer suffices, or devices that were all restored would wait for ever. */
  private static final long CONFIRMED_PEER_TIMEOUT_MICROS = Micros.DAY;

  private final Kernel kernel;
  private final RetractionCounts retractionCounts;
  private final WithdrawnTitles withdrawnTitles;

  /**
   * The peers that got entries from this catalog, so that their agreement with it proves nothing.
   */
  private final Set<Integer> laggingPeers = new TreeSet<>();

  private long startMicros = CONFIRMED;

  Confirmation(
      Kernel kernel,
      RetractionCounts retractionCounts,
      WithdrawnTitles withdrawnTitles,
      boolean entriesLost) {
    this.retractionCounts = retractionCounts;
    this.withdrawnTitles = withdrawnTitles;
    this.kernel = kernel;
    kernel.addCommitListener(this::saveRetractionCounts);
    byte[] row = kernel.getTransaction().get(TABLE, KEY);
    if (entriesLost || (row == null && retractionCounts.isAnyForgotten())) {
      startMicros = kernel.getClock().getAgeMicros();
      kernel.getTransaction().put(TABLE, KEY, encodeRow());
    } else if (row != null) {
      FieldReader fields = new FieldReader(row);
      startMicros = fields.getVarint(START_TAG);
      fields.listLongs(LAGGING_PEER_TAG).forEach(index -> laggingPeers.add(index.intValue()));
    }
  }

  public boolean isConfirmed() {
    return startMicros == CONFIRMED;
  }

  /** Records that this handset has published {@code title} with {@code reinstate}. */
  public void recordReinstatement(Title title) {
    withdrawnTitles.onTitleReinstated(title);
  }

  /**
   * Returns whether this handset once knew {@code title} as withdrawn or replaced. No timeout ends
   * that.
   */
  public boolean isWithdrawalForgotten(Title title) {
    return withdrawnTitles.isWithdrawalForgotten(title);
  }

  /** Returns whether this handset may have forgotten a withdrawal of the active {@code alertId}. */
  public boolean isAlertUnconfirmed(long alertId) {
    return !isConfirmed() || withdrawnTitles.wasAlertWithdrawn(alertId);
  }

  /**
   * Records that a peer lacked entries of this catalog. The first such peer restarts the timeout.
   */
  public void recordLaggingPeer(int peerIndex) {
    if (isConfirmed() || !laggingPeers.add(peerIndex)) {
      return;
    }
    if (laggingPeers.size() == 1) {
      startMicros = kernel.getClock().getAgeMicros();
    }
    saveRow(encodeRow());
  }

  /**
   * Records that a peer has sent every entry that this device lacked.
   *
   * @param peerAhead whether the peer has sent new entries in this session, and lacked none
   */
  public void recordReconciliation(int peerIndex, boolean peerConfirmed, boolean peerAhead) {
    if (isConfirmed()) {
      return;
    }
    boolean forgotten = retractionCounts.isAnyForgotten();
    if (forgotten) {
      recordLaggingPeer(peerIndex);
    }
    if ((peerConfirmed && !forgotten && (peerAhead || !laggingPeers.contains(peerIndex)))
        || kernel.getClock().getAgeMicros() - startMicros >= CONFIRMED_PEER_TIMEOUT_MICROS) {
      startMicros = CONFIRMED;
      saveRow(null);
    }
  }

  /** Lets the next load detect the loss of a received page that a full disk cannot commit. */
  public void recordReceivedPage() {
    if (!kernel.hasSpareSpace()) {
      saveRetractionCounts();
    }
  }

  private void saveRow(byte @Nullable [] row) {
    kernel.getTransaction().writeDeferred(TABLE, KEY, row);
    if (kernel.hasSpareSpace()) {
      kernel.getTransaction().requireCommit();
    }
  }

  private void saveRetractionCounts() {
    withdrawnTitles.saveRecord();
    if (isConfirmed() || !retractionCounts.isAnyForgotten()) {
      retractionCounts.saveCounts();
    }
  }

  private byte[] encodeRow() {
    FieldWriter fields = new FieldWriter().writeVarint(START_TAG, startMicros);
    laggingPeers.forEach(index -> fields.writeLong(LAGGING_PEER_TAG, index));
    return fields.toByteArray();
  }
}
