package org.vikela.replay.handset;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.WriteBatch;
import org.vikela.history.HistoryRecord;

/**
 * A handset's disk, and the record that the run keeps of it. Disk faults replace the rows only: the
 * history, the cursor and the commit counter survive them.
 */
public interface HandsetStorage extends StoreReader {
  /**
   * How far a handset's record has come.
   *
   * @param commitOrdinal the ordinal of the last recorded commit
   * @param nextSequence the lowest {@link NumberedOperation#sequence} that has not run
   */
  record Cursor(long commitOrdinal, int nextSequence) {
    public static final Cursor INITIAL = new Cursor(0, 0);
  }

  /**
   * Makes all three arguments durable, atomically. Either list may be empty.
   *
   * @throws org.vikela.core.platform.StoreFullException if nothing was applied for lack of space
   */
  void commit(List<WriteBatch.Write> writes, List<HistoryRecord> records, Cursor cursor);

  /** Adds {@code record}, which no check needs, to the history of a run that can be watched. */
  default void appendTrace(HistoryRecord record) {}

  /** Gives the next commit {@link WriteBatch#requiresErasure}. */
  default void requireErasure() {}

  /**
   * Returns the interval of the commits that were refused for lack of space since the last accepted
   * one, also by an earlier process.
   */
  HistoryRecord.@Nullable FaultInjected findRefusalInterval();

  /** Needs no free space. {@code interval} is null after a commit that has recorded it. */
  void setRefusalInterval(HistoryRecord.@Nullable FaultInjected interval);

  /** Returns the cursor of the last commit, or {@link Cursor#INITIAL}. Called once. */
  Cursor readCursor();

  CommitCounter getCounter();

  long getFreeBytes();

  /**
   * Returns the size of the keys and values in the tables that {@link StateTables} selects. Called
   * before each step.
   */
  long getStateBytes();

  /** Copies the rows, replacing any snapshot with this id. */
  void takeSnapshot(int snapshotId);

  /** Replaces the rows with a snapshot, which is not needed again after the next commit. */
  void restoreSnapshot(int snapshotId);

  /** Deletes every row. */
  void wipe();

  /** Replaces the commit counter with that of a new handset. */
  void resetCounter();
}
