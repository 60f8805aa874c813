package org.vikela.replay.cluster.replayer;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.handset.HandsetDriver;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.scheduler.Scheduler;
import org.vikela.replay.state.DeviceState;

/**
 * One peer's devices in the encounters that this replayer arbitrates. A delegation is valid only on
 * the connection that carried it. Not thread-safe.
 */
final class InboundDelegations {
  private final Map<Integer, Stay> staysByDevice = new HashMap<>();
  private final Set<Stay> revokedStays = new HashSet<>();
  private final Set<Stay> awaitedStays = new HashSet<>();
  private final ProcessLink link;
  private final Scheduler scheduler;
  private final long durationMicros;

  InboundDelegations(ProcessLink link, Scheduler scheduler, long durationMicros) {
    this.link = link;
    this.scheduler = scheduler;
    this.durationMicros = durationMicros;
  }

  void admitDevice(Message.Delegate message) {
    Stay stay = message.stay();
    awaitedStays.remove(stay);
    if (revokedStays.contains(stay)) {
      link.sendMessage(new Message.Return(stay, message.handover().state()));
    } else {
      staysByDevice.put(stay.device(), stay);
      scheduler.admitDevice(stay, message.handover());
    }
  }

  void returnDevice(Stay stay, DeviceState state) {
    awaitedStays.remove(stay);
    if (!revokedStays.remove(stay) && staysByDevice.remove(stay.device(), stay)) {
      link.sendMessage(new Message.Return(stay, state));
    }
  }

  /** Drops the record of a revoked delegation, since the home accounts for that time itself. */
  void forwardRecord(HistoryRecord.DeviceRecord record) {
    if (staysByDevice.containsKey(record.device())) {
      link.sendMessage(new Message.History(record));
    }
  }

  void forwardCheckpoint(Stay stay, DeviceState state) {
    if (stay.equals(staysByDevice.get(stay.device()))) {
      link.sendMessage(new Message.StayCheckpoint(stay, state));
    }
  }

  void awaitStay(Stay stay) {
    awaitedStays.add(stay);
    if (link.maySkipInterval(stay.startMicros(), stay.endMicros())) {
      scheduler.recordSkippedStay(stay);
      skipStay(stay);
    } else {
      link.sendMessage(new Message.Await(stay));
    }
  }

  long findEarliestAwaitedMicros() {
    return awaitedStays.stream().mapToLong(Stay::startMicros).min().orElse(Long.MAX_VALUE);
  }

  void skipStay(Stay stay) {
    if (awaitedStays.remove(stay)) {
      scheduler.skipStay(stay);
    }
  }

  /** Asks a new connection for the awaited stays, or skips those within the outage window. */
  void retryAwaited() {
    List.copyOf(awaitedStays).forEach(this::awaitStay);
  }

  /**
   * Evicts every delegated device. A new delegation of one is refused until its encounter has
   * released it.
   */
  void revokeDelegations() {
    List<Stay> stays = List.copyOf(staysByDevice.values());
    revokedStays.addAll(stays);
    staysByDevice.clear();
    stays.forEach(scheduler::evictDevice);
  }

  CompletableFuture<List<HandsetReply>> stepHandsets(List<HandsetRequest> requests) {

    HandsetDriver revoked =
        part ->
            CompletableFuture.completedFuture(
                Collections.nCopies(part.size(), new HandsetReply.Unavailable(durationMicros)));
    return new RoutingDriver(request -> hasDelegation(request) ? link : revoked)
        .stepHandsets(requests);
  }

  private boolean hasDelegation(HandsetRequest request) {
    Stay stay = staysByDevice.get(request.device());
    return stay != null
        && request.timeMicros() >= stay.startMicros()
        && request.timeMicros() <= stay.endMicros();
  }
}
