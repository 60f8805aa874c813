package org.vikela.core.crowd.planner;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.vikela.core.crowd.beacon.Assignment;

/**
 * The assignments that a device has heard. A beacon can be minutes old; the log says what has been
 * sent since. Every device keeps it, so that any of them can coordinate the next round.
 */
public final class AssignmentLog {
  private static final int MAX_ENTRIES = 1_024;

  record Entry(Assignment assignment, long windowMicros) {}

  private final Deque<Entry> entries = new ArrayDeque<>();

  /** Records an assignment that was announced in the window that opened at {@code windowMicros}. */
  public void recordAssignment(Assignment assignment, long windowMicros) {
    if (entries.size() == MAX_ENTRIES) {
      entries.remove();
    }
    entries.add(new Entry(assignment, windowMicros));
  }

  /** Returns the devices that have sent file content, or were given it by unicast. */
  Set<Integer> listFileSenders() {
    Set<Integer> senders = new HashSet<>();
    for (Entry entry : entries) {
      if (entry.assignment().kind() != Assignment.Kind.RECEIPTS) {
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
