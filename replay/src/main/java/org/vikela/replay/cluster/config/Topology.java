package org.vikela.replay.cluster.config;

import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import org.vikela.core.identity.Hashes;
import org.vikela.scenario.DeviceSpec;

/**
 * The machines and replayers of a run, as one machine sees them.
 *
 * @param hosts has no machines in a run on loopback only
 */
public record Topology(HostsFile hosts, int machineIndex, int replayersPerMachine) {
  /** Returns the topology of a run on one machine, with a random secret. */
  public static Topology createLocal(int replayerCount) {
    byte[] secret = new byte[Hashes.SHA256_BYTES];
    new SecureRandom().nextBytes(secret);
    return new Topology(
        new HostsFile(List.of(), HexFormat.of().formatHex(secret)), 0, replayerCount);
  }

  public boolean isLoopbackOnly() {
    return hosts.machines().isEmpty();
  }

  public int getMachineCount() {
    return Math.max(1, hosts.machines().size());
  }

  /** Returns the run-wide index of this machine's first replayer. */
  public int getFirstReplayer() {
    return machineIndex * replayersPerMachine;
  }

  public boolean isLocal(int replayer) {
    return replayer / replayersPerMachine == machineIndex;
  }

  public Placement placeDevices(List<DeviceSpec> devices) {
    return new Placement(devices, getMachineCount(), replayersPerMachine);
  }

  /** Resolves the address that the hosts file gives {@code replayer}. */
  public InetSocketAddress resolveAddress(int replayer) {
    HostsFile.Machine machine = hosts.machines().get(replayer / replayersPerMachine);
    return new InetSocketAddress(
        machine.host(), machine.firstPort() + replayer % replayersPerMachine);
  }
}
