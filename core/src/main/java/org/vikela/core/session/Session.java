package org.vikela.core.session;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.platform.Frame;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * An authenticated, encrypted, ordered exchange of messages with one peer. It closes by itself when
 * both ends are idle and no message is in flight, because an open link costs energy.
 */
public final class Session {
  /** The limit on one message, padding included. */
  private static final int MAX_MESSAGE_BYTES = Frame.MAX_UNICAST_BYTES - 64;

  private final Handshake.Result handshake;
  private final long linkId;
  private final FramePacker packer;
  private final Map<Channel, Conversation> conversations = new EnumMap<>(Channel.class);

  private @Nullable SessionPlan plan;

  private final BatchSizer batchSizer;
  private final boolean uplink;
  private final DeviceClock clock;

  private long sentCount;
  private long receivedCount;
  private long acknowledgedCount;

  /** The received count with which this end last announced that it was idle, or -1. */
  private long announcedIdleCount = -1;

  private boolean peerIdle;
  private boolean flushNeeded = true;
  private boolean closing;
  private boolean attachmentsStarted;
  private boolean progressMade;

  /**
   * The sent count of the first payload; once that is acknowledged, of the next message. A peer
   * acknowledges a body that is only in its memory, so only the second proves progress.
   */
  private long progressCount = Long.MAX_VALUE;

  private boolean payloadAcknowledged;

  Session(Link link, Handshake.Result handshake, DeviceClock clock) {
    this.clock = clock;
    this.handshake = handshake;
    linkId = link.getId();
    uplink = link.isUplink();
    batchSizer = new BatchSizer(uplink);
    packer = new FramePacker(link, handshake.keys().outbound());
  }

  public Member getPeer() {
    return handshake.peer();
  }

  public long getPeerIncarnation() {
    return handshake.hello().incarnation();
  }

  public int getPeerRosterVersion() {
    return handshake.hello().rosterVersion();
  }

  /**
   * Sends the roster entries up to {@code version} that the peer lacks, before any later message.
   */
  public void sendRosterUpTo(int version) {
    if (conversations.get(Channel.ROSTER) instanceof RosterSync sync) {
      sync.sendEntriesUpTo(version);
    }
  }

  /** Gives the roster's backlog this step's batch, and returns whether it sent one. */
  public boolean sendRosterBatch() {
    Conversation sync = conversations.get(Channel.ROSTER);
    return sync != null && sync.sendBulk();
  }

  /** Sends the roster entries that follow a missing one, before any later message. */
  public void sendDetachedRosterEntries() {
    if (conversations.get(Channel.ROSTER) instanceof RosterSync sync) {
      sync.sendDetachedEntries();
    }
  }

  /** Sends {@code entry} before any later message, whichever versions the peer has. */
  public void sendRosterEntry(RosterEntry entry) {
    if (conversations.get(Channel.ROSTER) instanceof RosterSync sync) {
      sync.sendDetachedEntry(entry);
    }
  }

  public SessionPlan getPlan() {
    return Objects.requireNonNull(plan);
  }

  /** Returns a random number that is equal at both ends. */
  public long getId() {
    return handshake.keys().sessionId();
  }

  /** Returns how many bytes the next bulk batch should have: what the link moves in 0.5 s. */
  public int getBatchBytes() {
    return batchSizer.getBatchBytes();
  }

  /** Returns whether the peer is at another site, behind a link whose bytes are paid for. */
  public boolean isUplink() {
    return uplink;
  }

  /** Returns whether this end opened first. Exactly one did; it is usually the one that dialled. */
  public boolean isInitiator() {
    return handshake.keys().initiator();
  }

  /** Returns the version of {@code channel} that both ends speak, or 0 if it stays closed. */
  private int getVersion(Channel channel) {
    return handshake.hello().selectVersion(channel);
  }

  /** Sends a control message after this step's commit. The caller gives up {@code message}. */
  public void send(Channel channel, ByteWriter message) {
    send(channel, message, 0, 0);
  }

  /**
   * Sends a message with note or chunk bodies.
   *
   * @param payloadBytes the size of the bodies, {@code paddingBytes} included
   * @param paddingBytes bytes that a scaled run charges for beyond the size of {@code message}
   */
  public void send(Channel channel, ByteWriter message, int payloadBytes, int paddingBytes) {
    enqueueMessage(new FramePacker.Message(channel, message, payloadBytes, paddingBytes));
  }

  /**
   * Sends {@code header} and the rest of {@code body} as one message. The body is copied only into
   * its frame, so its bytes must not change during this step.
   *
   * @param nominalBytes the size that a scaled run charges for {@code body}
   */
  public void sendWithBody(Channel channel, ByteWriter header, ByteReader body, int nominalBytes) {
    int paddingBytes = nominalBytes - body.getRemainingBytes();
    enqueueMessage(new FramePacker.Message(channel, header, body, nominalBytes, paddingBytes));
  }

  private void enqueueMessage(FramePacker.Message message) {
    if (message.getAirBytes() > MAX_MESSAGE_BYTES) {
      throw new IllegalStateException(
          "a "
              + message.channel()
              + " message of "
              + message.getAirBytes()
              + " bytes exceeds "
              + MAX_MESSAGE_BYTES);
    }
    packer.add(message);
    sentCount++;
    if (message.payloadBytes() > 0) {
      progressCount = Math.min(progressCount, sentCount);
    }
    flushNeeded = true;
  }

  /** Starts a new frame, so that the messages sent so far do not wait for later ones. */
  public void endFrame() {
    packer.endFrame();
  }

  /** Returns how many messages have been sent, on all channels. */
  public long getSentCount() {
    return sentCount;
  }

  /** Returns how many of the sent messages the peer is known to have handled and committed. */
  public long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  /** Polls {@code sendBulk} and {@code isBusy} at the end of this step. */
  public void requestPoll() {
    flushNeeded = true;
  }

  /**
   * Records that the session moves attachments, whose link time must not postpone other sessions.
   */
  public void markAttachmentsStarted() {
    attachmentsStarted = true;
  }

  /**
   * Records that this step stores data from the peer, so that a cut does not count as a failure.
   */
  public void recordProgress() {
    progressMade = true;
  }

  /** Closes the link after the messages sent so far. */
  public void close() {
    closing = true;
    flushNeeded = true;
  }

  Hello getPeerHello() {
    return handshake.hello();
  }

  boolean hasStartedAttachments() {
    return attachmentsStarted;
  }

  /** Closes the session to free its link, and tells the peer to leave that link to others. */
  void preempt() {
    if (conversations.get(Channel.DISCOVERY) instanceof DiscoveryExchange exchange) {
      exchange.announcePreemption();
    }
    close();
  }

  /** Returns whether either end is known to have stored data from the other. */
  boolean hasMadeProgress() {
    return progressMade;
  }

  boolean hasUrgentWork() {
    return anyConversation(Conversation::hasUrgentWork);
  }

  long getLinkId() {
    return linkId;
  }

  long getBacklogBytes() {
    long bytes = 0;
    for (Conversation conversation : conversations.values()) {
      bytes += conversation.getBacklogBytes();
    }
    return bytes;
  }

  /** Returns whether both ends have said all that they had to. */
  public boolean isComplete() {
    return peerIdle && isAcknowledged();
  }

  void open(SessionPlan sessionPlan, Map<Channel, Protocol> protocols) {
    plan = sessionPlan;
    protocols.forEach(
        (channel, protocol) -> {
          if (getVersion(channel) != VersionRange.NO_VERSION) {
            conversations.put(channel, protocol.open(this));
          }
        });
  }

  void onFrame(byte[] frame) {
    ByteReader reader = handshake.keys().inbound().decryptToView(frame);
    long status = reader.readVarint();
    acknowledgedCount = Math.min(sentCount, status >>> 1);
    if (acknowledgedCount >= progressCount) {
      progressMade |= payloadAcknowledged;
      payloadAcknowledged = true;
      progressCount = sentCount + 1;
    }
    peerIdle = (status & 1) != 0;
    flushNeeded = true;
    while (reader.hasRemaining() && !closing) {
      dispatchMessage(Channel.findByCode(reader.readVarint()), reader.readSection());
      receivedCount++;
    }
  }

  void resetLinkRate() {
    batchSizer.resetRate();
  }

  void onSendCompleted() {
    batchSizer.recordCompletion(clock.getMonotonicMicros());
    flushNeeded = true;
  }

  boolean isFlushNeeded() {
    return flushNeeded;
  }

  /** Returns whether the peer is known to have handled every message sent to it. */
  boolean isAcknowledged() {
    return acknowledgedCount == sentCount;
  }

  boolean isClosing() {
    return closing;
  }

  /**
   * Queues this step's frames on the link, and returns whether they include a bulk batch.
   *
   * @param sendWindow the limit on bulk batches in flight
   */
  boolean flush(int sendWindow) {
    boolean bulkSent = !closing && batchSizer.getInFlightCount() < sendWindow && pollBulk();
    if (bulkSent) {
      batchSizer.recordSend(packer.getQueuedBytes(), clock.getMonotonicMicros(), sendWindow);
    }
    boolean idle = batchSizer.getInFlightCount() == 0 && !anyConversation(Conversation::isBusy);
    flushNeeded = bulkSent && batchSizer.getInFlightCount() < sendWindow;
    if (idle && peerIdle && isAcknowledged()) {
      closing = true;
    }
    // The closing end also reports its received count, so that both ends know the outcome.
    if (bulkSent || !packer.isEmpty() || (idle && announcedIdleCount != receivedCount)) {
      packer.flush(receivedCount, idle, getBatchBytes());
      announcedIdleCount = idle ? receivedCount : -1;
    }
    return bulkSent;
  }

  void onClosed() {
    closing = true;
    boolean acknowledged = isAcknowledged();
    conversations.values().forEach(conversation -> conversation.onClosed(acknowledged));
  }

  /** Skips a message of a channel that this release lacks or did not open. */
  private void dispatchMessage(@Nullable Channel channel, ByteReader message) {
    Conversation conversation = channel == null ? null : conversations.get(channel);
    try {
      if (conversation != null) {
        conversation.onMessage(message);
      }
    } catch (MalformedDataException e) {
      throw new ProtocolException(
          ProtocolError.MALFORMED_DATA, channel + " channel: " + e.getMessage());
    }
  }

  private boolean pollBulk() {
    for (Channel channel : Channel.BULK_ORDER) {
      Conversation conversation = conversations.get(channel);
      if (conversation != null && conversation.sendBulk()) {
        return true;
      } else if (conversation != null && conversation.isAwaitingReply()) {
        break;
      }
    }
    return false;
  }

  private boolean anyConversation(Predicate<Conversation> predicate) {
    for (Conversation conversation : conversations.values()) {
      if (predicate.test(conversation)) {
        return true;
      }
    }
    return false;
  }
}
