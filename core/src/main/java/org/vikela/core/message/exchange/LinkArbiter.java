package org.vikela.core.message.exchange;

import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;

/**
 * Divides a local link between its two directions, which share one radio. Each end states the
 * {@link FairQueue} costs of its next urgent and routine bodies, and pauses while the peer's cost
 * in the same class is lower. A peer that states none is never waited for
 * (journal/scarce-contacts.md).
 */
final class LinkArbiter {
  /** Routine notes for the peer get one byte for this many of urgent notes that are worth less. */
  static final int URGENT_BYTES_PER_DELIVERY_BYTE = 4;

  /** The level of a class with no body. A level is proportional to the logarithm of a cost. */
  private static final int NO_BODY_LEVEL = 255;

  private static final double LEVELS_PER_LOG_UNIT = 6;

  /** Costs that differ by at most this many levels share the link, so both ends never pause. */
  private static final int TOLERANCE_LEVELS = 2;

  /** An end that has paused for this many of its batches sends one, whatever the peer states. */
  private static final int MAX_PAUSED_BATCH_COUNT = 16;

  /** A turn has room for an ordinary note, however slow the link is. */
  private static final int MIN_TURN_BYTES = 8 << 10;

  private record Levels(int urgent, int routine) {
    static final Levels EMPTY = new Levels(NO_BODY_LEVEL, NO_BODY_LEVEL);
  }

  private final Session session;
  private final boolean enabled;
  private Levels statedLevels = Levels.EMPTY;
  private Levels peerLevels = Levels.EMPTY;

  /** The peer's body bytes since this end last sent a body. */
  private long pausedBytes;

  /** The body bytes of both ends since the last delivery turn, while an urgent body has waited. */
  private long urgentBytes;

  LinkArbiter(Session session) {
    this.session = session;
    // An uplink is full duplex, and in a crowd the other direction fills long round trips.
    enabled =
        !session.getPlan().isPersistent()
            && !session.getPlan().betweenSites()
            && !session.getPlan().crowded();
  }

  boolean isEnabled() {
    return enabled;
  }

  void onCosts(ByteReader message) {
    Levels levels = new Levels(message.readByte(), message.readByte());
    peerLevels = enabled ? levels : Levels.EMPTY;
  }

  /** Tells the peer the costs of the next bodies in {@code queue}, if they have changed. */
  void sendCosts(FairQueue queue) {
    Levels levels = enabled ? computeLevels(queue) : Levels.EMPTY;
    if (!levels.equals(statedLevels)) {
      statedLevels = levels;
      session.send(
          Channel.MESSAGE,
          MessageType.COSTS.createMessage().writeByte(levels.urgent).writeByte(levels.routine));
    }
  }

  void recordBodies(int byteCount, boolean own) {
    pausedBytes = own ? 0 : pausedBytes + byteCount;
    boolean urgentWaits = statedLevels.urgent != NO_BODY_LEVEL || hasPeerUrgentBody();
    long maxBytes = URGENT_BYTES_PER_DELIVERY_BYTE * getMaxTurnBytes();
    urgentBytes = urgentWaits ? Math.min(maxBytes, urgentBytes + byteCount) : 0;
  }

  boolean hasPeerUrgentBody() {
    return peerLevels.urgent != NO_BODY_LEVEL;
  }

  /** Returns whether the next body of {@code queue} must wait for the peer's. */
  boolean isPaused(FairQueue queue) {
    if (peerLevels.equals(Levels.EMPTY)
        || queue.isEmpty()
        || pausedBytes >= (long) MAX_PAUSED_BATCH_COUNT * session.getBatchBytes()) {
      return false;
    }
    Levels levels = computeLevels(queue);
    return switch (queue.getFirstClass()) {
      case URGENT -> levels.urgent > peerLevels.urgent + TOLERANCE_LEVELS;
      case ROUTINE -> levels.routine > peerLevels.routine + TOLERANCE_LEVELS;
      default -> false;
    };
  }

  /**
   * Returns how many bytes of routine notes for the peer may now precede the urgent bodies of both
   * ends, which is 0 or about a batch. Such a note ends its cost to the network, and would
   * otherwise become the predecessor of its sender's next urgent note.
   */
  long countDeliveryTurnBytes(FairQueue queue) {
    long turnBytes = urgentBytes / URGENT_BYTES_PER_DELIVERY_BYTE;
    if (turnBytes < Math.min(getMaxTurnBytes(), session.getBatchBytes())) {
      return 0;
    }
    Levels levels = computeLevels(queue);
    int urgentLevel = Math.min(levels.urgent, peerLevels.urgent);
    return urgentLevel != NO_BODY_LEVEL && levels.routine < urgentLevel ? turnBytes : 0;
  }

  /** Records that a delivery turn has taken {@code byteCount}, which are then sent. */
  void recordDeliveryTurn(long byteCount) {
    urgentBytes -= (URGENT_BYTES_PER_DELIVERY_BYTE + 1) * byteCount;
  }

  /** Unused turns do not add up, since a new urgent note would wait for all of them. */
  private long getMaxTurnBytes() {
    return Math.max(
        MIN_TURN_BYTES, Math.min(TransferSender.MAX_BATCH_BYTES, session.getBatchBytes()));
  }

  private static Levels computeLevels(FairQueue queue) {
    return new Levels(
        computeLevel(queue.getNextCost(TrafficClass.URGENT)),
        computeLevel(queue.getNextCost(TrafficClass.ROUTINE)));
  }

  private static int computeLevel(double cost) {
    return Double.isInfinite(cost)
        ? NO_BODY_LEVEL
        : (int) Math.min(NO_BODY_LEVEL - 1, LEVELS_PER_LOG_UNIT * StrictMath.log1p(cost));
  }
}
