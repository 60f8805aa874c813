package org.vikela.core.message.relay;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.CopyBuffer;

/**
 * Limits one facility's items whose challenges await responses, so that a backlog does not push
 * those out of the logs of rumors. Further items wait for their turn. Soft state.
 */
final class ChallengeWindow {
  /** A hub's log holds the challenges and responses of three members with full windows. */
  private static final int MAX_OPEN_COUNT = 1_024;

  /** An item that a colleague lacks gives way to the next one after this time. */
  private static final long TIMEOUT_MICROS = Micros.HOUR;

  private final DeviceClock clock;
  private final int facility;
  private final boolean isPastHalfLifetime;
  private final Map<Long, Long> openingMicrosByKey = new LinkedHashMap<>();

  /** An item that does not fit here is challenged when it is offered again. */
  private final Set<Long> waitingIds = new LinkedHashSet<>();

  private List<Integer> recipients;

  ChallengeWindow(
      DeviceClock clock, int facility, boolean isPastHalfLifetime, List<Integer> recipients) {
    this.clock = clock;
    this.facility = facility;
    this.isPastHalfLifetime = isPastHalfLifetime;
    this.recipients = recipients;
  }

  int getFacility() {
    return facility;
  }

  boolean isPastHalfLifetime() {
    return isPastHalfLifetime;
  }

  /** Closes all items if the recipients have changed, since they may await a former one. */
  void updateRecipients(List<Integer> currentRecipients) {
    if (!currentRecipients.equals(recipients)) {
      recipients = currentRecipients;
      openingMicrosByKey.clear();
    }
  }

  /** Returns whether the item with {@code key} is now open. If not, {@code sealedId} waits. */
  boolean openItem(long key, long sealedId) {
    if (isOpen(key) || openingMicrosByKey.size() < MAX_OPEN_COUNT) {
      openingMicrosByKey.putIfAbsent(key, clock.getMonotonicMicros());
      return true;
    }
    if (waitingIds.size() < CopyBuffer.MAX_COPIES) {
      waitingIds.add(sealedId);
    }
    return false;
  }

  boolean isOpen(long key) {
    return openingMicrosByKey.containsKey(key);
  }

  void closeItem(long key) {
    openingMicrosByKey.remove(key);
  }

  /** Closes the items that have timed out, and passes on waiting ids while there is room. */
  void advanceWindow(LongConsumer challenger) {
    Iterator<Long> openingMicros = openingMicrosByKey.values().iterator();
    while (openingMicros.hasNext()
        && clock.getMonotonicMicros() - openingMicros.next() >= TIMEOUT_MICROS) {
      openingMicros.remove();
    }
    while (!waitingIds.isEmpty() && openingMicrosByKey.size() < MAX_OPEN_COUNT) {
      long sealedId = waitingIds.iterator().next();
      waitingIds.remove(sealedId);
      challenger.accept(sealedId);
    }
  }
}
