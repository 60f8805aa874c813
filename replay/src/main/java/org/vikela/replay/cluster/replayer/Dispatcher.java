package org.vikela.replay.cluster.replayer;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.cluster.transport.Connection;

/**
 * Routes the events of a replayer's connections. Hosts and peers wait until the scheduler has
 * started.
 */
final class Dispatcher implements Connection.Listener<Message> {
  private final Map<Connection<Message>, Message> hellos = new ConcurrentHashMap<>();
  private final Components components;
  private final RunStatus status;
  private final StatusGossip gossip;
  private final PeerMonitor monitor;
  private final Set<Message.MachineLost> losses = ConcurrentHashMap.newKeySet();

  Dispatcher(Components components, RunStatus status, StatusGossip gossip, PeerMonitor monitor) {
    this.gossip = gossip;
    this.monitor = monitor;
    this.components = components;
    this.status = status;
  }

  @Override
  public void onOpened(Connection<Message> connection) {
    components.launcher().awaitMachineReady();
    connection.send(status.createHello());
  }

  @Override
  public void onMessage(Connection<Message> connection, Message message) {
    Message hello = hellos.computeIfAbsent(connection, key -> checkHello(message));
    if (hello instanceof Message.HostHello host) {
      handleHostMessage(connection, host, message);
    } else if (hello instanceof Message.PeerHello peer) {
      handlePeerMessage(connection, peer, message);
    }
  }

  @Override
  public void onClosed(Connection<Message> connection, IOException cause) {
    Message hello = hellos.remove(connection);
    boolean timedOut = cause instanceof SocketTimeoutException;
    if (hello instanceof Message.HostHello host) {
      LocalDevices.Shard shard = components.devices().getShard(host.device());
      synchronized (this) {
        if (shard.link().isCurrent(connection)) {
          dropShard(shard, timedOut);
        }
      }
    } else if (hello instanceof Message.PeerHello peerHello) {
      components
          .peers()
          .runWithPeer(
              peerHello.replayer(),
              peer -> {
                if (peer.getLink().isCurrent(connection)) {
                  peer.dropConnection(timedOut);
                }
              });
    }
  }

  @Override
  public void onDialFailed(IOException cause) {
    status.recordDialFailure(cause);
  }

  /** Applies {@code loss} here and forwards it, also before the scheduler has started. */
  void spreadLoss(Message.MachineLost loss) {
    if (losses.add(loss)) {
      hellos.forEach(
          (connection, hello) -> {
            if (hello instanceof Message.PeerHello) {
              connection.send(loss);
            }
          });
      status.recordLoss(loss.machine());
      components.peers().runWhenStarted(() -> monitor.declareLost(loss.machine()));
    }
  }

  /** Returns {@code hello}, or a substitute whose connection is ignored if it has other weights. */
  private Message checkHello(Message hello) {
    Topology topology = components.config().topology();
    if (hello instanceof Message.PeerHello peer && !peer.weights().equals(topology.weights())) {
      System.err.println(
          "vikela: "
              + topology.describeMachine(peer.replayer())
              + " resumes another run, whose villages are placed differently");
      return new Message.Weights(peer.weights());
    }
    return hello;
  }

  private void handleHostMessage(
      Connection<Message> connection, Message.HostHello hello, Message message) {
    LocalDevices.Shard shard = components.devices().getShard(hello.device());
    ProcessLink link = shard.link();
    if (message instanceof Message.StepReply reply) {
      link.completeStep(reply);
    } else if (message instanceof Message.CallsQueued queued) {
      if (queued.mayWrite()) {
        components.clock().getJumps().startRecording();
      }
      long presentMicros = components.clock().getPresentMicros();
      long earliestMicros =
          components.scheduler().findLastDiskOperationMicros(queued.device(), presentMicros);
      connection.send(
          new Message.CallsScheduled(
              queued.device(), queued.ticket(), presentMicros, earliestMicros));
      components.scheduler().wakeDevice(queued.device(), queued.expedited() ? 0 : presentMicros);
    } else if (message instanceof Message.CallsOverdue overdue) {
      components.allowCalls(overdue).ifPresent(connection::send);
    } else if (message instanceof Message.HostHello) {
      connection.watchProcess(hello.pid());
      connection.send(
          new Message.HostWelcome(ProcessHandle.current().pid(), status.awaitCounterFloor()));
      synchronized (this) {
        if (link.isConnected()) {
          dropShard(shard, false);
        }
        link.attachConnection(connection);
      }
    }
  }

  /** Wakes the devices, so that their radios stop now and they reboot when the host returns. */
  private void dropShard(LocalDevices.Shard shard, boolean timedOut) {
    shard.link().dropConnection(timedOut);
    wakeDevices(shard.devices());
  }

  private void adoptClock(long presentMicros) {
    if (components.clock().advanceTo(presentMicros)) {
      components.peers().runWhenStarted(() -> wakeDevices(components.devices().getDevices()));
    }
  }

  private void wakeDevices(Collection<Integer> devices) {
    for (int device : devices) {
      components.scheduler().wakeDevice(device, components.clock().getPresentMicros());
    }
  }

  private void handlePeerMessage(
      Connection<Message> connection, Message.PeerHello hello, Message message) {
    if (message instanceof Message.StepReply reply) {
      // The encounter continues on this thread, which must not hold up the peers' executor. A
      // connection that is not current has no pending step.
      components.peers().getPeer(hello.replayer()).getLink().completeStep(reply);
    } else if (message instanceof Message.Clock clock) {
      if (clock.mayHaveClients()) {
        components.clock().getJumps().startRecording();
      }
      adoptClock(clock.presentMicros());
    } else if (message instanceof Message.Statuses news) {
      news.statuses().forEach(gossip::mergeStatus);
    } else if (message instanceof Message.MachineLost loss) {
      spreadLoss(loss);
    } else if (message instanceof Message.History history) {
      components.recorder().accept(history.record());
    } else if (message instanceof Message.PeerHello) {
      attachPeer(connection, hello);
    } else {
      components
          .peers()
          .runWithPeer(
              hello.replayer(),
              peer -> {
                if (peer.getLink().isCurrent(connection)) {
                  peer.handleMessage(connection, message);
                }
              });
    }
  }

  private void attachPeer(Connection<Message> connection, Message.PeerHello hello) {
    if (components.config().topology().isLocal(hello.replayer())) {
      connection.watchProcess(hello.pid());
    }
    adoptClock(hello.presentMicros());
    status.recordHello(hello);
    components
        .peers()
        .runWithPeer(
            hello.replayer(),
            peer -> {
              peer.attachConnection(connection);
              if (status.isDone()) {
                peer.sendDone();
              }
            });
  }
}
