package org.vikela.replay.cluster.replayer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.vikela.replay.cluster.protocol.LauncherChannel;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.cluster.transport.Connection;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.scheduler.Scheduler;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.Handover;

/** The devices that this replayer has delegated to one peer. Not thread-safe. */
final class OutboundDelegations {
  private enum Phase {
    UNSENT,
    SENT,
    STEPPED
  }

  private record Delegation(Message.Delegate message, Phase phase) {}

  private final Map<Integer, Delegation> delegationsByDevice = new HashMap<>();
  private final ProcessLink link;
  private final Scheduler scheduler;
  private final LocalDevices devices;

  OutboundDelegations(ProcessLink link, Scheduler scheduler, LocalDevices devices) {
    this.link = link;
    this.scheduler = scheduler;
    this.devices = devices;
  }

  void delegateDevice(Stay stay, Handover handover) {
    Message.Delegate message = new Message.Delegate(stay, handover);
    if (link.maySkipInterval(handover.state().timeMicros(), stay.endMicros())) {
      scheduler.recordSkippedStay(stay);
      scheduler.returnDevice(stay, handover.state());
    } else {
      Phase phase = link.sendMessage(message) ? Phase.SENT : Phase.UNSENT;
      delegationsByDevice.put(stay.device(), new Delegation(message, phase));
    }
  }

  /** Sends the delegations that waited for a connection, or ends those that may be skipped. */
  void retryUnsent() {
    for (Delegation delegation : List.copyOf(delegationsByDevice.values())) {
      if (delegation.phase() == Phase.UNSENT) {
        delegationsByDevice.remove(delegation.message().stay().device());
        delegateDevice(delegation.message().stay(), delegation.message().handover());
      }
    }
  }

  /**
   * After a lost connection, takes back the devices that ran; the others may be delegated again.
   */
  void reclaimDevices() {
    for (Delegation delegation : List.copyOf(delegationsByDevice.values())) {
      Stay stay = delegation.message().stay();
      delegationsByDevice.remove(stay.device());
      if (delegation.phase() == Phase.STEPPED) {
        DeviceState recovered = devices.recoverState(scheduler.getCheckpoint(stay.device()));
        devices.beginOutage(recovered);
        scheduler.returnDevice(stay, recovered);
      } else {
        delegateDevice(stay, delegation.message().handover());
      }
    }
  }

  void acceptReturn(Message.Return message) {
    if (isDelegated(message.stay())) {
      delegationsByDevice.remove(message.stay().device());
      scheduler.returnDevice(message.stay(), message.state());
    }
  }

  /** Ignored until the first step, as the device may be delegated again from its handover. */
  void acceptCheckpoint(Message.StayCheckpoint message) {
    Delegation delegation = delegationsByDevice.get(message.stay().device());
    if (delegation != null && delegation.phase() == Phase.STEPPED) {
      scheduler.saveCheckpoint(message.stay(), message.state());
    }
  }

  /** Returns the time of the delegated device that is furthest behind. */
  long findEarliestMicros() {
    return delegationsByDevice.values().stream()
        .map(delegation -> delegation.message().stay())
        .mapToLong(stay -> Math.max(stay.startMicros(), devices.getStepMicros(stay.device())))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void answerAwait(Stay stay) {
    if (!isDelegated(stay) && scheduler.hasPassed(stay)) {
      link.sendMessage(new Message.Skip(stay));
    }
  }

  /** Forwards an arbiter's step to the hosts, and the replies to {@code connection}. */
  void forwardStep(Connection<Message> connection, Message.Step step) {
    for (HandsetRequest request : step.requests()) {
      Delegation delegation =
          Objects.requireNonNull(
              delegationsByDevice.get(request.device()), "step without a delegation");
      delegationsByDevice.put(
          request.device(), new Delegation(delegation.message(), Phase.STEPPED));
    }
    LauncherChannel.haltOnFailure(
        devices
            .stepHandsets(step.requests())
            .thenAccept(replies -> connection.send(new Message.StepReply(step.id(), replies))));
  }

  private boolean isDelegated(Stay stay) {
    Delegation delegation = delegationsByDevice.get(stay.device());
    return delegation != null && delegation.message().stay().equals(stay);
  }
}
