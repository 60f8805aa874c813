package org.vikela.core.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The fleet channel of one session. A record is a code byte and its fields. */
final class FleetConversation implements Conversation {
  /** The roster index of headquarters, and the sender's estimate of its hours from there. */
  private static final int ADVERT_CODE = 0;

  /** A byte string of {@link ReportBuffer.Entry}. */
  private static final int REPORTS_CODE = 1;

  private static final int MAX_BATCH_BYTES = 8_192;

  /** A metered session stays open, and counts as a new meeting this often. */
  private static final long MEETING_INTERVAL_MICROS = Micros.HOUR;

  private final Session session;
  private final DeviceClock clock;
  private final ReportRelay relay;
  private final ReportBuffer buffer;

  /** What each batch gave away, by the session's sent count after it. */
  private final NavigableMap<Long, List<ReportBuffer.Entry>> batches = new TreeMap<>();

  private @Nullable Member advertisedTarget;
  private int peerTargetIndex = -1;
  private int peerHours;
  private @Nullable Predicate<ReportBuffer.Entry> filter;
  private long scannedAdditionCount;
  private int advertisedHours;
  private long meetingMicros;
  private long meetingCount;

  FleetConversation(Session session, DeviceClock clock, ReportRelay relay) {
    this.session = session;
    this.clock = clock;
    this.relay = relay;
    buffer = relay.getBuffer();
    meetingMicros = clock.getMonotonicMicros();
    meetingCount = relay.getMeetingCount();
    advertiseTarget();
  }

  @Override
  public void onMessage(ByteReader message) {
    int code = message.readByte();
    if (code == ADVERT_CODE) {
      int targetIndex = message.readBounded(Member.MAX_VERSION);
      peerHours = message.readBounded(Gradient.NO_ROUTE);
      peerTargetIndex = targetIndex;
      filter = session.getPlan().isMetered() ? null : filter;
    } else if (code == REPORTS_CODE) {
      for (ByteReader entries = message.readSection(); entries.hasRemaining(); ) {
        relay.acceptEntry(
            ReportBuffer.Entry.read(entries, clock.getAgeMicros(), session.getPeer().index()));
      }
    }
  }

  @Override
  public boolean sendBulk() {
    if (session.getPlan().isMetered() && !prepareMeteredMeeting()) {
      return false;
    }
    // The first acknowledgement comes with the peer's proof of outages, which the ages must
    // include.
    if (advertiseTarget() != peerTargetIndex
        || session.getAcknowledgedCount() == 0
        || session.getPlan().directOnly()) {
      return false;
    }
    if (filter == null) {
      filter = relay.meetPeer(session.getPeer(), peerHours, session.getPlan().isMetered());
    } else if (scannedAdditionCount == buffer.getAdditionCount()) {
      return false;
    }
    boolean full = !filter.equals(ReportRelay.NO_ENTRY) && sendBatch(filter);
    scannedAdditionCount = full ? -1 : buffer.getAdditionCount();
    return full;
  }

  /** Starts another meeting if one is due, and returns whether the bytes of reports are allowed. */
  private boolean prepareMeteredMeeting() {
    batches.headMap(session.getAcknowledgedCount(), true).clear();
    if (clock.getMonotonicMicros() - meetingMicros >= MEETING_INTERVAL_MICROS
        || meetingCount != relay.getMeetingCount()) {
      meetingMicros = clock.getMonotonicMicros();
      meetingCount = relay.getMeetingCount();
      filter = null;
      if (advertisedHours != relay.getAdvertisedHours()) {
        sendAdvert();
      }
    }
    return session.getPlan().byteBudget().allowsUse(EnergyUse.CUSTODY);
  }

  private void sendAdvert() {
    advertisedHours = relay.getAdvertisedHours();
    session.send(
        Channel.FLEET,
        new ByteWriter()
            .writeByte(ADVERT_CODE)
            .writeVarint(Objects.requireNonNull(advertisedTarget).index())
            .writeVarint(advertisedHours));
  }

  /** Takes back the tokens that the peer may not have read. A duplicate report is harmless. */
  @Override
  public void onClosed(boolean acknowledged) {
    batches
        .tailMap(session.getAcknowledgedCount(), false)
        .values()
        .forEach(batch -> batch.forEach(buffer::addEntry));
  }

  /** Returns the index of headquarters, and advertises it first if the roster has changed it. */
  private int advertiseTarget() {
    Member target = relay.resolveHeadquarters();
    if (!target.equals(advertisedTarget)) {
      advertisedTarget = target;
      filter = null;
      batches.clear();
      sendAdvert();
    }
    return target.index();
  }

  /** Returns whether the batch was full. A smaller one does not delay the later channels. */
  private boolean sendBatch(Predicate<ReportBuffer.Entry> entryFilter) {
    int maxBytes = Math.min(MAX_BATCH_BYTES, session.getBatchBytes());
    boolean delivers = relay.isHeadquarters(session.getPeer());
    ByteWriter entries = new ByteWriter();
    List<ReportBuffer.Entry> batch = new ArrayList<>();
    for (ReportBuffer.Entry entry : buffer.listEntries()) {
      if (entries.size() < maxBytes && entryFilter.test(entry)) {
        int keptCount = delivers ? 0 : entry.tokenCount() / 2;
        ReportBuffer.Entry given =
            entry.withTokens(entry.tokenCount() - keptCount, ReportBuffer.NO_PEER);
        given.write(entries, clock);
        batch.add(given);
        buffer.saveEntry(entry.withTokens(keptCount, session.getPeer().index()));
      }
    }
    boolean full = entries.size() >= maxBytes;
    if (!batch.isEmpty()) {
      session.send(Channel.FLEET, new ByteWriter().writeByte(REPORTS_CODE).writeSection(entries));
      batches.put(session.getSentCount(), batch);
    }
    return full;
  }
}
