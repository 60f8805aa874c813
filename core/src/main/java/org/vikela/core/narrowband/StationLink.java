package org.vikela.core.narrowband;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.platform.ModemProfile;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * A reliable, ordered stream of messages in each direction between two stations. It exists only in
 * memory, and an outage does not end it. The station ids and the generation identify it, so no
 * frame of an earlier link or process is ever taken for one of its own.
 */
public final class StationLink {
  /** The first byte, the counter, the acknowledgement, the segment's number and the tags. */
  static final int DATA_OVERHEAD_BYTES = 5 + FrameAuthenticator.TAG_BYTES;

  /** At 25% loss, this many exchanges in a row fail about once in a thousand times. */
  private static final int STALL_FAILURE_COUNT = 8;

  private static final int COUNTER_BYTES = 2;
  private static final long COUNTER_MASK = (1L << (COUNTER_BYTES * Byte.SIZE)) - 1;

  /** A peer that acknowledges nothing cannot make this device queue more. */
  private static final long MAX_BACKLOG_BYTES = 4 << 20;

  private enum State {
    /** The peer is not known to have the link. */
    INVITING,
    OPEN,

    /** The handler is gone, and its last messages are still being sent. */
    CLOSING,

    /** Kept to recognize the peer, and to refuse the frames of this generation. */
    CLOSED
  }

  private final DeviceClock clock;
  private final ModemProfile profile;
  private final FrameAuthenticator authenticator;
  private final int modemIndex;
  private final int ownId;
  private final int peerId;
  private final long generation;
  private final SendWindow sendWindow;
  private final ReceiveWindow receiveWindow = new ReceiveWindow();
  private final QueueClock queueClock;
  private State state = State.INVITING;
  private @Nullable LinkHandler handler;
  private long sentCounter;
  private long receivedCounter;
  private long heardMicros;
  private long backlogMicros;
  private long stalledMicros = Long.MAX_VALUE;
  private long sentSegmentCount;
  private long acknowledgedSegmentCount;
  private boolean admitted;

  /** The exchanges in a row that got no answer. */
  int failureCount;

  /** This station starts no exchange on the link before this time. */
  long retryMicros = Long.MIN_VALUE;

  /** Whether the peer waits for an answer. */
  boolean answerDue;

  /** The frames that the peer is known to have ready. */
  int requestedCount;

  StationLink(
      DeviceClock clock,
      ModemProfile profile,
      FrameAuthenticator authenticator,
      int modemIndex,
      int ownId,
      int peerId,
      long generation) {
    this.clock = clock;
    this.profile = profile;
    this.authenticator = authenticator;
    this.modemIndex = modemIndex;
    this.ownId = ownId;
    this.peerId = peerId;
    this.generation = generation;
    queueClock = new QueueClock(clock);
    sendWindow =
        new SendWindow(
            profile.minFrameBytes() - DATA_OVERHEAD_BYTES,
            profile.maxFrameBytes() - DATA_OVERHEAD_BYTES);
    heardMicros = clock.getMonotonicMicros();
  }

  public int getModemIndex() {
    return modemIndex;
  }

  /** Returns true at exactly one end. */
  public boolean isInitiator() {
    return ownId < peerId;
  }

  /** Queues {@code message}. It leaves after this step's commit. */
  public void sendMessage(byte[] message) {
    if (state == State.OPEN) {
      backlogMicros = sendWindow.isEmpty() ? clock.getMonotonicMicros() : backlogMicros;
      sendWindow.addMessage(queueClock.stampMessage().writeRaw(message).toByteArray());
    }
  }

  /** Says that the peer has authenticated, so that no stranger displaces the link. */
  public void admitPeer() {
    admitted = true;
  }

  /** Closes the link after the messages sent so far. Its handler gets no more calls. */
  public void close() {
    handler = null;
    state = state == State.OPEN && !sendWindow.isEmpty() ? State.CLOSING : State.CLOSED;
  }

  /** Returns whether the peer has stopped answering, or has not been heard for long. */
  public boolean isStalled() {
    return stalledMicros != Long.MAX_VALUE;
  }

  /** Returns how long the link has been stalled. */
  public long getOutageMicros() {
    return isStalled() ? clock.getMonotonicMicros() - stalledMicros : 0;
  }

  /** Returns the time since the peer's last frame. */
  public long getSilenceMicros() {
    return clock.getMonotonicMicros() - heardMicros;
  }

  /** Returns the size of the messages that the peer has not acknowledged. */
  public long getBacklogBytes() {
    return sendWindow.getBacklogBytes();
  }

  /** Returns the share of the link's data frames that had to be repeated. */
  public double getLossShare() {
    long lostCount = sentSegmentCount - acknowledgedSegmentCount - countSendableSegments();
    return Math.max(0, lostCount) / (double) Math.max(1, sentSegmentCount);
  }

  /** Returns about how long {@code byteCount} bytes take at the duty cycle and the loss so far. */
  public long estimateTransferMicros(long byteCount) {
    double frameCount = (double) byteCount / (profile.maxFrameBytes() - DATA_OVERHEAD_BYTES);
    double usefulShare = profile.dutyCycle() * Math.max(0.1, 1 - getLossShare());
    return (long)
        (frameCount * (double) profile.getAirtimeMicros(profile.maxFrameBytes()) / usefulShare);
  }

  int getPeerId() {
    return peerId;
  }

  long getGeneration() {
    return generation;
  }

  boolean isAdmitted() {
    return admitted;
  }

  boolean isInviting() {
    return state == State.INVITING;
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  boolean hasHandler() {
    return handler != null;
  }

  void open(LinkHandler.Factory factory) {
    state = State.OPEN;
    handler = factory.onLinkOpened(this);
  }

  /** Ends the link at once. */
  void abort() {
    LinkHandler previous = handler;
    handler = null;
    state = State.CLOSED;
    if (previous != null) {
      previous.onClosed();
    }
  }

  int countSendableSegments() {
    return isClosed() ? 0 : sendWindow.countSendableSegments();
  }

  List<SendWindow.Segment> listSegments(int maxCount) {
    return sendWindow.listSegments(maxCount);
  }

  /** Returns for how long there has been something to send. */
  long getBacklogMicros() {
    return clock.getMonotonicMicros() - backlogMicros;
  }

  /** Returns whether a segment is missing before one that has arrived. */
  boolean hasGap() {
    return receiveWindow.getBitmap() != 0;
  }

  /** Records a new beacon of the peer. It does not prove that the peer hears this station. */
  void recordBeacon() {
    heardMicros = clock.getMonotonicMicros();
    retryMicros = Math.min(retryMicros, heardMicros);
    setStalled(failureCount >= STALL_FAILURE_COUNT);
  }

  void recordFailure() {
    if (++failureCount >= STALL_FAILURE_COUNT) {
      if (admitted && state == State.OPEN) {
        setStalled(true);
      } else {
        abort();
      }
    }
  }

  void setStalled(boolean stalled) {
    if (stalled != isStalled()) {
      stalledMicros = stalled ? clock.getMonotonicMicros() : Long.MAX_VALUE;
      if (handler != null) {
        handler.onStallChanged();
      }
    }
  }

  byte[] encodeInvite() {
    ByteWriter content = new ByteWriter().writeByte(FrameType.INVITE.encodeFirstByte(0));
    content.writeInt(ownId).writeInt(peerId).writeVarint(generation);
    return authenticator.sealFrame(content, FrameAuthenticator.NO_CONTEXT, profile.minFrameBytes());
  }

  byte[] encodeControl(FrameType type, int count) {
    ByteWriter content = encodeHeader(type, count).writeVarint(receiveWindow.getBitmap());
    return sealFrame(
        type == FrameType.REQUEST ? content.writeVarint(queueClock.getSeconds()) : content);
  }

  byte[] encodeData(SendWindow.Segment segment, int followingCount) {
    sentSegmentCount++;
    return sealFrame(
        encodeHeader(FrameType.DATA, followingCount)
            .writeByte((int) (segment.number() & 0xff))
            .writeRaw(segment.bytes()));
  }

  /**
   * Returns whether {@code frame}, which is of the programme, is a new one of this link. If so, its
   * counter is used up.
   */
  boolean claimFrame(byte[] frame) {
    ByteReader content = FrameAuthenticator.getContent(frame);
    content.readByte();
    long distance = (content.readFixed(COUNTER_BYTES) - receivedCounter - 1) & COUNTER_MASK;
    long counter = receivedCounter + 1 + distance;
    if (!authenticator.isSealedFor(frame, createContext(peerId, ownId, counter))) {
      return false;
    }
    receivedCounter = counter;
    heardMicros = clock.getMonotonicMicros();
    return true;
  }

  /** Applies the acknowledgement and any segment of a claimed {@code frame}. */
  void readFrame(FrameType type, byte[] frame) {
    failureCount = 0;
    retryMicros = Long.MIN_VALUE;
    setStalled(false);
    try {
      ByteReader content = FrameAuthenticator.getContent(frame);
      content.skipBytes(1 + COUNTER_BYTES);
      applyAcknowledgement(content.readByte(), type == FrameType.DATA ? 0 : content.readVarint());
      if (type == FrameType.REQUEST) {
        queueClock.recordPeerTime(content.readBounded(Integer.MAX_VALUE));
      } else if (type == FrameType.DATA && state == State.OPEN) {
        readSegment(content.readByte(), content.readRaw(content.getRemainingBytes()));
      }
    } catch (MalformedDataException e) {
      abort();
    }
  }

  private void applyAcknowledgement(int lowByte, long bitmap) {
    int count = sendWindow.acknowledgeSegments(lowByte, bitmap);
    acknowledgedSegmentCount += count;
    if (sendWindow.getBacklogBytes() > MAX_BACKLOG_BYTES
        || (sendWindow.isEmpty() && state == State.CLOSING)) {
      abort();
    } else if (count > 0 && sendWindow.isEmpty() && handler != null) {
      handler.onDrained();
    }
  }

  private void readSegment(int lowByte, byte[] bytes) {
    for (ReceiveWindow.Arrival message :
        receiveWindow.addSegment(lowByte, new ReceiveWindow.Arrival(bytes, clock.getAgeMicros()))) {
      ByteReader content = new ByteReader(message.bytes());
      long queuedMicros = queueClock.readQueuedMicros(content, message.ageMicros());
      if (handler != null) {
        handler.onMessage(content.readRaw(content.getRemainingBytes()), queuedMicros);
      }
    }
  }

  private ByteWriter encodeHeader(FrameType type, int count) {
    return new ByteWriter()
        .writeByte(type.encodeFirstByte(count))
        .writeFixed(++sentCounter & COUNTER_MASK, COUNTER_BYTES)
        .writeByte(receiveWindow.getFirstMissingByte());
  }

  private byte[] sealFrame(ByteWriter content) {
    return authenticator.sealFrame(
        content, createContext(ownId, peerId, sentCounter), profile.minFrameBytes());
  }

  private byte[] createContext(int senderId, int receiverId, long counter) {
    return new ByteWriter()
        .writeInt(senderId)
        .writeInt(receiverId)
        .writeVarint(generation)
        .writeVarint(counter)
        .toByteArray();
  }
}
