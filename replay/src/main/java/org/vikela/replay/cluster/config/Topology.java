package org.vikela.replay.cluster.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.vikela.core.identity.Hashes;
import org.vikela.scenario.DeviceSpec;

/**
 * The machines and replayers of a run, as one machine sees them.
 *
 * @param hosts has no machines in a run on loopback only
 * @param bindAddress the IP address on which replayers listen, or empty for all interfaces
 * @param weights each machine's relative share of the devices, or empty if all are equal
 */
public record Topology(
    HostsFile hosts,
    int machineIndex,
    int replayersPerMachine,
    String bindAddress,
    List<Integer> weights) {

  /** Creates a topology of equal machines. */
  public Topology(HostsFile hosts, int machineIndex, int replayersPerMachine, String bindAddress) {
    this(hosts, machineIndex, replayersPerMachine, bindAddress, List.of());
  }

  public Topology withWeights(List<Integer> machineWeights) {
    return new Topology(hosts, machineIndex, replayersPerMachine, bindAddress, machineWeights);
  }

  /** Returns the topology of a run on one machine, with a random secret. */
  public static Topology createLocal(int replayerCount) {
    byte[] secret = new byte[Hashes.SHA256_BYTES];
    new SecureRandom().nextBytes(secret);
    return new Topology(
        new HostsFile(List.of(), HexFormat.of().formatHex(secret)),
        0,
        replayerCount,
        InetAddress.getLoopbackAddress().getHostAddress());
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
    return getMachine(replayer) == machineIndex;
  }

  public int getMachine(int replayer) {
    return replayer / replayersPerMachine;
  }

  /** Names the machine of {@code replayer}, which is in the hosts file, for a log. */
  public String describeMachine(int replayer) {
    HostsFile.Machine machine = hosts.machines().get(getMachine(replayer));
    return "machine "
        + getMachine(replayer)
        + " ("
        + machine.host()
        + ":"
        + machine.firstPort()
        + ")";
  }

  /** Returns the address on which the local {@code replayer} listens; port 0 is any free one. */
  public InetSocketAddress resolveListeningAddress(int replayer) {
    int port =
        isLoopbackOnly()
            ? 0
            : hosts.machines().get(machineIndex).firstPort() + replayer % replayersPerMachine;
    return bindAddress.isEmpty()
        ? new InetSocketAddress(port)
        : new InetSocketAddress(bindAddress, port);
  }

  /** Returns the address at which this machine's processes reach its replayer on {@code port}. */
  public InetSocketAddress resolveLocalAddress(int port) {
    return bindAddress.isEmpty()
        ? new InetSocketAddress(InetAddress.getLoopbackAddress(), port)
        : new InetSocketAddress(bindAddress, port);
  }

  public Placement placeDevices(List<DeviceSpec> devices) {
    return new Placement(
        devices,
        weights.isEmpty() ? Collections.nCopies(getMachineCount(), 1) : weights,
        replayersPerMachine);
  }

  /** Resolves the address that the hosts file gives {@code replayer}. */
  public InetSocketAddress resolveAddress(int replayer) {
    HostsFile.Machine machine = hosts.machines().get(replayer / replayersPerMachine);
    return new InetSocketAddress(
        machine.host(), machine.firstPort() + replayer % replayersPerMachine);
  }
}
