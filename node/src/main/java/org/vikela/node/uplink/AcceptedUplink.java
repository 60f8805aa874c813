package org.vikela.node.uplink;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.radio.Uptime;
import org.vikela.runtime.uplink.UplinkStream;

/**
 * The server's end of one uplink. The device hears of it with its first whole frame. It stops
 * reading while its events wait for the device, so TCP slows a fast peer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel.
final class AcceptedUplink extends SimpleChannelInboundHandler<ByteBuf> {
  /** What the uplinks of one server share. */
  record Shared(
      ConnectionTable connections,
      BufferBudget buffers,
      EventScheduler scheduler,
      UplinkCounters counters) {}

  /** Many times the first frame of a handshake. */
  static final int MAX_STRANGER_BYTES = 4 << 10;

  /**
   * The limit once the device has answered that frame, which was therefore sealed under the
   * programme's key. The largest Noise message has 64 kB.
   */
  static final int MAX_HANDSHAKE_BYTES = 72 << 10;

  /** The input that a closed link still reads, so that its last frames are not reset. */
  private static final int MAX_DISCARDED_BYTES = 256 << 10;

  private static final int MAX_QUEUED_COST = 16 << 10;

  /** A cost is in frame bytes. Handling any event or frame takes about as long as this many. */
  private static final int FIXED_COST = 512;

  private enum State {
    /** The device has not heard of the link. */
    NEW,
    UNAUTHENTICATED,
    ADMITTED,
    /** The device expects no further event. */
    RELEASED
  }

  private final long linkId;
  private final SocketChannel channel;
  private final Shared shared;
  private final UplinkStream stream;
  private final long sourceKey;
  private final List<RadioEvent> queuedEvents = new ArrayList<>();
  private State state = State.NEW;

  /** Whether the device has sent bulk data since the link's last frames. */
  private boolean answerExpected;

  private int maxUnauthenticatedBytes = MAX_STRANGER_BYTES;
  private long queuedCost;
  private long unsentBytes;
  private long bufferedBytes;

  /** Counts from the connection's start, and again from its release. */
  private long receivedBytes;

  AcceptedUplink(long linkId, SocketChannel channel, Shared shared) {
    this.linkId = linkId;
    this.channel = channel;
    this.shared = shared;
    stream = new UplinkStream(linkId, false);
    sourceKey = ConnectionTable.getSourceKey(channel);
  }

  long getQueuedCost() {
    return queuedCost;
  }

  boolean isAnswerExpected() {
    return answerExpected;
  }

  /** Only an authenticated peer may claim urgency. */
  boolean isUrgent() {
    return state == State.ADMITTED && stream.isInputUrgent();
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }

  /** Returns whether this buffers more than a usual handshake, with no authenticated peer. */
  boolean isSuspect() {
    return state != State.ADMITTED && bufferedBytes > MAX_STRANGER_BYTES;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input)
      throws ProtocolException {
    receivedBytes += input.readableBytes();
    shared.counters().receivedBytes += input.readableBytes();
    if (state == State.RELEASED) {
      if (receivedBytes > MAX_DISCARDED_BYTES) {
        channel.close();
      }
      return;
    }
    for (RadioEvent event : stream.readInput(input.nioBuffer(), Uptime.getMicros())) {
      if (state != State.NEW || event instanceof RadioEvent.FramesReceived) {
        queueEvent(event);
      }
    }
    if (state == State.NEW && queuedEvents.isEmpty() && receivedBytes >= MAX_STRANGER_BYTES) {
      throw new ProtocolException("the first frame exceeds " + MAX_STRANGER_BYTES + " bytes");
    }
    if (queuedEvents.isEmpty()) {
      writeOutput();
    } else if (isUrgent()) {
      shared.scheduler().promoteLink(this);
    }
    updateFlowControl();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (state == State.NEW) {
      shared.scheduler().removeNewLink(this, sourceKey);
    } else if (state != State.RELEASED) {
      queueEvent(new RadioEvent.LinkClosed(linkId));
    }
    updateFlowControl();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ProtocolSelector.closeAfterFailure(channel, cause, shared.counters());
  }

  /** Starts a delivery to the device. */
  void moveEventsTo(List<RadioEvent> batch) {
    if (state == State.NEW) {
      state = State.UNAUTHENTICATED;
      batch.add(new RadioEvent.UplinkOpened(linkId, null));
    }
    batch.addAll(queuedEvents);
    answerExpected &= queuedEvents.stream().noneMatch(RadioEvent.FramesReceived.class::isInstance);
    discardEvents();
    updateFlowControl();
  }

  void queueFrames(RadioCommand.Send send) {
    if (state != State.RELEASED) {
      stream.queueFrames(send, Uptime.getMicros());
      answerExpected |= send.reportCompletion();
      maxUnauthenticatedBytes = MAX_HANDSHAKE_BYTES;
    }
  }

  void admitLink() {
    if (state == State.UNAUTHENTICATED) {
      state = State.ADMITTED;
      shared.connections().markAdmitted(channel);
      updateFlowControl();
    }
  }

  /** Ends the output after the queued frames. Closing with unread input would discard them. */
  void closeAfterQueuedFrames() {
    if (state != State.RELEASED) {
      writeOutput();
      releaseLink();
      shared.connections().markStranger(channel);
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(sent -> channel.shutdownOutput());
    }
  }

  /** Drops the link with no event, unless the device has yet to hear of it. */
  void abortLink() {
    if (state != State.NEW) {
      releaseLink();
      channel.close();
    }
  }

  /** Drops the link as a failure of the network would. */
  void failLink() {
    channel.close();
    updateFlowControl();
  }

  private void releaseLink() {
    state = State.RELEASED;
    receivedBytes = 0;
    discardEvents();
    updateFlowControl();
  }

  private void discardEvents() {
    queuedEvents.clear();
    queuedCost = 0;
  }

  private void queueEvent(RadioEvent event) {
    queuedEvents.add(event);
    queuedCost += FIXED_COST;
    if (event instanceof RadioEvent.FramesReceived received) {
      received.frames().forEach(frame -> queuedCost += FIXED_COST + frame.length);
    }
    if (queuedEvents.size() == 1 && state == State.NEW) {
      shared.scheduler().addNewLink(this, sourceKey);
    } else if (queuedEvents.size() == 1) {
      shared.scheduler().addLink(this);
    }
  }

  /** Writes the queued frames, and any acknowledgement that is due. */
  void writeOutput() {
    byte[] bytes = stream.takeOutput();
    if (bytes.length == 0 || state == State.RELEASED) {
      return;
    }
    int byteCount = bytes.length;
    unsentBytes += byteCount;
    shared.counters().sentBytes += byteCount;
    channel
        .writeAndFlush(Unpooled.wrappedBuffer(bytes))
        .addListener(
            written -> {
              unsentBytes -= byteCount;
              updateFlowControl();
            });
    updateFlowControl();
  }

  /** Pauses or resumes reading, and settles with the budget, which may close this link. */
  private void updateFlowControl() {
    boolean open = channel.isOpen();
    if (open) {
      boolean strangerAtLimit =
          (state == State.NEW || state == State.UNAUTHENTICATED)
              && receivedBytes >= maxUnauthenticatedBytes;
      channel.config().setAutoRead(queuedCost < MAX_QUEUED_COST && !strangerAtLimit);
    }
    long previousBytes = bufferedBytes;
    bufferedBytes = open ? queuedCost + stream.getPartialFrameBytes() + unsentBytes : 0;
    shared.buffers().addBytes(bufferedBytes - previousBytes);
  }
}
