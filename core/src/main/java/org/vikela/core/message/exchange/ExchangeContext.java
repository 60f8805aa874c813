package org.vikela.core.message.exchange;

import org.vikela.core.discovery.Discovery;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.relay.NoteIntake;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.routing.Routing;
import org.vikela.core.session.Session;
import org.vikela.core.session.Sessions;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** What every session's message channel uses. */
record ExchangeContext(
    Kernel kernel,
    Membership membership,
    Sessions sessions,
    Discovery discovery,
    Routing routing,
    Relay relay,
    NoteIntake intake,
    KeyCache keys,
    BatchSizer batchSizer) {
  /** The limit on an age in a message, a little over the longest time to live. */
  private static final int MAX_AGE_SECONDS = 1 << 25;

  /** Up to this many copies, an id prefix rarely matches the wrong one. */
  private static final int MAX_SMALL_BUFFER_COPIES = 4_096;

  Start createStart(Session session) {
    CopyBuffer buffer = relay.buffer();
    return new Start(
        relay.incarnations().getIncarnation(session.getPeer()),
        buffer.getOwnCount() + buffer.getRelayedCount() > MAX_SMALL_BUFFER_COPIES,
        isInCrowd() && !buffer.getOfferLog().isPartner(session.getPeer().index()));
  }

  boolean isInCrowd() {
    return false;
  }

  long getNowMicros() {
    return kernel.getClock().getAgeMicros();
  }

  /** Writes the time since {@code startMicros}, rounded down so that it stays a lower bound. */
  void writeAge(ByteWriter writer, long startMicros) {
    writer.writeVarint(Math.min(MAX_AGE_SECONDS, (getNowMicros() - startMicros) / Micros.SECOND));
  }

  /** Reads an age, and returns its start on this device's age clock. */
  long readStartMicros(ByteReader reader) {
    return getNowMicros() - reader.readBounded(MAX_AGE_SECONDS) * Micros.SECOND;
  }

  boolean hasEnergyFor(TrafficClass trafficClass) {
    return discovery.getSpareJoules(trafficClass.getEnergyUse()) > 0;
  }
}
