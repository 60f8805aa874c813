package org.vikela.core.uplink;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.identity.Hub;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.session.ByteBudget;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Session;
import org.vikela.core.session.Sessions;
import org.vikela.core.session.Uplink;
import org.vikela.core.session.UplinkTable;

/** A device's metered links: it dials and accepts them, and knows where each leads. */
public final class Uplinks implements UplinkTable.Listener {
  /** A name lookup and a few packets that open no connection. */
  private static final long FAILED_DIAL_BYTES = 300;

  /**
   * What a session may move before it is closed for having no urgent note, once polls have stopped.
   */
  private static final long MAX_OPENING_BYTES = 32 << 10;

  private final Membership membership;
  private final UplinkTable table;
  private final UplinkRoutes routes;
  private final DataUsage usage;
  private final DataBudget budget;
  private final UplinkDialer dialer;
  private final List<Consumer<Session>> sessionListeners = new ArrayList<>();

  /**
   * A withdrawn handset's probe stays open while it brings the entries before its reinstatement.
   */
  private boolean wasWithdrawn;

  public Uplinks(Kernel kernel, Membership membership, Sessions sessions, Discovery discovery) {
    this.membership = membership;
    wasWithdrawn = membership.isWithdrawn();
    table = sessions.getUplinks();
    routes = new UplinkRoutes(membership);
    usage = new DataUsage(kernel);
    budget = new DataBudget(membership, usage);
    dialer =
        new UplinkDialer(
            kernel, membership, discovery, routes, budget, sessions::getUplinkRetryMicros);
    table.setListener(this);
    sessions.register(Channel.UPLINK, this::openConversation);
    membership.addSettingsListener(this::updateHubs);
    membership.addSettingsListener(this::onLimitChanged);
    membership.addListener(this::onMemberChanged);
    updateHubs();
  }

  public UplinkRoutes getRoutes() {
    return routes;
  }

  public UplinkStatus getStatus() {
    return new UplinkStatus(
        dialer.hasTargets(),
        dialer.isNetworkAvailable(),
        budget.isBilled(),
        routes.getSubscribers().stream()
            .filter(peer -> !peer.isStalled())
            .map(UplinkPeer::getMember)
            .collect(Collectors.toList()),
        table.getSessionCount(),
        usage.getWindowBytes(),
        budget.getLimitBytes(),
        DataBudget.BYTES_PER_MEGABYTE * membership.getSettings().dataBudgetMegabytes(),
        usage.findLimitMegabytes() != null,
        budget.getAllowance());
  }

  /**
   * Sets this device's limit on billed networks for 30 days. With 0 it uses none, and with null the
   * programme's limit applies.
   *
   * @throws RequestRejectedException if {@code megabytes} is out of range
   */
  public void setDataBudget(@Nullable Long megabytes) {
    if (megabytes != null
        && (megabytes < 0 || megabytes > ProgramSettings.MAX_DATA_BUDGET_MEGABYTES)) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.INVALID,
          "megabytes must be from 0 to "
              + ProgramSettings.MAX_DATA_BUDGET_MEGABYTES
              + ", got "
              + megabytes);
    }
    usage.setLimitMegabytes(megabytes == null ? null : megabytes.intValue());
    onLimitChanged();
  }

  /** Calls {@code listener} when a session with an upstream peer opens, before it sends notes. */
  public void addSessionListener(Consumer<Session> listener) {
    sessionListeners.add(listener);
  }

  /**
   * Returns whether a metered session is open, or the last dial on this network succeeded and the
   * budget allows another.
   */
  public boolean isOnline() {
    return !routes.isEmpty()
        || (dialer.isNetworkWorking() && budget.allowsUse(EnergyUse.URGENT_NOTES));
  }

  /** Returns whether the budget keeps attachments, and perhaps notes, off this network. */
  public boolean isRestricted() {
    return !budget.allowsUse(EnergyUse.REQUESTED_FILES);
  }

  /** Returns whether this device has a hub or another endpoint to dial. */
  public boolean canDial() {
    return dialer.hasTargets();
  }

  /** Returns whether the sessions that this device dials stay open while they are idle. */
  public boolean isPersistent() {
    return dialer.isPersistent();
  }

  /** Asks for a session with an upstream peer, unless an open one completes first. */
  public void requestSession(UplinkNeed need) {
    dialer.addNeed(need);
  }

  /** Handles a radio event. Only the device calls this. */
  public void onEvent(RadioEvent event) {
    if (event instanceof RadioEvent.NetworkChanged changed) {
      dialer.onNetworkChanged(changed.available());
      budget.setBilled(changed.billed());
    } else if (event instanceof RadioEvent.UplinkFailed failed) {
      budget.chargeBytes(FAILED_DIAL_BYTES);
      dialer.onDialFailed(failed.endpoint());
    }
  }

  @Override
  public boolean onLinkOpened(Uplink uplink) {
    return (uplink.getEndpoint() == null || dialer.onLinkOpened(uplink))
        && (!membership.isWithdrawn()
            || (uplink.getEndpoint() != null && membership.mayBeReinstated()));
  }

  @Override
  public boolean onAuthenticated(Uplink uplink, Member peer) {
    return uplink.getEndpoint() == null || dialer.onAuthenticated(uplink, peer);
  }

  @Override
  public ByteBudget getByteBudget() {
    return budget;
  }

  @Override
  public void onStallChanged(Uplink uplink) {
    Session session = uplink.getSession();
    UplinkPeer peer = session == null ? null : routes.findPeer(session.getPeer().index());
    if (peer != null && peer.getUplink().equals(uplink)) {
      routes.onStallChanged(peer);
    }
    if (uplink.getEndpoint() != null) {
      dialer.onStallChanged(uplink);
    }
  }

  @Override
  public void onFlushed(Uplink uplink) {
    budget.chargeBytes(uplink.takeByteCount());
    if (uplink.getEndpoint() != null) {
      dialer.onFlushed(uplink);
    }
    Session session = uplink.getSession();
    // The peer's roster, catalog and rumors cannot be refused.
    if (!budget.allowsUse(EnergyUse.URGENT_NOTES)
        || (!budget.allowsPolls()
            && session != null
            && !session.hasUrgentWork()
            && uplink.getByteCount() > MAX_OPENING_BYTES)) {
      uplink.close();
    }
  }

  @Override
  public void onClosed(Uplink uplink) {
    budget.chargeBytes(uplink.takeByteCount());
    dialer.onClosed(uplink);
  }

  private Conversation openConversation(Session session) {
    int peerIndex = session.getPeer().index();
    UplinkPeer.Role role =
        dialer.isTarget(peerIndex) ? UplinkPeer.Role.UPSTREAM : UplinkPeer.Role.DOWNSTREAM;
    Uplink uplink = Objects.requireNonNull(table.findUplink(peerIndex));
    if (routes.isHub(peerIndex) && routes.isHub(membership.getSelf().index())) {
      role = UplinkPeer.Role.PEER_HUB;
    } else if (role == UplinkPeer.Role.UPSTREAM) {
      sessionListeners.forEach(listener -> listener.accept(session));
    }
    UplinkPeer peer = new UplinkPeer(routes, uplink, session, role);
    if (uplink.getEndpoint() != null && !dialer.isPersistent()) {
      peer.announceDozing();
    }
    routes.addPeer(peer);
    if (uplink.getEndpoint() != null) {
      dialer.requestUpdate();
    }
    return peer;
  }

  private void onLimitChanged() {
    if (!budget.allowsUse(EnergyUse.URGENT_NOTES)) {
      table.closeAll();
    }
    dialer.requestUpdate();
  }

  private void onMemberChanged(Member member) {
    if (membership.isWithdrawn() && !(wasWithdrawn && membership.mayBeReinstated())) {
      table.closeAll();
    }
    wasWithdrawn = membership.isWithdrawn();
    if (member.index() == membership.getSelf().index()
        || membership.getSettings().hubs().stream()
            .anyMatch(hub -> hub.deviceIndex() == member.index())) {
      updateHubs();
    }
  }

  private void updateHubs() {
    List<Hub> hubs = membership.getRoster().listHubs();
    routes.setHubIndexes(hubs.stream().map(Hub::deviceIndex).collect(Collectors.toSet()));
    dialer.setHubs(hubs);
  }
}
