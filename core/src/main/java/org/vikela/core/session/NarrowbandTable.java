package org.vikela.core.session;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.narrowband.LinkHandler;
import org.vikela.core.narrowband.Modems;
import org.vikela.core.narrowband.StationLink;
import org.vikela.core.platform.LinkClass;

/**
 * Runs a session on each narrowband link, at most one for each peer. It has no timeout: it lasts
 * until either end loses its heap, and continues after an outage where it stopped.
 */
public final class NarrowbandTable {
  private static final SessionPlan PLAN =
      new SessionPlan(
          LinkClass.NARROWBAND,
          true,
          false,
          false,
          (use, byteCount) -> false,
          ByteBudget.UNLIMITED);

  private final Kernel kernel;
  private final Membership membership;
  private final ProtocolErrorLog errorLog;
  private final Map<Channel, Protocol> protocols;
  private final Modems modems;
  private final Map<Integer, Entry> entriesByPeer = new LinkedHashMap<>();
  private final Set<Entry> unflushed = new LinkedHashSet<>();
  private Runnable stallListener = () -> {};

  NarrowbandTable(
      Kernel kernel,
      Membership membership,
      ProtocolErrorLog errorLog,
      Map<Channel, Protocol> protocols) {
    this.kernel = kernel;
    this.membership = membership;
    this.errorLog = errorLog;
    this.protocols = protocols;
    modems = new Modems(kernel, membership, Entry::new);
    membership.addListener(this::onMemberChanged);
    membership.addEntryListener(this::pollAll);
    membership.addGroupKeyListener(this::pollAll);
  }

  public Modems getModems() {
    return modems;
  }

  /** Returns the link of the session with {@code peerIndex}. */
  public @Nullable StationLink findLink(int peerIndex) {
    Entry entry = entriesByPeer.get(peerIndex);
    return entry == null ? null : entry.link;
  }

  /** Runs {@code listener} whenever a session's link stalls or recovers. */
  public void setStallListener(Runnable listener) {
    stallListener = listener;
  }

  /** Polls every session at the end of this step. It is for news that every peer needs. */
  public void pollAll() {
    entriesByPeer.values().forEach(Entry::requestPoll);
  }

  boolean isFlushNeeded() {
    return !unflushed.isEmpty();
  }

  void flush() {
    for (Entry entry : unflushed.isEmpty() ? List.<Entry>of() : new ArrayList<>(unflushed)) {
      entry.flush();
    }
  }

  private void onMemberChanged(Member member) {
    Entry entry = entriesByPeer.get(member.index());
    Session session = entry == null ? null : entry.connection.getSession();
    RosterEntry withdrawal = session == null ? null : membership.findWithdrawal(session.getPeer());
    if (session != null && withdrawal != null) {
      session.sendRosterEntry(withdrawal);
      session.close();
    }
  }

  /** One link and its connection. */
  private final class Entry implements LinkHandler {
    private final StationLink link;
    private final Connection connection;
    private boolean removed;

    Entry(StationLink link) {
      this.link = link;
      connection =
          new Connection(
              kernel, membership, errorLog, new Link(link, this::requestFlush), frames -> {});
      requestFlush();
    }

    @Override
    public void onMessage(byte[] message, long queuedMicros) {
      connection.getLink().setFrameStampMicros(queuedMicros);
      connection.onFrames(List.of(message), this::openSession);
      requestFlush();
    }

    @Override
    public void onDrained() {
      Session session = connection.getSession();
      if (session != null) {
        session.onFramesHandled();
      }
    }

    @Override
    public void onStallChanged() {
      requestPoll();
      stallListener.run();
    }

    @Override
    public void onClosed() {
      removed = true;
      unflushed.remove(this);
      entriesByPeer.values().remove(this);
      connection.onClosed();
    }

    private void requestFlush() {
      if (!removed) {
        unflushed.add(this);
      }
    }

    private void requestPoll() {
      Session session = connection.getSession();
      if (session != null) {
        session.requestPoll();
      }
    }

    private void flush() {
      if (removed) {
        return;
      } else if (!connection.flush()) {
        onClosed();
      } else if (!connection.isFlushNeeded()) {
        unflushed.remove(this);
      }
    }

    /** A peer with a new link on one channel has restarted. Of two channels, the first stays. */
    private void openSession(Session session) {
      Entry previous = entriesByPeer.get(session.getPeer().index());
      if (previous != null
          && previous.link.getModemIndex() != link.getModemIndex()
          && !previous.link.isStalled()) {
        connection.abort();
        return;
      } else if (previous != null) {
        previous.connection.abort();
        previous.flush();
      }
      entriesByPeer.put(session.getPeer().index(), this);
      link.admitPeer();
      session.open(PLAN, protocols);
    }
  }
}
