package org.vikela.core.session;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioEvent;

/**
 * One metered link and its session. Its path can fail silently, so it watches for a lack of
 * progress in bytes while a message is unacknowledged: first it stalls, which only makes others use
 * another path, and later it closes. Keys and counters are never stored.
 *
 * <p>If one end has a modem that sleeps, the link dozes after a short silence: both ends then hold
 * back all but urgent work until one of them wakes it.
 */
public final class Uplink {
  /** The longest silence that the dialling end of a persistent session leaves. */
  public static final long MAX_KEEPALIVE_MICROS = 2 * Micros.MINUTE;

  /** A dozing link that stays silent for longer is closed by the end that accepted it. */
  public static final long MAX_DOZE_MICROS = 35 * Micros.MINUTE;

  /** With more sessions, a device closes the links that it has accepted when they start to doze. */
  private static final int MAX_SESSIONS_WITH_DOZING = 8_192;

  /** Covers several retransmissions on a mobile network. */
  private static final long PROGRESS_TIMEOUT_MICROS = 20 * Micros.SECOND;

  private static final long IDLE_TIMEOUT_MICROS = MAX_KEEPALIVE_MICROS + Micros.MINUTE;
  private static final long MIN_STALL_MICROS = 1_500 * Micros.MILLISECOND;

  /** A transport reports the progress of a long frame this often. */
  private static final long MAX_STALL_MICROS =
      RadioEvent.LinkProgressed.INTERVAL_MICROS + MIN_STALL_MICROS;

  /** The time of one byte on a marginal signal. */
  private static final long SLOW_BYTE_MICROS = 500;

  /** Bounds what conversations remember, and is far below the frames that one key may encrypt. */
  private static final long MAX_MESSAGE_COUNT = 1 << 20;

  /** The IP and TCP headers of a packet, for which a network bills too. */
  private static final int HEADER_BYTES = 40;

  private static final int PACKET_PAYLOAD_BYTES = 1_400;

  /** The packets that resolve a name, and that open and close a connection. */
  private static final int CONNECTION_BYTES = 10 * HEADER_BYTES;

  private final DeviceClock clock;
  private final @Nullable String endpoint;
  private final Connection connection;
  private final UplinkTable table;
  private final Timers.Timer timer;
  private final long openedMicros;
  private long activityMicros;

  /** Since when this end has waited with no progress, or {@code Long.MAX_VALUE}. */
  private long waitStartMicros;

  private long unacknowledgedBytes;
  private long roundTripMicros;
  private final long awakeMicros;
  private long byteCount = CONNECTION_BYTES;
  private long reportedByteCount;
  private boolean dozingAllowed;
  private boolean quiescent;
  private boolean stalled;

  Uplink(
      Kernel kernel,
      Membership membership,
      ProtocolErrorLog errorLog,
      UplinkTable table,
      RadioEvent.UplinkOpened opened) {
    clock = kernel.getClock();
    this.table = table;
    endpoint = opened.endpoint();
    timer = kernel.getTimers().createRadioTimer(this::onTimeout);
    // Until then, a packet in either direction still finds the modem awake.
    awakeMicros = kernel.getSettings().radio().uplink().tailMicros() * 3 / 4;
    openedMicros = clock.getMonotonicMicros();
    activityMicros = openedMicros;
    waitStartMicros = openedMicros;
    roundTripMicros = kernel.getSettings().radio().uplink().roundTripMicros();
    connection =
        new Connection(
            kernel,
            membership,
            errorLog,
            new Link(opened, () -> table.requestFlush(this)),
            this::recordSentFrames);
  }

  /** Returns the endpoint that this device dialled, or null if it accepted the link. */
  public @Nullable String getEndpoint() {
    return endpoint;
  }

  /** Returns null until the peer has authenticated. */
  public @Nullable Session getSession() {
    return connection.getSession();
  }

  /** Returns whether an answer is overdue, so that the path may have failed. */
  public boolean isStalled() {
    return stalled;
  }

  public long getOpenedMicros() {
    return openedMicros;
  }

  /** Returns the monotonic time at which bytes last moved in either direction. */
  public long getActivityMicros() {
    return activityMicros;
  }

  /** Returns an estimate of the bytes that have crossed, headers included. */
  public long getByteCount() {
    return byteCount;
  }

  /** Returns the growth of {@link #getByteCount} since the last call. */
  public long takeByteCount() {
    long addedBytes = byteCount - reportedByteCount;
    reportedByteCount = byteCount;
    return addedBytes;
  }

  public void allowDozing() {
    dozingAllowed = true;
  }

  public boolean isDozingAllowed() {
    return dozingAllowed;
  }

  /** Returns when the link starts to doze, if it is idle and stays silent. */
  public long getDozeMicros() {
    return activityMicros + awakeMicros;
  }

  public boolean isDozing() {
    return dozingAllowed && quiescent && clock.getMonotonicMicros() >= getDozeMicros();
  }

  /** Sends what was held back. */
  public void wake() {
    activityMicros = clock.getMonotonicMicros();
    table.requestFlush(this);
  }

  boolean isFlushDeferred() {
    Session session = getSession();
    return isDozing()
        && session != null
        && !connection.isAborted()
        && !session.isClosing()
        && !session.hasUrgentWork();
  }

  /** Closes the link at the end of this step. */
  public void close() {
    connection.abort();
  }

  Connection getConnection() {
    return connection;
  }

  void onFrames(List<byte[]> frames, Consumer<Session> onAuthenticated) {
    byteCount += addHeaderBytes(frames.stream().mapToLong(frame -> frame.length).sum());
    if (waitStartMicros != Long.MAX_VALUE) {
      roundTripMicros = Math.min(roundTripMicros, clock.getMonotonicMicros() - waitStartMicros);
    }
    connection.onFrames(frames, onAuthenticated);
    onProgress();
  }

  void onProgress() {
    activityMicros = clock.getMonotonicMicros();
    waitStartMicros = Long.MAX_VALUE;
    table.requestFlush(this);
    setStalled(false);
  }

  /** Submits this step's frames, and returns whether the link stays open. */
  boolean flush() {
    Session session = getSession();
    if (session != null
        && session.getSentCount() + session.getReceivedCount() > MAX_MESSAGE_COUNT) {
      session.close();
    }
    boolean open = connection.flush();
    quiescent = session != null && session.isQuiescent();
    if (session != null && session.isAcknowledged()) {
      unacknowledgedBytes = 0;
      waitStartMicros = Long.MAX_VALUE;
    } else {
      waitStartMicros = Math.min(waitStartMicros, clock.getMonotonicMicros());
    }
    scheduleTimeout();
    return open;
  }

  void onClosed() {
    timer.cancel();
    connection.onClosed();
  }

  private void recordSentFrames(List<Frame> frames) {
    if (!frames.isEmpty()) {
      long frameBytes = frames.stream().mapToLong(Frame::getAirBytes).sum();
      unacknowledgedBytes += frameBytes;
      byteCount += addHeaderBytes(frameBytes);
      activityMicros = clock.getMonotonicMicros();
    }
  }

  private void scheduleTimeout() {
    if (waitStartMicros == Long.MAX_VALUE) {
      timer.scheduleAt(endpoint == null ? activityMicros + getIdleTimeoutMicros() : Long.MAX_VALUE);
    } else if (stalled) {
      timer.scheduleAt(waitStartMicros + PROGRESS_TIMEOUT_MICROS);
    } else {
      long stallMicros =
          MIN_STALL_MICROS + 2 * roundTripMicros + unacknowledgedBytes * SLOW_BYTE_MICROS;
      timer.scheduleAt(waitStartMicros + Math.min(MAX_STALL_MICROS, stallMicros));
    }
  }

  private long getIdleTimeoutMicros() {
    if (!dozingAllowed || !quiescent) {
      return IDLE_TIMEOUT_MICROS;
    }
    return table.getSessionCount() > MAX_SESSIONS_WITH_DOZING ? awakeMicros : MAX_DOZE_MICROS;
  }

  private void onTimeout() {
    if (waitStartMicros == Long.MAX_VALUE) {
      close();
    } else if (stalled) {
      connection.abortAsInactive();
    } else {
      setStalled(true);
      scheduleTimeout();
    }
  }

  private void setStalled(boolean nowStalled) {
    if (stalled != nowStalled) {
      stalled = nowStalled;
      table.getListener().onStallChanged(this);
    }
  }

  /** Counts a header for each packet, and for the acknowledgement of every second one. */
  private static long addHeaderBytes(long payloadBytes) {
    long packetCount = (payloadBytes + PACKET_PAYLOAD_BYTES - 1) / PACKET_PAYLOAD_BYTES;
    return payloadBytes + (packetCount + (packetCount + 1) / 2) * HEADER_BYTES;
  }
}
