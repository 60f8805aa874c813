package org.vikela.core.crowd.planner;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.vikela.core.crowd.beacon.Assignment;
import org.vikela.core.kernel.Micros;

/**
 * The assignments that a device has heard. A beacon can be minutes old; the log says what has been
 * sent since. Every device keeps it, so that any of them can coordinate the next round.
 */
public final class AssignmentLog {
  private static final int MAX_ENTRIES = 2_048;

  /** By then every inventory reflects an assignment, so one that failed may be repeated. */
  private static final long RETENTION_MICROS = 2 * Micros.HOUR;

  record Entry(Assignment assignment, long windowMicros) {}

  private final Deque<Entry> entries = new ArrayDeque<>();

  /** Records an assignment that was announced in the window that opened at {@code windowMicros}. */
  public void recordAssignment(Assignment assignment, long windowMicros) {
    while (entries.size() == MAX_ENTRIES
        || (!entries.isEmpty()
            && entries.element().windowMicros() < windowMicros - RETENTION_MICROS)) {
      entries.remove();
    }
    entries.add(new Entry(assignment, windowMicros));
  }

  /** Returns the devices that sent or were unicast file content from {@code sinceMicros} on. */
  Set<Integer> listFileSenders(long sinceMicros) {
    Set<Integer> senders = new HashSet<>();
    for (Entry entry : entries) {
      if (entry.assignment().kind() != Assignment.Kind.RECEIPTS
          && entry.windowMicros() >= sinceMicros) {
        senders.addAll(entry.assignment().listParticipants());
      }
    }
    return senders;
  }

  /** Returns the entries, the oldest first. */
  Collection<Entry> getEntries() {
    return entries;
  }
}
