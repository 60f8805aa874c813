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

/** The devices that this replayer has lent to one peer. Not thread-safe. */
final class Loans {
  private enum Phase {
    UNSENT,
    SENT,
    STEPPED
  }

  private record Loan(Message.Lend message, Phase phase) {}

  private final Map<Integer, Loan> loansByDevice = new HashMap<>();
  private final ProcessLink link;
  private final Scheduler scheduler;
  private final LocalDevices devices;

  Loans(ProcessLink link, Scheduler scheduler, LocalDevices devices) {
    this.link = link;
    this.scheduler = scheduler;
    this.devices = devices;
  }

  void lendDevice(Stay stay, Handover handover) {
    Message.Lend message = new Message.Lend(stay, handover);
    if (link.isUnreachable()) {
      scheduler.returnDevice(stay, handover.state());
    } else {
      Phase phase = link.sendMessage(message) ? Phase.SENT : Phase.UNSENT;
      loansByDevice.put(stay.device(), new Loan(message, phase));
    }
  }

  /** Sends the loans that waited for a connection, or ends them if the peer is unreachable. */
  void retryUnsent() {
    for (Loan loan : List.copyOf(loansByDevice.values())) {
      if (loan.phase() == Phase.UNSENT) {
        loansByDevice.remove(loan.message().stay().device());
        lendDevice(loan.message().stay(), loan.message().handover());
      }
    }
  }

  /** After a lost connection, takes back the devices that ran; the others may be lent again. */
  void reclaimDevices() {
    for (Loan loan : List.copyOf(loansByDevice.values())) {
      Stay stay = loan.message().stay();
      loansByDevice.remove(stay.device());
      if (loan.phase() == Phase.STEPPED) {
        DeviceState recovered = devices.recoverState(loan.message().handover().state());
        devices.beginOutage(recovered);
        scheduler.returnDevice(stay, recovered);
      } else {
        lendDevice(stay, loan.message().handover());
      }
    }
  }

  void acceptReturn(Message.Return message) {
    if (isLent(message.stay())) {
      loansByDevice.remove(message.stay().device());
      scheduler.returnDevice(message.stay(), message.state());
    }
  }

  void answerAwait(Stay stay) {
    if (!isLent(stay) && scheduler.hasPassed(stay)) {
      link.sendMessage(new Message.Skip(stay));
    }
  }

  /** Forwards an arbiter's step to the hosts, and the replies to {@code connection}. */
  void forwardStep(Connection<Message> connection, Message.Step step) {
    for (HandsetRequest request : step.requests()) {
      Loan loan =
          Objects.requireNonNull(loansByDevice.get(request.device()), "step without a loan");
      loansByDevice.put(request.device(), new Loan(loan.message(), Phase.STEPPED));
    }
    LauncherChannel.haltOnFailure(
        devices
            .stepHandsets(step.requests())
            .thenAccept(replies -> connection.send(new Message.StepReply(step.id(), replies))));
  }

  private boolean isLent(Stay stay) {
    Loan loan = loansByDevice.get(stay.device());
    return loan != null && loan.message().stay().equals(stay);
  }
}
