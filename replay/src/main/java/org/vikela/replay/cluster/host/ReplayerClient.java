package org.vikela.replay.cluster.host;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.RadioEvent;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.cluster.transport.Connection;
import org.vikela.replay.cluster.transport.PollingPool;
import org.vikela.replay.cluster.usage.CpuMeter;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.runtime.server.DeviceEndpoint;

/** Serves the home replayer's requests, those for different devices in parallel. */
final class ReplayerClient implements Connection.Listener<Message> {
  private record Entry(HostedDevice device, DeviceEndpoint endpoint) {}

  private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();
  private final Message.HostHello hello;
  private final PollingPool workers;
  private volatile @Nullable Connection<Message> current;
  private volatile long counterFloor;

  ReplayerClient(Message.HostHello hello, PollingPool workers) {
    this.hello = hello;
    this.workers = workers;
  }

  void addDevice(int index, HostedDevice device, DeviceEndpoint endpoint) {
    entries.put(index, new Entry(device, endpoint));
  }

  HostedDevice getDevice(int index) {
    return getEntry(index).device();
  }

  void sendMessage(Message message) {
    Connection<Message> connection = current;
    if (connection != null) {
      connection.send(message);
    }
  }

  @Override
  public void onOpened(Connection<Message> connection) {
    connection.send(hello);
  }

  @Override
  public void onMessage(Connection<Message> connection, Message message) {
    if (message instanceof Message.Step step) {
      startStep(connection, step);
    } else if (message instanceof Message.CallsScheduled scheduled) {
      getDevice(scheduled.device())
          .getCalls()
          .scheduleCalls(scheduled.ticket(), scheduled.timeMicros(), scheduled.earliestMicros());
    } else if (message instanceof Message.CallsAllowed permission) {
      Entry entry = getEntry(permission.device());
      workers.execute(
          () -> {
            entry.device().runOverdueCalls(permission, counterFloor);
            entry.endpoint().notifyChanged();
          });
    } else if (message instanceof Message.HostWelcome welcome) {
      connection.watchProcess(welcome.pid());
      counterFloor = welcome.counterFloor();
      current = connection;
    }
  }

  @Override
  public void onClosed(Connection<Message> connection, IOException cause) {
    current = null;
  }

  private Entry getEntry(int index) {
    return Objects.requireNonNull(entries.get(index), "the device belongs to another host");
  }

  private void startStep(Connection<Message> connection, Message.Step step) {
    HandsetReply[] replies = new HandsetReply[step.requests().size()];
    AtomicInteger remainingCount = new AtomicInteger(replies.length);
    IntConsumer action =
        index -> {
          replies[index] = handleRequest(connection, step.requests().get(index));
          if (remainingCount.decrementAndGet() == 0) {
            connection.send(new Message.StepReply(step.id(), Arrays.asList(replies)));
          }
        };
    HandsetRequest first = step.requests().get(0);
    if (!getDevice(first.device()).isInCrowd()) {
      // Other devices will wait for the earliest one.
      workers.submitSteps(first.timeMicros(), replies.length, action);
      return;
    }
    // Hundreds wait for each batch of a crowd. Its long steps run first, so that the rest overlap
    // their syncs.
    IntList longSteps = new IntArrayList();
    IntList shortSteps = new IntArrayList();
    for (int index = 0; index < replies.length; index++) {
      (mayCommit(step.requests().get(index)) ? longSteps : shortSteps).add(index);
    }
    submitIndexes(PollingPool.URGENT, longSteps, action);
    submitIndexes(PollingPool.URGENT + 1, shortSteps, action);
  }

  private void submitIndexes(long priority, IntList indexes, IntConsumer action) {
    if (!indexes.isEmpty()) {
      workers.submitSteps(
          priority, indexes.size(), position -> action.accept(indexes.getInt(position)));
    }
  }

  private static boolean mayCommit(HandsetRequest request) {
    for (RadioEvent event : request.events()) {
      if (event instanceof RadioEvent.FramesReceived) {
        return true;
      }
    }
    return !request.operations().isEmpty();
  }

  private HandsetReply handleRequest(Connection<Message> connection, HandsetRequest request) {
    Entry entry = getEntry(request.device());
    long startNanos = CpuMeter.STEP.beginSpan();
    HandsetReply reply =
        entry.device().handleRequest(request, counterFloor, () -> connection.equals(current));
    CpuMeter.STEP.endSpan(startNanos);
    if (reply instanceof HandsetReply.Stepped stepped && stepped.output().commitCount() > 0) {
      entry.endpoint().notifyChanged();
    }
    return reply;
  }
}
