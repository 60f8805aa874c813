package org.vikela.core.narrowband;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.platform.ModemProfile;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/**
 * Decides when one modem transmits, and what. Villages that cannot hear each other all hear their
 * clinic, so a burst waits for its receiver's poll, which silences the others. Only short frames
 * contend, with random exponential backoff (journal/narrowband-channel.md).
 *
 * <pre>
 * sender       receiver
 * REQUEST  →
 *          ←   GRANT
 * DATA ... →
 *          ←   GRANT for what was lost; else its own DATA or REQUEST, or ACK
 * </pre>
 *
 * Timing only affects speed: a frame that arrives late or out of turn is applied all the same.
 */
final class Station {
  /** A request or an acknowledgement with a long bitmap. */
  private static final int CONTROL_BYTES = 16;

  /** A segment up to this size costs less to repeat than to request. */
  private static final int MAX_UNPOLLED_BYTES = 112;

  /** A message that may have waited longer needs a request, which states the time. */
  private static final long MAX_UNSTATED_WAIT_MICROS = 2 * Micros.MINUTE;

  /** What two hosts and their modems may add between a frame and its answer, a commit included. */
  private static final long TURNAROUND_MICROS = 600 * Micros.MILLISECOND;

  /** What a host and its modem may add between two frames of a burst. */
  private static final long GAP_MICROS = 100 * Micros.MILLISECOND;

  private static final long MAX_BACKOFF_MICROS = 10 * Micros.MINUTE;

  /** The exchanges that this station starts leave airtime for this many answers to others. */
  private static final int RESERVED_ANSWER_COUNT = 8;

  private final Kernel kernel;
  private final DeviceClock clock;
  private final ModemProfile profile;
  private final FrameAuthenticator authenticator;
  private final Transmitter transmitter;
  private final AirtimeBucket bucket;
  private final LinkDirectory directory;
  private final Timers.Timer timer;
  private final long controlMicros;
  private final long frameMicros;
  private final long slotMicros;
  private final long reserveMicros;
  private final int maxBurstCount;

  /** The rest of the burst to {@link #partner}. */
  private final Deque<SendWindow.Segment> burst = new ArrayDeque<>();

  /** The link of the exchange in progress. */
  private @Nullable StationLink partner;

  /** Whether it is this station that continues the exchange at {@link #turnMicros}. */
  private boolean ownTurn;

  /** When this station answers, or gives up waiting for an answer. */
  private long turnMicros;

  /** The end of another pair's burst, during which this station does not even answer. */
  private long reservedUntilMicros = Long.MIN_VALUE;

  /** This station starts no exchange before this time. */
  private long quietUntilMicros = Long.MIN_VALUE;

  private int nextLinkIndex;
  private boolean connected = true;

  Station(
      Kernel kernel,
      int modemIndex,
      ModemProfile profile,
      FrameAuthenticator authenticator,
      LinkHandler.Factory handlers) {
    this.kernel = kernel;
    this.profile = profile;
    this.authenticator = authenticator;
    clock = kernel.getClock();
    transmitter = new Transmitter(kernel, modemIndex, profile);
    bucket = transmitter.getBucket();
    directory = new LinkDirectory(kernel, modemIndex, profile, authenticator, handlers);
    timer = kernel.getTimers().createRadioTimer(() -> {});
    controlMicros = profile.getAirtimeMicros(Math.max(CONTROL_BYTES, profile.minFrameBytes()));
    frameMicros = profile.getAirtimeMicros(profile.maxFrameBytes());
    slotMicros = frameMicros + GAP_MICROS;
    long capacityMicros = bucket.getCapacityMicros();
    reserveMicros = Math.min(RESERVED_ANSWER_COUNT * controlMicros, capacityMicros / 8);
    // A bucket that had to be full for each burst would overflow while the channel is busy.
    maxBurstCount =
        (int) Math.max(1, Math.min(FrameType.MAX_COUNT, capacityMicros * 2 / 3 / frameMicros));
  }

  ModemProfile getProfile() {
    return profile;
  }

  boolean isConnected() {
    return connected;
  }

  double getLoad() {
    return transmitter.getLoad();
  }

  /** Keeps the links while the modem is absent, as in any other outage. */
  void setConnected(boolean isConnected) {
    transmitter.onFrameEnded();
    endExchange();
    if (connected != isConnected) {
      connected = isConnected;
      directory.listLinks().forEach(link -> link.setStalled(!connected));
    }
  }

  void close() {
    timer.cancel();
    directory.listLinks().forEach(StationLink::abort);
  }

  void onFrameTransmitted() {
    if (transmitter.isBusy()) {
      transmitter.onFrameEnded();
      // The receiver of a burst whose last frame is lost answers by its own timer.
      int slotCount = ownTurn && partner != null ? partner.requestedCount : 2;
      turnMicros = clock.getMonotonicMicros() + slotCount * slotMicros + TURNAROUND_MICROS;
    }
  }

  void onFrameHeard(byte[] frame) {
    if (!connected || !authenticator.isOfProgram(frame)) {
      return;
    }
    try {
      ByteReader content = FrameAuthenticator.getContent(frame);
      int firstByte = content.readByte();
      FrameType type = FrameType.findType(firstByte);
      if (type == FrameType.BEACON || type == FrameType.INVITE) {
        if (authenticator.isSealedFor(frame, FrameAuthenticator.NO_CONTEXT)) {
          onDiscoveryFrame(type, content);
        }
      } else if (type != null) {
        onLinkFrame(type, FrameType.getCount(firstByte), frame);
      }
    } catch (MalformedDataException e) {
      // A frame with the programme's tag and too few bytes is noise, or of a later version.
      return;
    }
  }

  /** Transmits the next frame if one is due, and sets the timer for the one after. */
  void flush() {
    long nextMicros = Long.MAX_VALUE;
    while (connected && !transmitter.isBusy()) {
      nextMicros = partner == null ? startExchange() : continueExchange(partner);
      if (nextMicros > clock.getMonotonicMicros()) {
        break;
      }
    }
    timer.scheduleAt(transmitter.isBusy() ? Long.MAX_VALUE : nextMicros);
  }

  private void onDiscoveryFrame(FrameType type, ByteReader content) {
    StationLink invited = null;
    if (type == FrameType.BEACON) {
      directory.onBeacon(content);
    } else {
      invited = directory.onInvite(content);
    }
    if (invited != null) {
      invited.answerDue = true;
      takeTurn(invited, 0);
    } else {
      // Every station that hears a new beacon invites its sender.
      deferExchanges(Math.max(quietUntilMicros, clock.getMonotonicMicros() + slotMicros));
    }
  }

  private void onLinkFrame(FrameType type, int count, byte[] frame) {
    StationLink link = directory.claimFrame(frame);
    if (link != null && !link.isClosed()) {
      link.readFrame(type, frame);
    }
    if (link == null || link.isClosed()) {
      onFrameOverheard(type, count);
    } else if (type == FrameType.ACK) {
      if (link.equals(partner)) {
        endExchange();
      }
    } else if (type == FrameType.GRANT) {
      if (takeTurn(link, 0)) {
        queueBurst(link, count);
      }
    } else {
      link.answerDue = true;
      if (type == FrameType.REQUEST) {
        link.requestedCount = count;
      } else {
        link.requestedCount = Math.max(count, link.requestedCount - 1);
      }
      takeTurn(link, type == FrameType.DATA ? count : 0);
    }
  }

  private void onFrameOverheard(FrameType type, int count) {
    long nowMicros = clock.getMonotonicMicros();
    boolean burstFollows = type != FrameType.REQUEST && count > 0;
    reservedUntilMicros = burstFollows ? nowMicros + count * slotMicros : nowMicros;
    deferExchanges(
        type == FrameType.ACK ? nowMicros : reservedUntilMicros + slotMicros + TURNAROUND_MICROS);
  }

  /**
   * Makes {@code link} the partner, to be answered after {@code followingCount} more frames.
   * Returns false if the channel belongs to another exchange.
   */
  private boolean takeTurn(StationLink link, int followingCount) {
    long nowMicros = clock.getMonotonicMicros();
    if (transmitter.isBusy()
        || (!link.equals(partner)
            && ((partner != null && ownTurn) || nowMicros < reservedUntilMicros))) {
      return false;
    } else if (partner != null && !link.equals(partner)) {
      delayRetry(partner);
    }
    partner = link;
    burst.clear();
    ownTurn = true;
    turnMicros = nowMicros + followingCount * slotMicros + (followingCount > 0 ? GAP_MICROS : 0);
    return true;
  }

  /** Returns when the exchange with {@code link} next needs attention. */
  private long continueExchange(StationLink link) {
    long nowMicros = clock.getMonotonicMicros();
    if (link.isClosed()) {
      endExchange();
    } else if (!burst.isEmpty()) {
      SendWindow.Segment segment = burst.remove();
      transmitFrame(link, link.encodeData(segment, burst.size()), FrameType.DATA, 0);
    } else if (nowMicros < turnMicros) {
      return turnMicros;
    } else if (ownTurn) {
      speak(link, true);
    } else {
      link.recordFailure();
      delayRetry(link);
      endExchange();
    }
    return nowMicros;
  }

  /** Returns when an exchange or a beacon can next start. */
  private long startExchange() {
    long nowMicros = clock.getMonotonicMicros();
    if (nowMicros < quietUntilMicros) {
      return quietUntilMicros;
    }
    long nextMicros =
        Math.max(
            directory.getNextBeaconMicros(), nowMicros + bucket.computeWaitMicros(controlMicros));
    if (nextMicros <= nowMicros) {
      transmitter.transmitFrame(directory.takeBeacon());
      deferExchanges(nowMicros + controlMicros + slotMicros);
      return nowMicros;
    }
    List<StationLink> links = directory.listLinks();
    for (int offset = 0; offset < links.size(); offset++) {
      int index = (nextLinkIndex + offset) % links.size();
      long startMicros = computeStartMicros(links.get(index));
      if (startMicros <= nowMicros) {
        nextLinkIndex = index + 1;
        speak(links.get(index), false);
        return nowMicros;
      }
      nextMicros = Math.min(nextMicros, startMicros);
    }
    return nextMicros;
  }

  /** Returns when this station has the airtime for what waits on {@code link}, and may try. */
  private long computeStartMicros(StationLink link) {
    long neededMicros;
    if (link.answerDue) {
      neededMicros = controlMicros;
    } else if (link.isInviting()) {
      neededMicros = controlMicros + reserveMicros;
    } else if (link.countSendableSegments() > 0) {
      neededMicros = computeBurstMicros(link) + reserveMicros;
    } else {
      return Long.MAX_VALUE;
    }
    return Math.max(
        link.answerDue ? Long.MIN_VALUE : link.retryMicros,
        clock.getMonotonicMicros() + bucket.computeWaitMicros(neededMicros));
  }

  /** Returns the airtime of the next burst on {@code link}, with its request. */
  private long computeBurstMicros(StationLink link) {
    int count = Math.min(maxBurstCount, link.countSendableSegments());
    long byteCount = link.getBacklogBytes() + (long) count * StationLink.DATA_OVERHEAD_BYTES;
    long airtimeMicros =
        profile.getAirtimeMicros((int) Math.min(byteCount, (long) count * profile.maxFrameBytes()));
    return controlMicros + airtimeMicros + (count - 1) * profile.frameOverheadMicros();
  }

  /**
   * Sends the frame that starts an exchange on {@code link}, or if {@code answering} continues it.
   */
  private void speak(StationLink link, boolean answering) {
    int sendableCount = link.countSendableSegments();
    boolean affordable =
        sendableCount > 0
            && bucket.computeWaitMicros(computeBurstMicros(link) + reserveMicros) == 0;
    boolean pollDue = link.requestedCount > 0 && link.answerDue;
    partner = link;
    if (link.isInviting()) {
      transmitFrame(link, link.encodeInvite(), FrameType.INVITE, 0);
    } else if (pollDue) {
      int count = link.requestedCount;
      transmitFrame(link, link.encodeControl(FrameType.GRANT, count), FrameType.GRANT, count);
    } else if (!affordable) {
      transmitFrame(link, link.encodeControl(FrameType.ACK, 0), FrameType.ACK, 0);
    } else if (sendableCount == 1
        && !link.hasGap()
        && link.getBacklogMicros() < MAX_UNSTATED_WAIT_MICROS
        && link.getBacklogBytes() <= (answering ? profile.maxFrameBytes() : MAX_UNPOLLED_BYTES)) {
      burst.addAll(link.listSegments(1));
    } else {
      int count = Math.min(maxBurstCount, sendableCount);
      transmitFrame(link, link.encodeControl(FrameType.REQUEST, count), FrameType.REQUEST, 0);
    }
  }

  /** Queues as many of {@code maxCount} segments as there is airtime for. */
  private void queueBurst(StationLink link, int maxCount) {
    long balanceMicros = bucket.getBalanceMicros();
    for (SendWindow.Segment segment : link.listSegments(maxCount)) {
      balanceMicros -=
          profile.getAirtimeMicros(segment.bytes().length + StationLink.DATA_OVERHEAD_BYTES);
      if (balanceMicros >= 0) {
        burst.add(segment);
      }
    }
    if (burst.isEmpty()) {
      endExchange();
    }
  }

  private void transmitFrame(StationLink link, byte[] frame, FrameType type, int grantedCount) {
    boolean transmitted = transmitter.transmitFrame(frame);
    if (transmitted) {
      link.answerDue = false;
      link.requestedCount = grantedCount;
    }
    if (!transmitted || type == FrameType.ACK) {
      endExchange();
    } else {
      ownTurn = type == FrameType.GRANT;
    }
  }

  /** Gives the stations that waited for this exchange a chance to go first. */
  private void endExchange() {
    partner = null;
    ownTurn = false;
    burst.clear();
    deferExchanges(Math.max(quietUntilMicros, clock.getMonotonicMicros() + controlMicros));
  }

  private void deferExchanges(long idleMicros) {
    quietUntilMicros = idleMicros + kernel.getRandom().nextLong(8 * controlMicros);
  }

  private void delayRetry(StationLink link) {
    long windowMicros =
        Math.min(MAX_BACKOFF_MICROS, (2 * slotMicros) << Math.min(20, link.failureCount));
    link.retryMicros = clock.getMonotonicMicros() + kernel.getRandom().nextLong(windowMicros);
  }
}
