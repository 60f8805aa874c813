package org.vikela.core.kernel;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.CounterRecord;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Names the notes of the latest commit in the commit counter, because a store that loses all the
 * sectors of that commit has no trace of them. The record is the commit's number and their ids, or
 * empty if it saved none.
 */
public final class LastSavedNotes {
  private static final int MAX_RECORD_BYTES = 56;

  /** The event of a commit that saves a new note. */
  public interface Event {
    long messageId();
  }

  private final CommitCounter counter;
  private final List<Long> lostIds = new ArrayList<>();
  private boolean hasRecord;

  LastSavedNotes(CommitCounter counter, long storedCommitNumber) {
    this.counter = counter;
    ByteReader record = new ByteReader(CounterRecord.LAST_SAVED_NOTES.readFrom(counter));
    hasRecord = record.hasRemaining();
    if (hasRecord && record.readLong() > storedCommitNumber) {
      while (record.hasRemaining()) {
        lostIds.add(record.readLong());
      }
    }
  }

  List<Long> getLostIds() {
    return Collections.unmodifiableList(lostIds);
  }

  /** Adds the record to the counter's write of {@code commitNumber}, which must follow. */
  void stageRecord(long commitNumber, List<AuditEvent> events) {
    ByteWriter record = new ByteWriter(Long.BYTES).writeLong(commitNumber);
    for (AuditEvent event : events) {
      if (event instanceof Event saved && record.size() < MAX_RECORD_BYTES) {
        record.writeLong(saved.messageId());
      }
    }
    boolean hasNotes = record.size() > Long.BYTES;
    if (hasNotes || hasRecord) {
      CounterRecord.LAST_SAVED_NOTES.stageIn(
          counter, hasNotes ? record.toByteArray() : new byte[0]);
      hasRecord = hasNotes;
    }
  }
}
