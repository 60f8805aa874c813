package org.vikela.core.session;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.LinkClass;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.TaskRunner;

/**
 * The open metered links, with at most one session for each peer. An event or a step takes time
 * only for the links that it concerns, so that a hub can have thousands.
 */
public final class UplinkTable {
  /** Two sessions with one peer that open within this time come from dials that crossed. */
  private static final long CROSSING_MICROS = 10 * Micros.SECOND;

  /** Decides which uplinks exist, and follows them. */
  public interface Listener {
    /** Returns whether to keep a link that has just opened. */
    boolean onLinkOpened(Uplink uplink);

    /** Returns whether to open a session with the peer that has just authenticated. */
    boolean onAuthenticated(Uplink uplink, Member peer);

    ByteBudget getByteBudget();

    void onStallChanged(Uplink uplink);

    /** Called at the end of each step in which {@code uplink} was active. */
    void onFlushed(Uplink uplink);

    void onClosed(Uplink uplink);
  }

  private final Kernel kernel;
  private final Membership membership;
  private final ProtocolErrorLog errorLog;
  private final Map<Channel, Protocol> protocols;
  private final Map<Long, Uplink> uplinksByLink = new LinkedHashMap<>();
  private final Map<Integer, Uplink> uplinksByPeer = new LinkedHashMap<>();
  private final Set<Uplink> unflushed = new LinkedHashSet<>();
  private @Nullable Listener listener;
  private boolean pollRequested;
  private boolean used;

  UplinkTable(
      Kernel kernel,
      Membership membership,
      ProtocolErrorLog errorLog,
      Map<Channel, Protocol> protocols) {
    this.kernel = kernel;
    this.membership = membership;
    this.errorLog = errorLog;
    this.protocols = protocols;
    membership.addListener(this::onMemberChanged);
    membership.addMoveListener(this::closeAll);
    membership.addSettingsListener(this::pollAll);
    membership.addGroupKeyListener(this::pollAll);
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /** Returns the uplink that has a session with {@code peerIndex}. */
  public @Nullable Uplink findUplink(int peerIndex) {
    return uplinksByPeer.get(peerIndex);
  }

  public int getSessionCount() {
    return uplinksByPeer.size();
  }

  /** Polls every session at the end of this step. It is for news that every peer needs. */
  public void pollAll() {
    pollRequested = true;
  }

  public void closeAll() {
    uplinksByLink.values().forEach(Uplink::close);
  }

  /**
   * Opens the accepted uplinks of one step, and has {@code runner} do the curve operations of its
   * handshakes together, as they would otherwise take most of a hub's time when many devices
   * connect. Returns the events that remain to be handled. Only the device calls this.
   */
  public List<RadioEvent> prepareHandshakes(List<RadioEvent> events, TaskRunner runner) {
    if (events.size() <= 2) {
      return events;
    }
    List<RadioEvent> remaining = new ArrayList<>(events.size());
    List<Runnable> tasks = new ArrayList<>();
    for (RadioEvent event : events) {
      if (event instanceof RadioEvent.UplinkOpened opened && opened.endpoint() == null) {
        onEvent(event);
        continue;
      }
      if (event instanceof RadioEvent.FramesReceived received) {
        withUplink(
            received.linkId(),
            uplink -> uplink.getConnection().prepareHandshake(received.frames(), tasks));
      }
      remaining.add(event);
    }
    runner.runAll(tasks);
    return remaining;
  }

  /** Returns whether a link has opened since the device loaded its state. */
  boolean hasBeenUsed() {
    return used;
  }

  Listener getListener() {
    return Objects.requireNonNull(listener);
  }

  /** Returns false if {@code event} concerns no uplink. */
  boolean onEvent(RadioEvent event) {
    if (event instanceof RadioEvent.UplinkOpened opened) {
      Uplink uplink = new Uplink(kernel, membership, errorLog, this, opened);
      uplinksByLink.put(opened.linkId(), uplink);
      used = true;
      requestFlush(uplink);
      if (!getListener().onLinkOpened(uplink)) {
        uplink.close();
      }
      return true;
    } else if (uplinksByLink.isEmpty()) {
      return false;
    } else if (event instanceof RadioEvent.FramesReceived received) {
      return withUplink(
          received.linkId(),
          uplink -> uplink.onFrames(received.frames(), session -> openSession(uplink, session)));
    } else if (event instanceof RadioEvent.SendCompleted completed) {
      return withUplink(
          completed.linkId(),
          uplink -> {
            uplink.getConnection().onSendCompleted();
            uplink.onProgress();
          });
    } else if (event instanceof RadioEvent.LinkProgressed progressed) {
      return withUplink(progressed.linkId(), Uplink::onProgress);
    }
    return event instanceof RadioEvent.LinkClosed closed
        && withUplink(closed.linkId(), this::remove);
  }

  void requestFlush(Uplink uplink) {
    unflushed.add(uplink);
  }

  boolean isFlushNeeded() {
    return pollRequested || !unflushed.isEmpty();
  }

  void flush() {
    if (pollRequested) {
      pollRequested = false;
      uplinksByPeer
          .values()
          .forEach(uplink -> Objects.requireNonNull(uplink.getSession()).requestPoll());
    }
    while (!unflushed.isEmpty()) {
      Uplink uplink = unflushed.iterator().next();
      flushUplink(uplink);
      unflushed.remove(uplink);
      if (isOpen(uplink) && uplink.getConnection().isFlushNeeded() && !uplink.isFlushDeferred()) {
        unflushed.add(uplink);
      }
    }
  }

  private void flushUplink(Uplink uplink) {
    if (!isOpen(uplink) || uplink.isFlushDeferred()) {
      return;
    }
    if (uplink.flush()) {
      getListener().onFlushed(uplink);
    } else {
      remove(uplink);
    }
  }

  private boolean isOpen(Uplink uplink) {
    return uplinksByLink.containsKey(uplink.getConnection().getLink().getId());
  }

  private void openSession(Uplink uplink, Session session) {
    int peerIndex = session.getPeer().index();
    Uplink previous = uplinksByPeer.get(peerIndex);
    if (!getListener().onAuthenticated(uplink, session.getPeer())
        || (previous != null && !shouldReplace(previous, uplink, peerIndex))) {
      uplink.close();
      return;
    }
    if (previous != null) {
      previous.close();
      flushUplink(previous);
    }
    uplinksByPeer.put(peerIndex, uplink);
    if (uplink.getEndpoint() == null) {
      kernel.submit(new RadioCommand.AdmitLink(session.getLinkId()));
    }
    session.open(
        new SessionPlan(
            LinkClass.METERED,
            true,
            false,
            false,
            (use, byteCount) -> true,
            getListener().getByteBudget()),
        protocols);
  }

  /**
   * A peer that dials again has lost the earlier link, of which this end may not yet know. Of two
   * dials that crossed, both ends keep that of the lower roster index.
   */
  private boolean shouldReplace(Uplink previous, Uplink next, int peerIndex) {
    boolean dialled = next.getEndpoint() != null;
    return dialled == (previous.getEndpoint() != null)
        || next.getOpenedMicros() - previous.getOpenedMicros() > CROSSING_MICROS
        || dialled == (membership.getSelf().index() < peerIndex);
  }

  /**
   * A withdrawn peer is told at once. Routes depend on a peer's village, so a move restarts its
   * session.
   */
  private void onMemberChanged(Member member) {
    Uplink uplink = uplinksByPeer.get(member.index());
    if (uplink != null) {
      Session session = Objects.requireNonNull(uplink.getSession());
      RosterEntry withdrawal = membership.findWithdrawal(session.getPeer());
      if (withdrawal != null) {
        session.sendRosterEntry(withdrawal);
        session.close();
      } else if (member.villageIndex() != session.getPeer().villageIndex()) {
        uplink.close();
      }
    }
    pollAll();
  }

  private void remove(Uplink uplink) {
    uplinksByLink.remove(uplink.getConnection().getLink().getId());
    Session session = uplink.getSession();
    if (session != null) {
      uplinksByPeer.remove(session.getPeer().index(), uplink);
    }
    uplink.onClosed();
    getListener().onClosed(uplink);
  }

  private boolean withUplink(long linkId, Consumer<Uplink> action) {
    Uplink uplink = uplinksByLink.get(linkId);
    if (uplink != null) {
      action.accept(uplink);
    }
    return uplink != null;
  }
}
