package org.vikela.core.message.relay;

import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.message.inbox.MissingNotes;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Tells the network which missing notes keep an urgent one out of the inbox. A device that reads a
 * request treats its copies of them as urgent, which also releases the sender's reserve. A request
 * travels toward the sender and floods its village. It is unsigned, as it changes priorities only.
 *
 * <p>Its content is 4 bytes of the SHA-256 of the rest, a stream, and the last missing sequence.
 */
final class RepairRequests implements Topic {
  private static final int MAX_REQUESTS = 1_024;

  /** Lets predecessors that are on the same link arrive first. */
  private static final long DELAY_MICROS = 5 * Micros.SECOND;

  private final RumorLog log;
  private final DeviceClock clock;
  private final Membership membership;
  private final Inbox inbox;
  private final CopyBuffer buffer;
  private final ChangeQueue changes;
  private final Timers.Timer timer;

  RepairRequests(
      Kernel kernel, Membership membership, Inbox inbox, CopyBuffer buffer, ChangeQueue changes) {
    log = new RumorLog(kernel, MessageTables.REPAIR_REQUEST, MAX_REQUESTS);
    clock = kernel.getClock();
    this.membership = membership;
    this.inbox = inbox;
    this.buffer = buffer;
    this.changes = changes;
    timer = kernel.getTimers().createTimer(this::issueRequests);
    scheduleRequests();
  }

  @Override
  public int getCode() {
    return 2;
  }

  @Override
  public RumorLog getLog() {
    return log;
  }

  @Override
  public boolean isSpreading(Rumor request) {
    return true;
  }

  @Override
  public boolean shouldForward(Rumor request, Member peer, PeerRoute route) {
    return Topic.leadsToVillageOf(membership.findMember(request.getTarget()), peer, route);
  }

  @Override
  public void accept(Rumor request, int ageSeconds) {
    ByteReader content = new ByteReader(request.getContent());
    content.readInt();
    StreamId stream = StreamId.read(content);
    long lastSequence = content.readVarint();
    if (log.add(request)) {
      buffer.promoteCopies(stream, lastSequence, clock.getAgeMicros(), Rumor.NO_PEER);
      changes.addRumor(request);
    }
  }

  /** Requests, after a short delay, whatever urgent held-back notes then still wait for. */
  void scheduleRequests() {
    if (inbox.getHeldBackCount() > 0 && !timer.isScheduled()) {
      timer.scheduleAfter(DELAY_MICROS);
    }
  }

  /** The same range always yields the same rumor, so each is requested once. */
  private void issueRequests() {
    for (MissingNotes missing : inbox.listMissing()) {
      if (missing.urgent()) {
        byte[] range =
            missing.stream()
                .write(new ByteWriter())
                .writeVarint(missing.lastSequence())
                .toByteArray();
        ByteWriter content =
            new ByteWriter()
                .writeRaw(Hashes.computeSha256(range), 0, Integer.BYTES)
                .writeRaw(range);
        accept(new Rumor(content.toByteArray(), missing.stream().sender(), true), 0);
      }
    }
  }
}
