package org.vikela.core.message.exchange;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.exchange.TransitBuffer.Body;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.relay.NoteIntake;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Moves bodies between the {@link TransitBuffer} and one peer. A body crosses a metered link only
 * toward a destination that the peer reaches now. If that is not known, a {@code PATHS} record
 * asks: a varint of twice the destination, which the peer returns with 1 added if it does.
 */
final class TransitExchange {
  /** Deducted from a body's timeout at each hop, for its time on the link. */
  private static final long HOP_MICROS = Micros.SECOND;

  /** A destination is asked about again after this time. */
  private static final long QUERY_LIFETIME_MICROS = 8 * Micros.SECOND;

  private record Query(long sentMicros, boolean confirmed) {}

  private final Map<Integer, Query> queriesByDestination = new HashMap<>();
  private final Session session;
  private final int peerIndex;
  private final DeviceClock clock;
  private final UplinkPaths paths;
  private final TransitBuffer buffer;
  private final TransitScheduler scheduler;
  private final ReceiptSender receipts;
  private final BiConsumer<Integer, Boolean> pollRequester;

  /** {@code pollRequester} is given the next hop and the urgency of each body to forward. */
  TransitExchange(
      Session session,
      DeviceClock clock,
      UplinkPaths paths,
      TransitBuffer buffer,
      TransitScheduler scheduler,
      ReceiptSender receipts,
      BiConsumer<Integer, Boolean> pollRequester) {
    this.session = session;
    this.clock = clock;
    this.paths = paths;
    this.buffer = buffer;
    this.scheduler = scheduler;
    this.receipts = receipts;
    this.pollRequester = pollRequester;
    peerIndex = session.getPeer().index();
  }

  Body readBody(ByteReader message, NoteIntake intake) {
    long timeoutMicros =
        Math.min(
            TransitBuffer.MAX_TIMEOUT_MICROS,
            message.readBounded(Integer.MAX_VALUE) * Micros.MILLISECOND);
    boolean urgent = message.readBoolean();
    Age age = intake.addStepDelay(Age.read(message));
    return new Body(
        new StagedBody(SealedNote.decode(message.readBytes()), age, clock.getAgeMicros(), urgent),
        peerIndex,
        clock.getMonotonicMicros() + timeoutMicros - HOP_MICROS,
        message.hasRemaining() && message.readBoolean() ? OldestPendingClaim.read(message) : null);
  }

  void forwardBody(Body body) {
    if (!buffer.addBody(body)) {
      return;
    } else if (findNextHop(body) == LivePaths.NO_PATH) {
      paths.requestUplink(body.isUrgent());
    } else {
      pollRequester.accept(findNextHop(body), body.isUrgent());
    }
  }

  /** Handles a {@code PATHS} record of a metered session. */
  void onPathRecord(ByteReader message) {
    int code = message.readBounded(Integer.MAX_VALUE);
    int destination = code >>> 1;
    if ((code & 1) != 0) {
      queriesByDestination.computeIfPresent(
          destination, (key, query) -> new Query(clock.getMonotonicMicros(), true));
      session.requestPoll();
      return;
    }
    int nextHop = paths.findTransitHop(destination);
    if (nextHop != LivePaths.NO_PATH && nextHop != peerIndex) {
      session.send(Channel.MESSAGE, MessageType.PATHS.createMessage().writeVarint(code + 1L));
    }
  }

  /** Returns whether a body or a due attempt waits for the peer. */
  boolean hasUnsentBodies() {
    return scheduler.hasDueAttempt(peerIndex)
        || buffer.hasBody(body -> findNextHop(body) == peerIndex);
  }

  /** Sends the next bodies, and returns whether it sent any. One that lacks energy is dropped. */
  boolean sendBatch(boolean urgentOnly, Predicate<EnergyUse> hasEnergyFor) {
    if (!hasUnsentBodies()) {
      return false;
    }
    scheduler.startDueAttempts(peerIndex);
    queriesByDestination
        .values()
        .removeIf(query -> clock.getMonotonicMicros() - query.sentMicros() > QUERY_LIFETIME_MICROS);
    Predicate<Body> filter =
        body ->
            findNextHop(body) == peerIndex
                && (body.isUrgent() || !urgentOnly)
                && confirmPath(body.getDestination());
    boolean bodySent = false;
    for (Body body : buffer.takeBodies(filter, session.getBatchBytes())) {
      TrafficClass noteClass = body.isUrgent() ? TrafficClass.URGENT : TrafficClass.ROUTINE;
      TrafficClass trafficClass =
          body.getNote().header().isAttachment() ? TrafficClass.ATTACHMENT : noteClass;
      if (hasEnergyFor.test(trafficClass.getEnergyUse(body.getDestination() == peerIndex))) {
        sendBody(body);
        bodySent = true;
      }
    }
    return bodySent;
  }

  /** Returns whether a body for {@code destination} may cross now, and asks the peer if need be. */
  private boolean confirmPath(int destination) {
    if (!session.getPlan().isMetered() || paths.findLiveHop(destination) == peerIndex) {
      return true;
    }
    Query query = queriesByDestination.get(destination);
    if (query == null) {
      queriesByDestination.put(destination, new Query(clock.getMonotonicMicros(), false));
      session.send(
          Channel.MESSAGE, MessageType.PATHS.createMessage().writeVarint(2L * destination));
    }
    return query != null && query.confirmed();
  }

  private void sendBody(Body body) {
    receipts.sendProof(body.getNote());
    long timeoutMicros = Math.max(0, body.deadlineMicros() - clock.getMonotonicMicros());
    ByteWriter message =
        MessageType.TRANSIT
            .createMessage()
            .writeVarint(timeoutMicros / Micros.MILLISECOND)
            .writeBoolean(body.isUrgent());
    StagedBody staged = body.staged();
    staged.age().add(clock.getAgeSince(staged.stampMicros())).write(message);
    message.writeBytes(body.getNote().bytes());
    message.writeBoolean(body.claim() != null);
    if (body.claim() != null) {
      body.claim().write(message);
    }
    // A frame arrives whole, so tokens and replies must not share one with a body.
    session.endFrame();
    session.send(Channel.MESSAGE, message, body.getNote().getPayloadBytes(), 0);
    session.endFrame();
  }

  private int findNextHop(Body body) {
    int nextHop = paths.findTransitHop(body.getDestination());
    return nextHop == body.sourceIndex() ? LivePaths.NO_PATH : nextHop;
  }
}
