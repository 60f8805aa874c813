package org.vikela.core.session;

import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioCommand;

/** Tracks pending connections, and how soon each address is worth another session. */
final class Dialer {
  /**
   * After a complete session, a neighbor that stays in range is contacted again this much later.
   */
  static final long RESYNC_MICROS = 10 * Micros.MINUTE;

  /** A beacon after this much silence starts a new contact, which gets its own session. */
  private static final long ABSENCE_MICROS = 90 * Micros.SECOND;

  private static final long FIRST_RETRY_MICROS = Micros.SECOND;

  /** No beacon causes a connection for {@code durationMicros}; after a failure it doubles. */
  private record Backoff(long startMicros, long durationMicros, boolean failed, long heardMicros) {
    boolean isOver(long nowMicros) {
      return nowMicros - startMicros >= durationMicros
          || (!failed && nowMicros - heardMicros >= ABSENCE_MICROS);
    }

    Backoff withBeacon(long nowMicros) {
      return new Backoff(startMicros, durationMicros, failed, nowMicros);
    }
  }

  private final Kernel kernel;
  private final Set<Integer> pendingAddresses = new HashSet<>();
  private final Map<Integer, Backoff> backoffs = new LinkedHashMap<>();

  Dialer(Kernel kernel) {
    this.kernel = kernel;
  }

  int getPendingCount() {
    return pendingAddresses.size();
  }

  boolean isPending(int address) {
    return pendingAddresses.contains(address);
  }

  /** Records a beacon from {@code address}, and returns whether a session with it is due. */
  boolean recordBeacon(int address) {
    Backoff backoff = backoffs.get(address);
    long nowMicros = kernel.getClock().getMonotonicMicros();
    if (backoff == null || backoff.isOver(nowMicros)) {
      return true;
    }
    backoffs.put(address, backoff.withBeacon(nowMicros));
    return false;
  }

  void dial(int address) {
    pendingAddresses.add(address);
    kernel.submit(new RadioCommand.Connect(address));
  }

  void onLinkOpened(int address) {
    pendingAddresses.remove(address);
  }

  /** Makes the next beacon from {@code address} start a session, unless the last attempt failed. */
  void markDue(int address) {
    backoffs.computeIfPresent(address, (key, backoff) -> backoff.failed() ? backoff : null);
  }

  void onAttemptEnded(int address, boolean complete) {
    pendingAddresses.remove(address);
    long nowMicros = kernel.getClock().getMonotonicMicros();
    Iterator<Backoff> oldestFirst = backoffs.values().iterator();
    while (oldestFirst.hasNext()
        && (nowMicros - oldestFirst.next().startMicros() > 2 * RESYNC_MICROS
            || backoffs.size() > Neighborhood.MAX_NEIGHBORS)) {
      oldestFirst.remove();
    }
    Backoff previous = backoffs.remove(address);
    long retryMicros =
        previous != null && previous.failed()
            ? Math.min(RESYNC_MICROS, 2 * previous.durationMicros())
            : FIRST_RETRY_MICROS;
    backoffs.put(
        address,
        new Backoff(nowMicros, complete ? RESYNC_MICROS : retryMicros, !complete, nowMicros));
  }
}
