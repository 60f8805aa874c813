package org.vikela.core.message.exchange;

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

/** Moves bodies between the {@link TransitBuffer} and one peer. */
final class TransitExchange {
  /** Deducted from a body's timeout at each hop, for its time on the link. */
  private static final long HOP_MICROS = Micros.SECOND;

  private final Session session;
  private final int peerIndex;
  private final DeviceClock clock;
  private final LivePaths paths;
  private final TransitBuffer buffer;
  private final TransitScheduler scheduler;
  private final ReceiptSender receipts;
  private final BiConsumer<Integer, Boolean> pollRequester;

  /** {@code pollRequester} is given the next hop and the urgency of each body to forward. */
  TransitExchange(
      Session session,
      DeviceClock clock,
      LivePaths paths,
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
        clock.getMonotonicMicros() + timeoutMicros - HOP_MICROS);
  }

  void forwardBody(Body body) {
    if (buffer.addBody(body) && findNextHop(body) != LivePaths.NO_PATH) {
      pollRequester.accept(findNextHop(body), body.isUrgent());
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
    Predicate<Body> filter =
        body -> findNextHop(body) == peerIndex && (body.isUrgent() || !urgentOnly);
    boolean bodySent = false;
    for (Body body : buffer.takeBodies(filter, session.getBatchBytes())) {
      TrafficClass noteClass = body.isUrgent() ? TrafficClass.URGENT : TrafficClass.ROUTINE;
      TrafficClass trafficClass =
          body.getNote().header().isFragment() ? TrafficClass.ATTACHMENT : noteClass;
      if (hasEnergyFor.test(trafficClass.getEnergyUse(body.getDestination() == peerIndex))) {
        sendBody(body);
        bodySent = true;
      }
    }
    return bodySent;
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
    // A frame arrives whole, so tokens and replies must not share one with a body.
    session.endFrame();
    session.send(Channel.MESSAGE, message, body.getNote().getPayloadBytes(), 0);
    session.endFrame();
  }

  private int findNextHop(Body body) {
    int nextHop = paths.findNextHop(body.getDestination());
    return nextHop == body.sourceIndex() ? LivePaths.NO_PATH : nextHop;
  }
}
