package org.vikela.core;

import java.util.List;
import java.util.stream.Collectors;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.discovery.ListeningStatus;
import org.vikela.core.discovery.Neighbor;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.DamageLog;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.narrowband.GatewayStatus;
import org.vikela.core.platform.Reading;
import org.vikela.core.session.ProtocolErrorLog;

/** What an app may read about its device. */
public final class DeviceStatus {
  /** What the energy that is left until the next charge pays for. */
  public enum BatteryState {
    NORMAL,
    NOTES_ONLY,
    URGENT_ONLY,
    EMPTY
  }

  /** A contact that has not ended, from its first to its latest sighting in monotonic time. */
  public record OpenContact(int memberIndex, long startMicros, long endMicros) {}

  private final Features features;

  DeviceStatus(Features features) {
    this.features = features;
  }

  public DeviceSettings getSettings() {
    return features.kernel().getSettings();
  }

  /** Returns the clocks and battery as of the current call. */
  public Reading getReading() {
    return features.kernel().getClock().getReading();
  }

  /** Returns a number that increases whenever the device is fenced or replaced. */
  public long getIncarnation() {
    return features.kernel().getIncarnation();
  }

  /** Returns a number that is drawn at random whenever the device loads its state. */
  public long getEpoch() {
    return features.kernel().getEpoch();
  }

  /** Returns whether the last load found an old or empty disk. */
  public boolean isFencedAtBoot() {
    return features.kernel().isFencedAtBoot();
  }

  /** Returns whether peers have met another running copy of this device. */
  public boolean isCloneDetected() {
    return features.witnesses().isCloneDetected();
  }

  public long getCommitCount() {
    return features.kernel().getCommitNumber();
  }

  public long getFreeBytes() {
    return features.kernel().getTransaction().getFreeBytes();
  }

  /** Returns whether every committed deletion is erased, after another attempt if one is not. */
  public boolean finishErasure() {
    return features.kernel().getTransaction().finishErasure();
  }

  public DamageLog getDamageLog() {
    return new DamageLog(features.kernel());
  }

  public ProtocolErrorLog getErrorLog() {
    return features.sessions().getErrorLog();
  }

  public ListeningStatus getListening() {
    return features.discovery().getStatus();
  }

  public BatteryState getBatteryState() {
    Discovery discovery = features.discovery();
    if (discovery.hasSpareEnergy(EnergyUse.REQUESTED_FILES)) {
      return BatteryState.NORMAL;
    }
    if (discovery.hasSpareEnergy(EnergyUse.ROUTINE_NOTES)) {
      return BatteryState.NOTES_ONLY;
    }
    return discovery.hasSpareEnergy(EnergyUse.URGENT_NOTES)
        ? BatteryState.URGENT_ONLY
        : BatteryState.EMPTY;
  }

  /** Returns each narrowband modem that the host has reported, present or not. */
  public List<GatewayStatus> listGateways() {
    return features.messages().listGatewayStatuses();
  }

  public int getLinkCount() {
    return features.sessions().getLinkCount();
  }

  /** Returns the devices that are in a session, or were heard in the last minute at most. */
  public List<Member> listNeighbors() {
    return features.sessions().getNeighborhood().listNearby().stream()
        .map(Neighbor::getMember)
        .collect(Collectors.toList());
  }

  public List<OpenContact> listContacts() {
    long nowMicros = getReading().monotonicMicros();
    return features.sessions().getNeighborhood().getNeighbors().stream()
        .map(
            neighbor ->
                new OpenContact(
                    neighbor.getMemberIndex(),
                    neighbor.getFirstSeenMicros(),
                    neighbor.isInSession() ? nowMicros : neighbor.getLastSeenMicros()))
        .collect(Collectors.toList());
  }

  Features getFeatures() {
    return features;
  }
}
