package org.vikela.core.witness;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.StaleStoreException;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Protocol;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The witness channel, and a device's last {@link Meeting} with each peer. A peer returns the last
 * commit that this device named to it, which reveals a store that was restored together with its
 * counter, or copied. It also says how much time has passed since they last met.
 */
public final class Witnesses implements Protocol {
  private static final Table TABLE = new Table(72, "witness");

  /** The row that holds the age clock when a clone was last detected. */
  private static final byte[] CLONE_KEY = {0};

  private static final long CLONE_WARNING_MICROS = 7 * Micros.DAY;

  /** A meeting is kept this long, so the table grows with the peers met and not with the roster. */
  private static final long RETENTION_MICROS = 180 * Micros.DAY;

  private static final long SWEEP_INTERVAL_MICROS = 30 * Micros.DAY;

  private final Kernel kernel;
  private final Transaction transaction;
  private final byte[] proofKey;
  private long nextSweepMicros = RETENTION_MICROS;

  public Witnesses(Kernel kernel, PrivateKeys keys) {
    this.kernel = kernel;
    transaction = kernel.getTransaction();
    proofKey = keys.deriveSecret("commit proof");
    if (kernel.isCheckpointLost()) {
      // A meeting in the age clock's future would seem to come after notes that it precedes.
      dropMeetings(Long.MAX_VALUE);
    }
  }

  @Override
  public Conversation open(Session session) {
    if (kernel.getClock().getAgeMicros() >= nextSweepMicros) {
      nextSweepMicros = kernel.getClock().getAgeMicros() + SWEEP_INTERVAL_MICROS;
      dropMeetings(kernel.getClock().getAgeMicros() - RETENTION_MICROS);
    }
    return new WitnessConversation(kernel, this, session);
  }

  /** Returns whether another copy of this device's data has run beside it in the last week. */
  public boolean isCloneDetected() {
    byte[] row = transaction.get(TABLE, CLONE_KEY);
    return row != null
        && kernel.getClock().getAgeMicros() - new ByteReader(row).readVarint()
            < CLONE_WARNING_MICROS;
  }

  @Nullable Meeting findMeeting(Member peer) {
    byte[] row = transaction.get(TABLE, encodeKey(peer));
    return row == null ? null : Meeting.decode(row);
  }

  void saveMeeting(Member peer, Meeting meeting) {
    transaction.writeDeferred(TABLE, encodeKey(peer), meeting.encode());
  }

  /** Returns a proof of the last commit that is durable when the current step's frames leave. */
  byte[] createProof() {
    CommitProof proof =
        transaction.isCommitRequired()
            ? new CommitProof(
                kernel.getEpoch(), kernel.getCommitNumber() + 1, kernel.getIncarnation())
            : new CommitProof(
                kernel.getCommittedEpoch(), kernel.getCommitNumber(), kernel.getIncarnation());
    return proof.encode(proofKey);
  }

  /**
   * Checks a proof that a peer returned.
   *
   * @param previous this device's last meeting with that peer
   * @throws StaleStoreException if the store lacks the commit, and has not been fenced since
   */
  void checkProof(byte[] encoded, @Nullable Meeting previous) {
    CommitProof proof = CommitProof.decode(encoded, proofKey);
    if (proof == null || kernel.getEpochs().containsCommit(proof.epoch(), proof.commitNumber())) {
      return;
    }
    // Both branches start from one incarnation, so the higher one was taken after the fork.
    if (proof.incarnation() >= kernel.getIncarnation()) {
      throw new StaleStoreException(kernel.chooseCommitNumberAbove(proof.commitNumber()));
    }
    // This process has left a proof with the peer, and the other branch has since replaced it.
    if (previous != null
        && previous.requestMicros() > kernel.getClock().getStartAgeMicros()
        && proof.incarnation() >= previous.incarnation()) {
      transaction.put(
          TABLE,
          CLONE_KEY,
          new ByteWriter().writeVarint(kernel.getClock().getAgeMicros()).toByteArray());
    }
  }

  private void dropMeetings(long endMicros) {
    List<byte[]> keys = new ArrayList<>();
    transaction.getCommitted().scan(TABLE, (key, row) -> keys.add(key));
    for (byte[] key : keys) {
      byte[] row = Arrays.equals(key, CLONE_KEY) ? null : transaction.get(TABLE, key);
      if (row != null && Meeting.decode(row).requestMicros() < endMicros) {
        transaction.writeDeferred(TABLE, key, null);
      }
    }
  }

  private static byte[] encodeKey(Member peer) {
    return new ByteWriter(Integer.BYTES).writeInt(peer.index()).toByteArray();
  }
}
