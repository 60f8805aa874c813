package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.note.SealedNote;

/**
 * The bodies in transit: those that wait in memory, with no token, for the next hop of a live path.
 * A body's reservation lasts until its deadline even if it is forwarded sooner, so a body cannot
 * loop, and the byte limits also bound a sender's rate (journal/transit.md).
 */
final class TransitBuffer {
  static final long MAX_TIMEOUT_MICROS = Micros.MINUTE;

  private static final int MAX_RESERVED_BYTES = 2 << 20;
  private static final int MAX_RESERVED_BYTES_PER_SENDER = MAX_RESERVED_BYTES / 4;

  /** Bounds the number of small bodies. */
  private static final int MIN_RESERVATION_BYTES = 1 << 10;

  /**
   * One note in transit.
   *
   * @param sourceIndex the device that supplied the body
   * @param deadlineMicros the monotonic time at which the body is dropped
   */
  record Body(
      StagedBody staged, int sourceIndex, long deadlineMicros, @Nullable OldestPendingClaim claim) {
    Body(StagedBody staged, int sourceIndex, long deadlineMicros) {
      this(staged, sourceIndex, deadlineMicros, null);
    }

    SealedNote getNote() {
      return staged.note();
    }

    boolean isUrgent() {
      return staged.urgent();
    }

    int getDestination() {
      return getNote().header().stream().destination();
    }
  }

  private record Reservation(int sender, int byteCount, long deadlineMicros) {}

  private final DeviceClock clock;
  private final Timers.Timer expiryTimer;
  private final Map<Long, Reservation> reservationsById = new HashMap<>();
  private final Map<Long, Body> bodiesById = new LinkedHashMap<>();

  TransitBuffer(DeviceClock clock, Timers timers) {
    this.clock = clock;
    expiryTimer = timers.createTimer(this::dropExpired);
  }

  static int computeReservationBytes(int noteBytes) {
    return Math.max(MIN_RESERVATION_BYTES, noteBytes);
  }

  /**
   * Returns false if {@code body} is past its deadline, is a duplicate, or exceeds a limit. The
   * last quarter of the buffer is for urgent bodies.
   */
  boolean addBody(Body body) {
    int sender = body.getNote().header().stream().sender();
    int byteCount = computeReservationBytes(body.getNote().bytes().length);
    int totalBytes = byteCount;
    int senderBytes = byteCount;
    long firstDeadlineMicros = body.deadlineMicros();
    for (Reservation reservation : reservationsById.values()) {
      totalBytes += reservation.byteCount();
      senderBytes += reservation.sender() == sender ? reservation.byteCount() : 0;
      firstDeadlineMicros = Math.min(firstDeadlineMicros, reservation.deadlineMicros());
    }
    long messageId = body.getNote().getMessageId();
    if (body.deadlineMicros() <= clock.getMonotonicMicros()
        || reservationsById.containsKey(messageId)
        || totalBytes > MAX_RESERVED_BYTES - (body.isUrgent() ? 0 : MAX_RESERVED_BYTES_PER_SENDER)
        || senderBytes > MAX_RESERVED_BYTES_PER_SENDER) {
      return false;
    }
    reservationsById.put(messageId, new Reservation(sender, byteCount, body.deadlineMicros()));
    bodiesById.put(messageId, body);
    expiryTimer.scheduleAt(firstDeadlineMicros);
    return true;
  }

  boolean hasBody(Predicate<Body> filter) {
    return !bodiesById.isEmpty() && bodiesById.values().stream().anyMatch(filter);
  }

  /** Removes about {@code batchBytes} of the bodies that {@code filter} accepts, oldest first. */
  List<Body> takeBodies(Predicate<Body> filter, int batchBytes) {
    List<Body> batch = new ArrayList<>();
    Iterator<Body> bodies = bodiesById.values().iterator();
    for (int remainingBytes = batchBytes; remainingBytes > 0 && bodies.hasNext(); ) {
      Body body = bodies.next();
      if (filter.test(body)) {
        bodies.remove();
        batch.add(body);
        remainingBytes -= body.getNote().bytes().length;
      }
    }
    return batch;
  }

  private void dropExpired() {
    long nowMicros = clock.getMonotonicMicros();
    reservationsById.values().removeIf(reservation -> reservation.deadlineMicros() <= nowMicros);
    bodiesById.keySet().retainAll(reservationsById.keySet());
    reservationsById.values().stream()
        .mapToLong(Reservation::deadlineMicros)
        .min()
        .ifPresent(expiryTimer::scheduleAt);
  }
}
