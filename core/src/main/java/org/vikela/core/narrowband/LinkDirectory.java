package org.vikela.core.narrowband;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.ModemProfile;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Finds the stations of one channel, and keeps a link to each. A station has a random id until its
 * process ends, so no frame names a device. It beacons often at first and then seldom, and invites
 * each station whose beacon is new to it.
 */
final class LinkDirectory {
  private static final int MAX_STATION_COUNT = 64;
  private static final long MIN_BEACON_MICROS = 10 * Micros.SECOND;
  private static final long MAX_BEACON_MICROS = 15 * Micros.MINUTE;

  /** Beacons take at most this share of the permitted airtime once they have slowed down. */
  private static final double BEACON_SHARE = 0.01;

  private static final int BEACON_BYTES = 16;

  /** A link whose peer has missed this many beacons is stalled. */
  private static final int STALL_BEACON_COUNT = 5;

  private static final long MAX_SILENCE_MICROS = 7 * Micros.DAY;

  /** The delay before a closed link is replaced. It doubles while links end soon after opening. */
  private static final long MIN_REOPEN_MICROS = Micros.MINUTE;

  private static final long MAX_REOPEN_MICROS = 6 * Micros.HOUR;

  /** What is known of another station. */
  private static final class Peer {
    private StationLink link;
    private long beaconCount;
    private long reopenMicros;
    private long reopenDelayMicros;

    Peer(StationLink link) {
      this.link = link;
    }
  }

  private final Kernel kernel;
  private final DeviceClock clock;
  private final int modemIndex;
  private final ModemProfile profile;
  private final FrameAuthenticator authenticator;
  private final LinkHandler.Factory handlers;
  private final int ownId;
  private final long maxBeaconMicros;
  private final Map<Integer, Peer> peersById = new LinkedHashMap<>();
  private long beaconCount;
  private long beaconIntervalMicros = MIN_BEACON_MICROS;
  private long nextBeaconMicros;

  LinkDirectory(
      Kernel kernel,
      int modemIndex,
      ModemProfile profile,
      FrameAuthenticator authenticator,
      LinkHandler.Factory handlers) {
    this.kernel = kernel;
    this.modemIndex = modemIndex;
    this.profile = profile;
    this.authenticator = authenticator;
    this.handlers = handlers;
    clock = kernel.getClock();
    ownId = new ByteReader(kernel.getEntropy().nextBytes(Integer.BYTES)).readInt();
    double beaconMicros = (double) profile.getAirtimeMicros(BEACON_BYTES);
    maxBeaconMicros =
        Math.max(MAX_BEACON_MICROS, (long) (beaconMicros / (BEACON_SHARE * profile.dutyCycle())));
    nextBeaconMicros = clock.getMonotonicMicros() + kernel.getRandom().nextLong(MIN_BEACON_MICROS);
  }

  /** Returns a new list of the links that are not closed. */
  List<StationLink> listLinks() {
    List<StationLink> links = new ArrayList<>();
    for (Peer peer : peersById.values()) {
      if (!peer.link.isClosed()) {
        links.add(peer.link);
      }
    }
    return links;
  }

  long getNextBeaconMicros() {
    return nextBeaconMicros;
  }

  /** Returns the next beacon, and stalls or ends the links whose peers have been silent. */
  byte[] takeBeacon() {
    beaconIntervalMicros = Math.min(maxBeaconMicros, beaconIntervalMicros * 3 / 2);
    nextBeaconMicros =
        clock.getMonotonicMicros()
            + beaconIntervalMicros / 2
            + kernel.getRandom().nextLong(beaconIntervalMicros);
    for (StationLink link : listLinks()) {
      if (link.getSilenceMicros() > MAX_SILENCE_MICROS) {
        link.abort();
      } else if (link.getSilenceMicros() > STALL_BEACON_COUNT * maxBeaconMicros) {
        link.setStalled(true);
      }
    }
    ByteWriter content = new ByteWriter().writeByte(FrameType.BEACON.encodeFirstByte(0));
    return authenticator.sealFrame(
        content.writeInt(ownId).writeVarint(++beaconCount),
        FrameAuthenticator.NO_CONTEXT,
        profile.minFrameBytes());
  }

  void onBeacon(ByteReader content) {
    int peerId = content.readInt();
    long count = content.readVarint();
    Peer peer = peersById.get(peerId);
    if (peer == null && peerId != ownId) {
      peer = createLink(peerId, 1);
    }
    if (peer != null && count > peer.beaconCount) {
      peer.beaconCount = count;
      peer.link.recordBeacon();
      reopenIfDue(peer);
    }
  }

  /** Returns the link that must answer an invitation, or null if that is old or for another. */
  @Nullable StationLink onInvite(ByteReader content) {
    int peerId = content.readInt();
    int invitedId = content.readInt();
    int generation = content.readBounded(Integer.MAX_VALUE);
    if (invitedId != ownId || peerId == ownId) {
      return null;
    }
    Peer peer = peersById.get(peerId);
    if (peer == null || generation > peer.link.getGeneration()) {
      peer = createLink(peerId, generation);
    }
    if (peer == null || generation < peer.link.getGeneration() || peer.link.isClosed()) {
      return null;
    } else if (peer.link.isInviting()) {
      peer.link.open(handlers);
    }
    return peer.link;
  }

  /** Returns the link of which {@code frame} is a new frame. That link may be closed. */
  @Nullable StationLink claimFrame(byte[] frame) {
    for (Peer peer : peersById.values()) {
      StationLink link = peer.link;
      if (link.claimFrame(frame)) {
        if (link.isInviting()) {
          link.open(handlers);
        }
        reopenIfDue(peer);
        return link;
      }
    }
    return null;
  }

  private void reopenIfDue(Peer peer) {
    if (peer.link.isClosed() && clock.getMonotonicMicros() >= peer.reopenMicros) {
      createLink(peer.link.getPeerId(), peer.link.getGeneration() + 1);
    }
  }

  /** Replaces any link with {@code peerId}. Returns null if there is no room for that station. */
  private @Nullable Peer createLink(int peerId, long generation) {
    Peer peer = peersById.get(peerId);
    if (peer == null && peersById.size() >= MAX_STATION_COUNT && !evictStation()) {
      return null;
    }
    StationLink link =
        new StationLink(clock, profile, authenticator, modemIndex, ownId, peerId, generation);
    if (peer == null) {
      peer = new Peer(link);
      peersById.put(peerId, peer);
    } else {
      peer.link.abort();
      peer.link = link;
    }
    long nowMicros = clock.getMonotonicMicros();
    peer.reopenDelayMicros =
        peer.reopenDelayMicros == 0 || nowMicros - peer.reopenMicros > MAX_REOPEN_MICROS
            ? MIN_REOPEN_MICROS
            : Math.min(MAX_REOPEN_MICROS, 2 * peer.reopenDelayMicros);
    peer.reopenMicros = nowMicros + peer.reopenDelayMicros;
    return peer;
  }

  /** Forgets the longest silent station that has no working session. */
  private boolean evictStation() {
    StationLink evicted =
        peersById.values().stream()
            .map(peer -> peer.link)
            .filter(link -> !link.isAdmitted() || !link.hasHandler() || link.isStalled())
            .max(Comparator.comparingLong(StationLink::getSilenceMicros))
            .orElse(null);
    if (evicted != null) {
      evicted.abort();
      peersById.remove(evicted.getPeerId());
    }
    return evicted != null;
  }
}
