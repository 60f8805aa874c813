package org.vikela.core.crowd.notes;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Field;
import org.vikela.core.crowd.beacon.SectionBuilder;
import org.vikela.core.crowd.presence.CrowdContext;
import org.vikela.core.crowd.presence.DialQueue;
import org.vikela.core.crowd.presence.Directory;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.Copy;

/**
 * Connects the holder of an urgent note with its destination at once. Everybody hears a newcomer's
 * first beacon: holders then dial it, and the destinations that it pages in that beacon do too.
 */
public final class UrgentDelivery {
  private static final long DIAL_TIMEOUT_MICROS = 2 * Micros.MINUTE;
  private static final int MAX_PAGES = 32;

  private final CrowdContext context;
  private final Directory directory;
  private final DialQueue dialQueue;

  /** The urgent copies that no complete session has offered to their destination. */
  private final Map<Integer, Set<Copy>> copiesByDestination = new HashMap<>();

  private final Set<Integer> unpagedDestinations = new LinkedHashSet<>();

  public UrgentDelivery(CrowdContext context, Directory directory, DialQueue dialQueue) {
    this.context = context;
    this.directory = directory;
    this.dialQueue = dialQueue;
  }

  public void onCopyAvailable(Copy copy) {
    if (!copy.isUrgent()) {
      return;
    }
    int index = copy.getDestination();
    Attendee destination = directory.findAttendee(index);
    if (destination == null && !copiesByDestination.containsKey(index)) {
      unpagedDestinations.add(index);
    }
    copiesByDestination.computeIfAbsent(index, key -> new LinkedHashSet<>()).add(copy);
    if (destination != null) {
      dialDestination(destination);
    }
  }

  public void onAttendeeHeard(Attendee attendee) {
    dialDestination(attendee);
    if (attendee.hasEntry(Field.PAGES, context.getOwnIndex())) {
      dialQueue.addPeer(attendee.neighbor(), DIAL_TIMEOUT_MICROS);
    }
  }

  public void onSessionCompleted(int peerIndex) {
    copiesByDestination.remove(peerIndex);
  }

  public boolean hasPages() {
    return !unpagedDestinations.isEmpty();
  }

  /** Pages each destination once; one that arrives later announces itself. */
  public void writePages(SectionBuilder section) {
    Iterator<Integer> destinations = unpagedDestinations.iterator();
    for (int count = 0; count < MAX_PAGES && destinations.hasNext(); count++) {
      section.addEntry(Field.PAGES, destinations.next());
      destinations.remove();
    }
    copiesByDestination
        .values()
        .forEach(copies -> copies.removeIf(copy -> copy.getTokenCount() == 0));
  }

  private void dialDestination(Attendee destination) {
    Set<Copy> copies = copiesByDestination.get(destination.getIndex());
    if (copies == null) {
      return;
    }
    unpagedDestinations.remove(destination.getIndex());
    copies.removeIf(
        copy ->
            copy.getTokenCount() == 0 || destination.hasEntry(Field.RECEIVED, copy.getMessageId()));
    if (!copies.isEmpty()) {
      dialQueue.addPeer(destination.neighbor(), DIAL_TIMEOUT_MICROS);
    }
  }
}
