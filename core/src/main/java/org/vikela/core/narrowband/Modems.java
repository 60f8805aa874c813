package org.vikela.core.narrowband;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.ModemProfile;
import org.vikela.core.platform.RadioEvent;

/** A device's narrowband modems, each of which is a {@link Station} on a channel of its own. */
public final class Modems {
  private static final byte[] KEY_PURPOSE = "narrowband frame key".getBytes(StandardCharsets.UTF_8);

  private final Kernel kernel;
  private final Membership membership;
  private final LinkHandler.Factory handlers;
  private final Map<Integer, Station> stations = new TreeMap<>();
  private final Set<Integer> reportedIndexes = new TreeSet<>();

  public Modems(Kernel kernel, Membership membership, LinkHandler.Factory handlers) {
    this.kernel = kernel;
    this.membership = membership;
    this.handlers = handlers;
  }

  public boolean hasModem() {
    return !stations.isEmpty();
  }

  /**
   * Returns the modems that the host has reported since the device loaded its state. {@code
   * linkLister} gets the index of each.
   */
  public List<GatewayStatus> listStatuses(IntFunction<List<GatewayStatus.Link>> linkLister) {
    List<GatewayStatus> statuses = new ArrayList<>();
    for (int index : reportedIndexes) {
      Station station = stations.get(index);
      statuses.add(
          station == null
              ? new GatewayStatus(index, false, null, 0, Collections.emptyList())
              : new GatewayStatus(
                  index,
                  station.isConnected(),
                  station.getProfile(),
                  station.getLoad(),
                  linkLister.apply(index)));
    }
    return statuses;
  }

  /** Returns false if {@code event} concerns no modem. */
  public boolean onEvent(RadioEvent event) {
    if (event instanceof RadioEvent.FrameHeard heard) {
      Station station = stations.get(heard.modemIndex());
      if (station != null) {
        station.onFrameHeard(heard.bytes());
      }
    } else if (event instanceof RadioEvent.FrameTransmitted transmitted) {
      Station station = stations.get(transmitted.modemIndex());
      if (station != null) {
        station.onFrameTransmitted();
      }
    } else if (event instanceof RadioEvent.ModemChanged changed) {
      onModemChanged(changed);
    } else {
      return false;
    }
    return true;
  }

  /** Starts the transmissions of this step. A withdrawn handset falls silent. */
  public void flush() {
    if (stations.isEmpty()) {
      return;
    } else if (membership.isWithdrawn()) {
      stations.values().forEach(Station::close);
      stations.clear();
    }
    stations.values().forEach(Station::flush);
  }

  static FrameAuthenticator createAuthenticator(Membership membership) {
    byte[] zeros = new byte[FrameAuthenticator.KEY_BYTES];
    return new FrameAuthenticator(membership.getGroupCipher().applyKeyStream(KEY_PURPOSE, zeros));
  }

  private void onModemChanged(RadioEvent.ModemChanged changed) {
    reportedIndexes.add(changed.modemIndex());
    ModemProfile profile = changed.profile();
    Station station = stations.get(changed.modemIndex());
    if (station != null && (profile == null || profile.equals(station.getProfile()))) {
      station.setConnected(profile != null);
    } else if (profile != null) {
      if (station != null) {
        station.close();
      }
      stations.put(
          changed.modemIndex(),
          new Station(
              kernel, changed.modemIndex(), profile, createAuthenticator(membership), handlers));
    }
  }
}
