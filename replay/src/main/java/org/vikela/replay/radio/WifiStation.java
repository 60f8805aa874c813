package org.vikela.replay.radio;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Bearer;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.replay.state.RadioState;

/** A radio's membership of a Wi-Fi group, as its owner or as a client. */
final class WifiStation {
  private final RadioContext context;
  private final Radio radio;

  /** On an owner, the clients that have joined or are joining. */
  private final List<WifiStation> clients = new ArrayList<>(0);

  /** Not null while the Wi-Fi radio draws power. */
  private RadioState.@Nullable Group group;

  /** This station on an owner; null on a client whose owner is unreachable. */
  private @Nullable WifiStation owner;

  private boolean ready;

  WifiStation(RadioContext context, Radio radio) {
    this.context = context;
    this.radio = radio;
  }

  RadioState.@Nullable Group exportState() {
    return group;
  }

  /** Resumes a membership at the start of a stay. */
  void restoreGroup(RadioState.Group saved) {
    group = saved;
    if (saved.ownerLinkId() == 0) {
      owner = this;
      ready = saved.readyMicros() < context.getNowMicros();
      if (!ready) {
        startGroup(saved, this::finishCreation);
      }
    }
  }

  double getIdleWatts() {
    return group == null ? 0 : context.getWifi().idleWatts();
  }

  int getChannel() {
    return Objects.requireNonNull(group).channel();
  }

  /** Returns the owner that relays frames to {@code other}, or null if either is the owner. */
  @Nullable Radio findRelay(WifiStation other) {
    return owner == null || owner == this || owner == other ? null : owner.radio;
  }

  boolean sharesGroup(WifiStation other) {
    return ready && other.ready && owner == other.owner;
  }

  void createGroup(int channel) {
    RadioProfile.Wifi wifi = context.getWifi();
    if (channel < 0 || channel >= wifi.channelCount()) {
      throw new IllegalStateException(
          "device %d selected channel %d, but channelCount is %d"
              .formatted(radio.address, channel, wifi.channelCount()));
    }
    leaveGroup();
    if (radio.isOn()) {
      owner = this;
      startGroup(
          new RadioState.Group(channel, 0, context.getNowMicros() + wifi.createMicros()),
          this::finishCreation);
    }
  }

  /** Joins the group of the peer of {@code link}. A join that cannot succeed costs the same. */
  void joinGroup(LinkEnd link) {
    RadioProfile.Wifi wifi = context.getWifi();
    leaveGroup();
    if (!radio.links.contains(link)) {
      return;
    }
    WifiStation peer = link.isConnected() ? link.getPeer().radio.station : null;
    int channel = 0;
    if (peer != null
        && peer.owner == peer
        && peer.ready
        && peer.clients.size() < wifi.maxClients()) {
      owner = peer;
      peer.clients.add(this);
      channel = peer.getChannel();
    }
    radio.chargeTransfer(wifi.joinJoules());
    startGroup(
        new RadioState.Group(channel, link.linkId, context.getNowMicros() + wifi.joinMicros()),
        () -> finishJoin(link));
  }

  /** Leaves the group, which ends if this station owns it. */
  void leaveGroup() {
    if (group == null) {
      return;
    }
    group = null;
    for (WifiStation client : List.copyOf(clients)) {
      if (client.ready) {
        client.leaveGroup();
      } else {
        client.disconnectOwner();
      }
    }
    disconnectOwner();
    radio.updateLoad();
  }

  /** Returns whether this station is a client that joined through {@code link}. */
  boolean isClientThrough(LinkEnd link) {
    return group != null && group.ownerLinkId() == link.linkId;
  }

  /** Stops carrying frames. The idle power continues until the group is left. */
  void disconnectOwner() {
    if (owner != null) {
      owner.clients.remove(this);
    }
    owner = null;
    ready = false;
    updateBearers();
  }

  private void startGroup(RadioState.Group next, Runnable onReady) {
    group = next;
    radio.updateLoad();
    radio.scheduleAction(
        next.readyMicros(),
        () -> {
          if (next.equals(group) && !ready) {
            onReady.run();
          }
        });
  }

  private void finishCreation() {
    ready = true;
    radio.deliverEvent(context.getNowMicros(), new RadioEvent.GroupCreated());
  }

  private void finishJoin(LinkEnd link) {
    if (owner == null) {
      leaveGroup();
      link.reportEvent(
          context.getNowMicros(), new RadioEvent.BearerChanged(link.linkId, Bearer.BASE));
    } else {
      ready = true;
      updateBearers();
    }
  }

  private void updateBearers() {
    List.copyOf(radio.links).forEach(LinkEnd::updateBearer);
  }
}
