package org.vikela.analysis.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.vikela.history.HistoryRecord;
import org.vikela.history.HistoryRecord.Commit;
import org.vikela.history.HistoryRecord.DeviceTotals;

/** The records of one device. Parts are read in parallel, so {@link #add} is thread-safe. */
public final class DeviceRecords {
  private final int device;
  private final List<HistoryRecord> records = new ArrayList<>();
  private List<Commit> commits = new ArrayList<>();
  private long commitBytes;

  DeviceRecords(int device) {
    this.device = device;
  }

  synchronized void add(HistoryRecord record) {
    if (record instanceof Commit commit) {
      commits.add(commit);
      commitBytes += commit.encodedEvents().length;
    } else {
      records.add(record);
    }
  }

  public int getDevice() {
    return device;
  }

  /** Returns the size of all commits that were added. */
  public synchronized long getCommitBytes() {
    return commitBytes;
  }

  /** Returns the distinct commits in order and releases them, since they are most of the heap. */
  public synchronized List<Commit> drainCommits() {
    commits.sort(Comparator.comparingLong(Commit::timeMicros).thenComparingLong(Commit::ordinal));
    List<Commit> distinct = new ArrayList<>(commits.size());
    for (Commit commit : commits) {
      if (distinct.isEmpty() || !isSameCommit(distinct.get(distinct.size() - 1), commit)) {
        distinct.add(commit);
      }
    }
    commits = new ArrayList<>();
    return distinct;
  }

  /** Streams the distinct records of {@code type}, which is not {@link Commit}. */
  public <T extends HistoryRecord> Stream<T> streamRecords(Class<T> type) {
    return records.stream().filter(type::isInstance).map(type::cast).distinct();
  }

  /** Returns the latest totals, or zeros at time 0. */
  public DeviceTotals getTotals() {
    return streamRecords(DeviceTotals.class)
        .max(Comparator.comparingLong(DeviceTotals::timeMicros))
        .orElseGet(() -> new DeviceTotals(device, 0, 0, 0, 0, 0, 0, 0));
  }

  private static boolean isSameCommit(Commit first, Commit second) {
    return first.ordinal() == second.ordinal()
        && Arrays.equals(first.encodedEvents(), second.encodedEvents());
  }
}
