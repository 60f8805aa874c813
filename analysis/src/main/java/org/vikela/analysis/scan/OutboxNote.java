package org.vikela.analysis.scan;

import static org.vikela.history.HistoryRecord.NEVER;

import org.jspecify.annotations.Nullable;
import org.vikela.history.CommitEvent.NoteSaved;
import org.vikela.history.CommitEvent.OutboxState;

/** A note that a local device saved, and what its sender has reported. */
public final class OutboxNote {
  private final int sender;
  private final long savedMicros;
  private final NoteSaved saved;

  long submittedMicros = NEVER;
  long reportedMicros = NEVER;
  long receiptMicros = NEVER;
  long erasedMicros = NEVER;
  @Nullable OutboxState state;

  /** One bit per {@link OutboxState} that was reported since the last fence. */
  int reportedStates;

  OutboxNote(int sender, long savedMicros, NoteSaved saved) {
    this.sender = sender;
    this.savedMicros = savedMicros;
    this.saved = saved;
  }

  public int getSender() {
    return sender;
  }

  public long getSavedMicros() {
    return savedMicros;
  }

  public NoteSaved getSaved() {
    return saved;
  }

  public long getExpiryMicros() {
    return savedMicros + saved.ttlMicros();
  }

  /** Returns the time of the note's workload row, or {@code NEVER} for an outside client's note. */
  public long getSubmittedMicros() {
    return submittedMicros;
  }

  /** Returns when the sender first reported any outcome, or {@code NEVER}. */
  public long getReportedMicros() {
    return reportedMicros;
  }

  /** Returns when the sender first reported delivery, or {@code NEVER}. */
  public long getReceiptMicros() {
    return receiptMicros;
  }

  /** Returns when a disk fault erased the note before it had an outcome, or {@code NEVER}. */
  public long getErasedMicros() {
    return state == null ? erasedMicros : NEVER;
  }

  /** Returns the final outcome, or null if none was reported. */
  public @Nullable OutboxState getState() {
    return receiptMicros == NEVER ? state : OutboxState.DELIVERED;
  }

  public StreamKey getStreamKey() {
    return new StreamKey(
        sender, saved.incarnation(), saved.destination(), saved.destinationIncarnation());
  }
}
