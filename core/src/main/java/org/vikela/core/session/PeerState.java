package org.vikela.core.session;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.Neighbor;
import org.vikela.core.kernel.Micros;

/** The sessions with one neighbor during one contact, and when another is due. */
final class PeerState {
  /** With no news, sessions repeat after the age of the contact, within these limits. */
  private static final long MIN_RESYNC_MICROS = 10 * Micros.MINUTE;

  static final long MAX_RESYNC_MICROS = Micros.HOUR;

  private static final int IMMEDIATE_RETRY_COUNT = 3;
  private static final double BACKOFF_FACTOR = 1.5;
  private static final double URGENT_BACKOFF_FACTOR = 1.15;
  private static final long FIRST_BACKOFF_MICROS = 250 * Micros.MILLISECOND;
  private static final long MAX_BACKOFF_MICROS = 10 * Micros.MINUTE;

  /**
   * After a failure, a neighbor that has been silent for this long has probably left, except in a
   * crowd, where most adverts are missed.
   */
  private static final long RETRY_WINDOW_MICROS = 20 * Micros.SECOND;

  /**
   * A link that lasts this long works, and has had its turn. It is also how long a preempted peer
   * leaves the link to others.
   */
  static final long TIME_SLICE_MICROS = 10 * Micros.SECOND;

  private final Neighbor neighbor;
  private final long contactStartMicros;

  /** Orders equally due neighbors: at random before any attempt, then the least recent first. */
  private long turn;

  private @Nullable Reopening request;

  /** The request that the open session serves. It is restored if the session is cut. */
  private Reopening servedRequest = Reopening.ROUTINE;

  private boolean searchAllowed;
  private boolean sessionCompleted;
  private boolean preempted;
  private long resyncMicros = Long.MIN_VALUE;
  private int failureCount;
  private long backoffMicros;
  private long retryMicros = Long.MIN_VALUE;

  /** The neighbor's invitation count at the last session, if it had not heard this device. */
  private @Nullable Byte servedInvitationCount;

  PeerState(Neighbor neighbor, long nowMicros, SplittableRandom random) {
    this.neighbor = neighbor;
    contactStartMicros = nowMicros;
    turn = Long.MIN_VALUE + random.nextInt(Integer.MAX_VALUE);
  }

  Neighbor getNeighbor() {
    return neighbor;
  }

  boolean hasCompletedSession() {
    return sessionCompleted;
  }

  boolean hasRequest() {
    return request != null;
  }

  boolean isDue(long nowMicros) {
    return !neighbor.isInSession() && (request != null || nowMicros >= resyncMicros);
  }

  Reopening getPriority() {
    return request != null ? request : Reopening.ROUTINE;
  }

  boolean precedes(PeerState other) {
    int order = getPriority().compareTo(other.getPriority());
    return order != 0 ? order > 0 : turn < other.turn;
  }

  long getRetryMicros() {
    return retryMicros;
  }

  /** Returns whether the latest advert is recent enough for a dial at {@code timeMicros}. */
  boolean isDialable(long timeMicros, long addressTtlMicros, boolean crowded) {
    long maxAgeMicros =
        failureCount == 0 || crowded
            ? addressTtlMicros
            : Math.min(addressTtlMicros, RETRY_WINDOW_MICROS);
    return neighbor.getHeardMicros() > timeMicros - maxAgeMicros;
  }

  /** Returns true once for each request that is worth a continuous scan. */
  boolean takeSearch() {
    boolean allowed = searchAllowed;
    searchAllowed = false;
    return allowed;
  }

  void addRequest(Reopening reopening) {
    searchAllowed |= reopening != Reopening.ROUTINE;
    if (reopening == Reopening.URGENT) {
      retryMicros = Long.MIN_VALUE;
    }
    raiseRequest(reopening);
  }

  void setServedInvitationCount(@Nullable Byte count) {
    servedInvitationCount = count;
  }

  /** Requests a session if the latest advert invites the peers that its sender does not hear. */
  void checkInvitation() {
    if (!neighbor.isInSession()
        && servedInvitationCount != null
        && servedInvitationCount != neighbor.getInvitationCount()) {
      servedInvitationCount = neighbor.getInvitationCount();
      raiseRequest(Reopening.ROUTINE);
    }
  }

  void recordSessionStart() {
    servedRequest = getPriority();
    request = null;
    searchAllowed = false;
    preempted = false;
  }

  /** Records that either end is closing the open session to free its link. */
  void recordPreemption() {
    preempted = true;
  }

  void recordCompletedSession(long nowMicros) {
    sessionCompleted = true;
    turn = nowMicros;
    resyncMicros =
        nowMicros
            + Math.max(
                MIN_RESYNC_MICROS, Math.min(MAX_RESYNC_MICROS, nowMicros - contactStartMicros));
    clearFailures();
  }

  /**
   * Requests the session again. A cut after progress or a whole time slice ends a series of
   * failures. What remains after preemption, or after a slice in a crowd, waits for its turn unless
   * it is urgent.
   */
  void recordCutSession(Session session, long nowMicros, long durationMicros, boolean crowded) {
    boolean sliceUsed = durationMicros >= TIME_SLICE_MICROS;
    if (sliceUsed || session.hasMadeProgress()) {
      clearFailures();
    }
    if (session.hasUrgentWork()) {
      servedRequest = Reopening.URGENT;
    } else if (servedRequest == Reopening.URGENT && (preempted || (crowded && sliceUsed))) {
      servedRequest = Reopening.PREFERRED;
    }
    raiseRequest(servedRequest);
    recordFailure(nowMicros);
    if (preempted && request != Reopening.URGENT) {
      retryMicros = nowMicros + TIME_SLICE_MICROS;
    }
  }

  void recordFailure(long nowMicros) {
    if (++failureCount > IMMEDIATE_RETRY_COUNT) {
      backoffMicros =
          Math.max(
              FIRST_BACKOFF_MICROS,
              Math.min(
                  MAX_BACKOFF_MICROS,
                  (long)
                      (backoffMicros
                          * (request == Reopening.URGENT
                              ? URGENT_BACKOFF_FACTOR
                              : BACKOFF_FACTOR))));
    }
    // Another member of the facility must not wait for all the retries of one that has failed.
    if (failureCount > IMMEDIATE_RETRY_COUNT || request == Reopening.URGENT) {
      turn = nowMicros;
    }
    retryMicros = nowMicros + backoffMicros;
  }

  private void raiseRequest(Reopening reopening) {
    if (request == null || reopening.compareTo(request) > 0) {
      request = reopening;
    }
  }

  private void clearFailures() {
    failureCount = 0;
    backoffMicros = 0;
    retryMicros = Long.MIN_VALUE;
  }
}
