package org.vikela.core.session;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.LinkClass;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * An authenticated, encrypted, ordered exchange of messages with one peer. A local one closes by
 * itself when both ends are idle and no message is in flight, because an open link costs energy.
 */
public final class Session {
  /** The limit on one message, padding included. */
  private static final int MAX_MESSAGE_BYTES = Frame.MAX_UNICAST_BYTES - 64;

  private final Handshake.Result handshake;
  private final Link link;
  private final FramePacker packer;
  private final Map<Channel, Conversation> conversations = new EnumMap<>(Channel.class);

  private @Nullable SessionPlan plan;

  private final BatchSizer batchSizer;
  private final DeviceClock clock;

  private long sentCount;
  private long flushedCount;
  private long receivedCount;
  private long acknowledgedCount;

  /** The received count with which this end last announced that it was idle, or -1. */
  private long announcedIdleCount = -1;

  /** The sum of the sent and received counts at the last {@link Conversation#onIdle}. */
  private long reportedIdleCount;

  private Runnable commitProver = () -> {};
  private boolean peerIdle;
  private boolean quiescent;
  private boolean flushNeeded = true;
  private boolean closing;
  private boolean noteRefused;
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
    this.link = link;
    batchSizer = new BatchSizer(link.isBetweenSites());
    packer = new FramePacker(link, handshake.keys().outbound());
  }

  public Member getPeer() {
    return handshake.peer();
  }

  public long getPeerIncarnation() {
    return handshake.hello().incarnation();
  }

  /** Returns whether one end is withdrawn, and only gives its notes. See {@link Recoveries}. */
  public boolean isRecovery() {
    return handshake.isRecovery();
  }

  boolean isPeerWithdrawn(Membership membership) {
    return !membership.listWithdrawalProof(getPeer().index(), handshake.peerKey()).isEmpty();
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

  /**
   * Gives this step's batch to the channels after {@code channel}, and returns whether they sent
   * one.
   */
  public boolean sendBatchAfter(Channel channel) {
    List<Channel> order = Channel.BULK_ORDER;
    return pollBulk(order.subList(order.indexOf(channel) + 1, order.size()));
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

  /**
   * Returns a number that changes whenever a record that is sent once in a session may be sent
   * again: never in a local session, and each minute or hour in another, whose peer may since have
   * dropped the first.
   */
  public long getRepeatPeriod() {
    return switch (getPlan().linkClass()) {
      case LOCAL -> 0;
      case METERED -> clock.getMonotonicMicros() / Micros.MINUTE;
      case NARROWBAND -> clock.getMonotonicMicros() / Micros.HOUR;
    };
  }

  /** Returns a time on the age clock by which the peer had sent the message that is being read. */
  public long getMessageStampMicros() {
    return Math.min(clock.getAgeMicros(), link.getFrameStampMicros());
  }

  /** Returns a random number that is equal at both ends. */
  public long getId() {
    return handshake.keys().sessionId();
  }

  /** Returns how many bytes the next bulk batch should have: what the link moves in 0.5 s. */
  public int getBatchBytes() {
    return plan == null ? batchSizer.getBatchBytes() : batchSizer.getBatchBytes(plan.byteBudget());
  }

  /** Returns whether this end opened first. Exactly one did; it is usually the one that dialled. */
  public boolean isInitiator() {
    return handshake.keys().initiator();
  }

  /** Returns the version of {@code channel} that both ends speak, or 0 if it stays closed. */
  private int getVersion(Channel channel) {
    return Channel.getVersionsByCode(link.getLinkClass()).containsKey(channel.getCode())
        ? handshake.hello().selectVersion(channel)
        : VersionRange.NO_VERSION;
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
    requestPoll();
  }

  /**
   * Leaves the peer of a metered session a proof of this step's commit, before any later message.
   * It is for a message that reveals a commit which no restore may undo unnoticed.
   */
  public void proveCommit() {
    commitProver.run();
  }

  public void setCommitProver(Runnable prover) {
    commitProver = prover;
  }

  /** Returns whether a message waits for the end of this step. */
  public boolean hasQueuedMessage() {
    return !packer.isEmpty();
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
    link.requestFlush();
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

  /** Records that the peer refused a note, as it does if it lacks the sender's roster entry. */
  public void recordNoteRefusal() {
    noteRefused = true;
  }

  boolean wasNoteRefused() {
    return noteRefused;
  }

  /** Closes the link after the messages sent so far. */
  public void close() {
    closing = true;
    requestPoll();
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
  public boolean hasMadeProgress() {
    return progressMade;
  }

  public boolean hasUrgentWork() {
    return anyConversation(Conversation::hasUrgentWork);
  }

  long getLinkId() {
    return link.getId();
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
    acknowledgedCount = Math.max(acknowledgedCount, Math.min(sentCount, status >>> 1));
    if (acknowledgedCount >= progressCount) {
      progressMade |= payloadAcknowledged;
      payloadAcknowledged = true;
      progressCount = sentCount + 1;
    }
    peerIdle = (status & 1) != 0;
    requestPoll();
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
    requestPoll();
  }

  /**
   * Records that a narrowband peer has handled every frame. Its link says so, which saves a frame
   * that would state only the received count.
   */
  void onFramesHandled() {
    acknowledgedCount = flushedCount;
    while (batchSizer.getInFlightCount() > 0) {
      batchSizer.recordCompletion(clock.getMonotonicMicros());
    }
    requestPoll();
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
    boolean bulkSent =
        !closing && batchSizer.getInFlightCount() < sendWindow && pollBulk(Channel.BULK_ORDER);
    if (bulkSent) {
      batchSizer.recordSend(packer.getQueuedBytes(), clock.getMonotonicMicros(), sendWindow);
    }
    boolean idle = batchSizer.getInFlightCount() == 0 && !anyConversation(Conversation::isBusy);
    flushNeeded = bulkSent && batchSizer.getInFlightCount() < sendWindow;
    quiescent = idle && isComplete();
    // The session of a dial that crossed another closes without a plan.
    closing |= quiescent && link.getLinkClass() == LinkClass.LOCAL;
    // A busy hub may have queued the earlier frames as routine, so even an empty one tells it.
    boolean urgencyStarted =
        link.getLinkClass() == LinkClass.METERED
            && link.isInitiator()
            && link.updateUrgency(hasUrgentWork());
    // The closing end also reports its received count, so that both ends know the outcome.
    boolean countDue =
        idle && announcedIdleCount != receivedCount && link.getLinkClass() != LinkClass.NARROWBAND;
    if (bulkSent || !packer.isEmpty() || countDue || (urgencyStarted && !isAcknowledged())) {
      flushedCount = sentCount;
      packer.flush(receivedCount, idle, getBatchBytes());
      announcedIdleCount = idle ? receivedCount : -1;
    }
    if (quiescent && !closing && receivedCount + sentCount != reportedIdleCount) {
      reportedIdleCount = receivedCount + sentCount;
      conversations.values().forEach(Conversation::onIdle);
    }
    return bulkSent;
  }

  /** Returns whether neither end had anything to say or to wait for at the end of the last step. */
  public boolean isQuiescent() {
    return quiescent && isComplete();
  }

  long getReceivedCount() {
    return receivedCount;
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

  private boolean pollBulk(List<Channel> channels) {
    for (Channel channel : channels) {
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
