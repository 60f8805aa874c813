package org.vikela.replay.cluster.protocol;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.cluster.config.ClusterConfig;
import org.vikela.replay.cluster.transport.Authenticator;
import org.vikela.replay.cluster.transport.Transport;
import org.vikela.replay.cluster.usage.ReplayerStatus;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.Handover;
import org.vikela.replay.uplink.Grant;
import org.vikela.replay.uplink.GroupReport;
import org.vikela.replay.uplink.Promise;

/** A message on a replayer's TCP connections. Each connection begins with a hello. */
public sealed interface Message {
  /** Returns the transport of a process of the run, which reports each kind of rejection once. */
  static Transport<Message> createTransport(ClusterConfig config, long spinNanos) {
    Set<String> reported = ConcurrentHashMap.newKeySet();
    return new Transport<>(
        Message.class,
        new Authenticator(config.topology().hosts().secret(), config.fingerprint().toString()),
        config.timing().failureTimeoutMillis(),
        spinNanos,
        reason -> {
          if (reported.add(reason)) {
            System.err.println("vikela: rejected a connection: " + reason);
          }
        });
  }

  /** Requests for distinct devices: from an arbiter to their home, or from there to their host. */
  record Step(long id, List<HandsetRequest> requests) implements Message {}

  /** The replies to the {@link Step} with this {@code id}, in its order. */
  record StepReply(long id, List<HandsetReply> replies) implements Message {}

  /** A device host's first message, on the connection of the shard of {@code device}. */
  record HostHello(int device, long pid) implements Message {}

  /** The answer to {@link HostHello}. A {@code counterFloor} above 0 fences an empty store. */
  record HostWelcome(long pid, long counterFloor) implements Message {}

  /**
   * A host asks for a step of {@code device}, which has HTTP calls up to {@code ticket} queued: at
   * the present, or if {@code expedited} at the device's own time.
   *
   * @param mayWrite false if the calls that this message adds only read
   */
  record CallsQueued(int device, long ticket, boolean expedited, boolean mayWrite)
      implements Message {}

  /**
   * The calls up to {@code ticket} run in the first step at or after {@code timeMicros}.
   *
   * @param earliestMicros the time of the scenario's latest disk operation, which no expedited call
   *     may precede
   */
  record CallsScheduled(int device, long ticket, long timeMicros, long earliestMicros)
      implements Message {}

  /**
   * No step has come for expedited calls, as when the device's encounter waits for a lagging one.
   *
   * @param bootRequired whether the device has had no request since its host started
   */
  record CallsOverdue(int device, boolean bootRequired) implements Message {}

  /**
   * The overdue calls may run without a step.
   *
   * @param bootRequests the time and clocks of the boot, if one is required
   */
  record CallsAllowed(int device, List<HandsetRequest> bootRequests) implements Message {}

  /**
   * A replayer's first message; a device host ignores it.
   *
   * @param running whether the sender's part of the run has ever started
   * @param presentMicros the sender's paced clock, or else the time of its slowest device
   * @param sharedMicros by replayer, the latest step in an encounter shared with the sender
   * @param diskId identifies the sender's disks; a replaced machine has a new one
   * @param initialDiskIds the {@code diskId} of each peer with which the sender began the run
   */
  record PeerHello(
      int replayer,
      long pid,
      boolean running,
      long presentMicros,
      Map<Integer, Long> sharedMicros,
      String diskId,
      List<String> initialDiskIds,
      List<Integer> weights)
      implements Message {}

  /** The first message of a launcher that does not know the weights of the machines. */
  record MachineSpeed(int machine, int coreCount, double coreSpeed) implements Message {}

  /** The answer of another launcher to {@link MachineSpeed}. */
  record Weights(List<Integer> weights) implements Message {}

  /** A home hands a device to the arbiter of the encounter that {@code stay} belongs to. */
  record Delegate(Stay stay, Handover handover) implements Message {}

  /** An arbiter's record of a delegated device's energy, which belongs in its home's history. */
  record History(HistoryRecord.DeviceRecord record) implements Message {}

  /** An arbiter's recent state of a delegated device, from which its home can recover it. */
  record StayCheckpoint(Stay stay, DeviceState state) implements Message {}

  /** An arbiter hands a device back. */
  record Return(Stay stay, DeviceState state) implements Message {}

  /** An arbiter is waiting for {@code stay}; the home answers only if it will never delegate it. */
  record Await(Stay stay) implements Message {}

  /** The device has passed {@code stay}, and the encounter goes on without it. */
  record Skip(Stay stay) implements Message {}

  /** A home asks the arbiter to step a delegated device, for HTTP calls or after a restart. */
  record Wake(Stay stay, long timeMicros) implements Message {}

  /** An uplink group's state and packets, for the router. */
  record Report(GroupReport report) implements Message {}

  /** When devices can next use an uplink, for the router. */
  record Promises(List<Promise> promises) implements Message {}

  /** The router's packets and limit for an uplink group. */
  record Granted(Grant grant) implements Message {}

  /**
   * The sender's paced clock; a receiver that is behind adopts it.
   *
   * @param mayHaveClients whether a client may have started a lifetime anywhere in the run
   */
  record Clock(long presentMicros, boolean mayHaveClients) implements Message {}

  /** The latest status of each replayer that the sender has heard of. */
  record Statuses(List<ReplayerStatus> statuses) implements Message {}

  /** An operator has declared {@code machine} lost. Each replayer forwards an {@code id} once. */
  record MachineLost(int machine, long id) implements Message {}

  /** All of the sender's devices have reached the end of the scenario. */
  record Done() implements Message {}
}
