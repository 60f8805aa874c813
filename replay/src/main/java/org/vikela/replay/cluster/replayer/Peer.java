package org.vikela.replay.cluster.replayer;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.cluster.transport.Connection;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.scheduler.Scheduler;

/**
 * Another replayer with which this one shares an encounter or the router, or that is on an adjacent
 * machine. {@link Peers} serializes changes.
 */
final class Peer {
  private final ProcessLink link;
  private final Scheduler scheduler;
  private final OutboundDelegations outbound;
  private final InboundDelegations inbound;
  private final long durationMicros;
  private GroupChannel groups = GroupChannel.NONE;
  private volatile long sharedMicros;
  private volatile boolean done;
  private volatile boolean doneSent;

  Peer(ProcessLink link, Scheduler scheduler, LocalDevices devices, long durationMicros) {
    this.link = link;
    this.scheduler = scheduler;
    this.durationMicros = durationMicros;
    outbound = new OutboundDelegations(link, scheduler, devices);
    inbound = new InboundDelegations(link, scheduler, durationMicros);
  }

  /** Called before the first connection. */
  void setGroupChannel(GroupChannel channel) {
    groups = channel;
  }

  ProcessLink getLink() {
    return link;
  }

  OutboundDelegations getOutboundDelegations() {
    return outbound;
  }

  InboundDelegations getInboundDelegations() {
    return inbound;
  }

  /** Returns the time of the latest step that either side asked of the other. */
  long getSharedMicros() {
    return sharedMicros;
  }

  /** Returns the earliest time at which a local device waits for this peer, or Long.MAX_VALUE. */
  long findDependencyMicros() {
    return Math.min(outbound.findEarliestMicros(), inbound.findEarliestAwaitedMicros());
  }

  void raiseSharedMicros(long timeMicros) {
    sharedMicros = Math.max(sharedMicros, timeMicros);
  }

  /**
   * Returns whether the peer may still need this replayer, as an arbiter or to learn that it is
   * done.
   */
  boolean isActive() {
    return !isDone() && !link.maySkipInterval(sharedMicros, durationMicros);
  }

  /** Returns whether both replayers have told each other that they are done. */
  boolean isDone() {
    return done && doneSent;
  }

  void sendDone() {
    if (link.sendMessage(new Message.Done())) {
      doneSent = true;
    }
  }

  /** Restores {@link #isDone} from a checkpoint. The next connection resets it. */
  void markDone() {
    done = true;
    doneSent = true;
  }

  void attachConnection(Connection<Message> connection) {
    dropConnection(false);
    done = false;
    doneSent = false;
    link.attachConnection(connection);
    groups.onAttached();
    retryWaiting();
  }

  void dropConnection(boolean timedOut) {
    if (link.isConnected()) {
      link.dropConnection(timedOut);
      groups.onDropped();
      inbound.revokeDelegations();
      outbound.reclaimDevices();
      retryWaiting();
    }
  }

  void countTick() {
    link.countTick();
    if (link.isUnreachable()) {
      retryWaiting();
    }
    if (!link.isConnected()) {
      groups.onDisconnectedTick(isDone());
    }
  }

  CompletableFuture<List<HandsetReply>> stepHandsets(List<HandsetRequest> requests) {
    requests.forEach(request -> raiseSharedMicros(request.timeMicros()));
    return inbound.stepHandsets(requests);
  }

  void handleMessage(Connection<Message> connection, Message message) {
    if (message instanceof Message.Step step) {
      step.requests().forEach(request -> raiseSharedMicros(request.timeMicros()));
      outbound.forwardStep(connection, step);
    } else if (message instanceof Message.Delegate delegate) {
      inbound.admitDevice(delegate);
    } else if (message instanceof Message.Return returned) {
      outbound.acceptReturn(returned);
    } else if (message instanceof Message.StayCheckpoint checkpoint) {
      outbound.acceptCheckpoint(checkpoint);
    } else if (message instanceof Message.Await await) {
      outbound.answerAwait(await.stay());
    } else if (message instanceof Message.Skip skip) {
      inbound.skipStay(skip.stay());
    } else if (message instanceof Message.Wake wake) {
      scheduler.wakeParticipant(wake.stay(), wake.timeMicros());
    } else if (message instanceof Message.Done) {
      done = true;
    } else {
      groups.handleMessage(message);
    }
  }

  private void retryWaiting() {
    outbound.retryUnsent();
    inbound.retryAwaited();
  }
}
