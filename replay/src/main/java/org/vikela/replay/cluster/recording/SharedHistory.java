package org.vikela.replay.cluster.recording;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.vikela.history.HistoryRecord;
import org.vikela.history.HistoryWriter;

/** The history part of a process, and how much of it is durable. Thread-safe. */
public final class SharedHistory {
  private final HistoryWriter writer;
  private final Object syncLock = new Object();
  private List<HistoryRecord> queued = new ArrayList<>();
  private long appendCount;
  private volatile long syncedCount;

  public SharedHistory(HistoryWriter writer) {
    this.writer = writer;
  }

  /** Queues {@code records} without I/O, and returns a position for {@link #isSynced}. */
  public synchronized long appendRecords(List<HistoryRecord> records) {
    queued.addAll(records);
    return ++appendCount;
  }

  public boolean isSynced(long position) {
    return position <= syncedCount;
  }

  /** Makes all records durable. Returns false, and keeps them, if the disk refuses. */
  public boolean syncRecords() {
    synchronized (syncLock) {
      Iterator<HistoryRecord> records;
      long position;
      synchronized (this) {
        records = queued.iterator();
        position = appendCount;
        queued = new ArrayList<>();
      }
      try {
        while (records.hasNext()) {
          writer.append(records.next());
        }
        if (position > syncedCount) {
          writer.sync();
          syncedCount = position;
        }
        return true;
      } catch (UncheckedIOException e) {
        records.forEachRemaining(record -> appendRecords(List.of(record)));
        return false;
      }
    }
  }
}
