package org.vikela.core.uplink;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.session.Session;

/**
 * Which metered peers lead to a destination. A lookup takes constant time for each recipient,
 * whatever the number of sessions. Soft state.
 *
 * <p>A device tells its upstream peers, and a hub the other hubs, of its own interests and those of
 * its downstream peers. A hub passes on none of another hub's, so interests cannot loop among them.
 * A stalled peer leads nowhere but to itself. Of the upstream hubs, one is used at a time.
 */
public final class UplinkRoutes {
  /** The downstream peers that get one change for one interest. Others get it when they resync. */
  private static final int MAX_FAN_OUT = 32;

  /** Follows the changes of routes. */
  public interface Listener {
    /** {@code peer} may now lead to {@code interest}. */
    void onInterestStarted(UplinkPeer peer, Interest interest);

    /** A peer no longer leads to {@code interest}, so another may. */
    void onInterestEnded(Interest interest);

    /** {@code peer} has taken the place of another upstream hub. */
    void onFailover(UplinkPeer peer);
  }

  private final Membership membership;
  private final Map<Integer, UplinkPeer> peersByIndex = new HashMap<>();

  /** The downstream peers that are not stalled. */
  private final Map<Interest, Set<UplinkPeer>> downstreamByInterest = new LinkedHashMap<>();

  /**
   * The downstream peers that reach a device over local links, and whose uplinks may doze. They
   * count only while present, since they hold back the news that a path has ended.
   */
  private final Map<Interest, Set<UplinkPeer>> dozingGateways = new HashMap<>();

  /** The upstream peers and peer hubs, of which there are few. */
  private final List<UplinkPeer> subscribers = new ArrayList<>();

  private final Set<Interest> ownInterests = new LinkedHashSet<>();
  private Set<Integer> hubIndexes = Collections.emptySet();
  private @Nullable UplinkPeer activeHub;
  private @Nullable Listener listener;

  UplinkRoutes(Membership membership) {
    this.membership = membership;
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  public boolean isHub(int deviceIndex) {
    return hubIndexes.contains(deviceIndex);
  }

  public boolean isEmpty() {
    return peersByIndex.isEmpty();
  }

  public @Nullable UplinkPeer findPeer(int deviceIndex) {
    return peersByIndex.get(deviceIndex);
  }

  /** Returns whether a session with an upstream peer is open. */
  public boolean hasUpstream() {
    return subscribers.stream().anyMatch(this::isActiveUpstream);
  }

  /** Returns whether {@code peer} now gets what has no better route. */
  public boolean isActiveUpstream(UplinkPeer peer) {
    return peer.getRole() == UplinkPeer.Role.UPSTREAM
        && (peer.equals(activeHub) || !isHub(peer.getIndex()));
  }

  /** Returns whether another upstream hub could take the place of {@code peer}. */
  public boolean hasStandbyFor(UplinkPeer peer) {
    return peer.equals(activeHub) && subscribers.stream().anyMatch(other -> isStandby(other));
  }

  /** Sets the villages, besides its own, for which this device takes notes from upstream. */
  public void setServedVillages(Collection<Integer> villageIndexes) {
    setOwnInterests(Interest.Kind.VILLAGE, villageIndexes);
  }

  /** Sets the devices that this one reaches now over local links. */
  public void setLiveDevices(Collection<Integer> deviceIndexes) {
    setOwnInterests(Interest.Kind.DEVICE, deviceIndexes);
  }

  /** Returns the reach of the peer of {@code session} toward a device or facility. */
  public Reach findReach(Session session, int destination) {
    UplinkPeer peer = peersByIndex.get(session.getPeer().index());
    return peer == null ? Reach.NONE : findReach(peer, destination);
  }

  public Reach findReach(UplinkPeer peer, int destination) {
    Reach best = Reach.NONE;
    for (int recipient : membership.listRecipients(destination)) {
      Reach reach = findReachToDevice(peer, recipient);
      best = reach.compareTo(best) < 0 ? reach : best;
    }
    return best;
  }

  /** Returns the peers that should get news for {@code destination}. Each has a {@link Reach}. */
  public Set<UplinkPeer> selectPeers(int destination) {
    Set<UplinkPeer> candidates = new LinkedHashSet<>(subscribers);
    for (int recipient : membership.listRecipients(destination)) {
      UplinkPeer direct = peersByIndex.get(recipient);
      if (direct != null) {
        candidates.add(direct);
      }
      Member member =
          direct == null || !direct.isPresent() ? membership.findMember(recipient) : null;
      if (member != null) {
        getDownstream(Interest.ofDozingDevice(recipient)).stream()
            .limit(MAX_FAN_OUT)
            .forEach(candidates::add);
        Set<UplinkPeer> gateways = getDownstream(Interest.ofDevice(recipient));
        (gateways.isEmpty() ? getDownstream(Interest.ofVillage(member.villageIndex())) : gateways)
            .stream().limit(MAX_FAN_OUT).forEach(candidates::add);
      }
    }
    candidates.removeIf(peer -> findReach(peer, destination) == Reach.NONE);
    return candidates;
  }

  private Reach findReachToDevice(UplinkPeer peer, int deviceIndex) {
    UplinkPeer direct = peersByIndex.get(deviceIndex);
    if (peer.equals(direct)) {
      return Reach.RECIPIENT;
    } else if ((direct != null && direct.isPresent())
        || deviceIndex == membership.getSelf().index()) {
      return Reach.NONE;
    }
    Interest device = Interest.ofDevice(deviceIndex);
    if (!getDownstream(device).isEmpty() || findSubscriber(device) != null) {
      return leadsTo(peer, device) ? Reach.LIVE_PATH : Reach.NONE;
    }
    if ((direct == null || direct.isStalled())
        && leadsTo(peer, Interest.ofDozingDevice(deviceIndex))) {
      return Reach.LIVE_PATH;
    }
    Member member = membership.findMember(deviceIndex);
    if (member != null && leadsTo(peer, Interest.ofVillage(member.villageIndex()))) {
      return Reach.VILLAGE;
    }
    return isActiveUpstream(peer) ? Reach.UPSTREAM : Reach.NONE;
  }

  /** Another hub is used only if no downstream peer has {@code interest}. */
  private boolean leadsTo(UplinkPeer peer, Interest interest) {
    Set<UplinkPeer> downstream = getDownstream(interest);
    return downstream.isEmpty() ? peer.equals(findSubscriber(interest)) : downstream.contains(peer);
  }

  private @Nullable UplinkPeer findSubscriber(Interest interest) {
    for (UplinkPeer peer : subscribers) {
      if (!peer.isStalled() && peer.getInterests().contains(interest)) {
        return peer;
      }
    }
    return null;
  }

  private Set<UplinkPeer> getDownstream(Interest interest) {
    Set<UplinkPeer> peers = downstreamByInterest.get(interest);
    if (peers == null && dozingGateways.containsKey(interest)) {
      peers = new LinkedHashSet<>(dozingGateways.get(interest));
      peers.removeIf(peer -> !peer.isPresent());
    }
    return peers == null ? Collections.emptySet() : peers;
  }

  void setHubIndexes(Set<Integer> indexes) {
    hubIndexes = indexes;
    selectActiveHub();
  }

  List<UplinkPeer> getSubscribers() {
    return subscribers;
  }

  void addPeer(UplinkPeer peer) {
    peersByIndex.put(peer.getIndex(), peer);
    if (peer.getRole() == UplinkPeer.Role.DOWNSTREAM) {
      peer.getInterests().forEach(interest -> addDownstream(peer, interest));
      return;
    }
    subscribers.add(peer);
    Stream.concat(ownInterests.stream(), downstreamByInterest.keySet().stream())
        .distinct()
        .forEach(interest -> peer.announceInterest(interest, true));
    peer.sendChanges();
    selectActiveHub();
  }

  /** After a {@code complete} session, nothing waits for another route. */
  void removePeer(UplinkPeer peer, boolean complete) {
    peersByIndex.remove(peer.getIndex());
    subscribers.remove(peer);
    selectActiveHub();
    peer.getInterests().forEach(interest -> removeDownstream(peer, interest));
    if (!complete || peer.getRole() != UplinkPeer.Role.DOWNSTREAM) {
      peer.getInterests().forEach(getListener()::onInterestEnded);
    }
  }

  void onStallChanged(UplinkPeer peer) {
    selectActiveHub();
    for (Interest interest : peer.getInterests()) {
      if (peer.isStalled()) {
        onInterestEnded(peer, interest);
      } else {
        onInterestStarted(peer, interest);
      }
    }
  }

  void onInterestStarted(UplinkPeer peer, Interest interest) {
    if (peer.getRole() == UplinkPeer.Role.DOWNSTREAM && !peer.isStalled()) {
      addDownstream(peer, interest);
    }
    getListener().onInterestStarted(peer, interest);
  }

  void onInterestEnded(UplinkPeer peer, Interest interest) {
    removeDownstream(peer, interest);
    getListener().onInterestEnded(interest);
  }

  void addDownstream(UplinkPeer peer, Interest interest) {
    if (interest.kind() == Interest.Kind.DEVICE && peer.getUplink().isDozingAllowed()) {
      dozingGateways.computeIfAbsent(interest, absent -> new LinkedHashSet<>(2)).add(peer);
      return;
    }
    if (!isServed(interest)) {
      announceInterest(interest, true);
    }
    downstreamByInterest.computeIfAbsent(interest, absent -> new LinkedHashSet<>(2)).add(peer);
  }

  void removeDownstream(UplinkPeer peer, Interest interest) {
    Set<UplinkPeer> gateways = dozingGateways.get(interest);
    if (gateways != null && gateways.remove(peer) && gateways.isEmpty()) {
      dozingGateways.remove(interest);
    }
    Set<UplinkPeer> peers = downstreamByInterest.get(interest);
    if (peers != null && peers.remove(peer) && peers.isEmpty()) {
      downstreamByInterest.remove(interest);
      if (!isServed(interest)) {
        announceInterest(interest, false);
      }
    }
  }

  private void setOwnInterests(Interest.Kind kind, Collection<Integer> indexes) {
    Set<Interest> next = new LinkedHashSet<>();
    indexes.forEach(index -> next.add(new Interest(kind, index)));
    for (Interest interest : new ArrayList<>(ownInterests)) {
      if (interest.kind() == kind && !next.contains(interest)) {
        ownInterests.remove(interest);
        if (!isServed(interest)) {
          announceInterest(interest, false);
        }
      }
    }
    for (Interest interest : next) {
      if (!isServed(interest)) {
        announceInterest(interest, true);
      }
      ownInterests.add(interest);
    }
  }

  private boolean isServed(Interest interest) {
    return ownInterests.contains(interest) || downstreamByInterest.containsKey(interest);
  }

  private void announceInterest(Interest interest, boolean started) {
    subscribers.forEach(peer -> peer.announceInterest(interest, started));
  }

  /** Keeps the active hub while it answers, or while no other does. */
  private void selectActiveHub() {
    if (activeHub != null && !subscribers.contains(activeHub)) {
      activeHub = null;
    }
    if (activeHub == null || activeHub.isStalled()) {
      UplinkPeer standby = subscribers.stream().filter(this::isStandby).findFirst().orElse(null);
      if (standby != null) {
        activeHub = standby;
        getListener().onFailover(standby);
      }
    }
  }

  private boolean isStandby(UplinkPeer peer) {
    return peer.getRole() == UplinkPeer.Role.UPSTREAM
        && isHub(peer.getIndex())
        && !peer.isStalled()
        && !peer.equals(activeHub);
  }

  private Listener getListener() {
    return Objects.requireNonNull(listener);
  }
}
