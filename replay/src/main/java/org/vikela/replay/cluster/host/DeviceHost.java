package org.vikela.replay.cluster.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import org.vikela.history.HistoryWriter;
import org.vikela.replay.cluster.config.ClusterConfig;
import org.vikela.replay.cluster.config.Placement;
import org.vikela.replay.cluster.config.RunLayout;
import org.vikela.replay.cluster.config.ThreadPlan;
import org.vikela.replay.cluster.protocol.Control;
import org.vikela.replay.cluster.protocol.LauncherChannel;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.cluster.recording.SharedHistory;
import org.vikela.replay.cluster.transport.PollingPool;
import org.vikela.replay.cluster.transport.Threads;
import org.vikela.replay.cluster.transport.Transport;
import org.vikela.replay.handset.HandsetFactory;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.server.ApiServer;
import org.vikela.runtime.server.DeviceEndpoint;
import org.vikela.runtime.store.DataDirectory;

/** The main class of a device host process. */
public final class DeviceHost {

  private static final int HISTORY_SYNC_MILLIS = 250;

  private final Control.RunHost assignment;
  private final RunLayout layout;
  private final PollingPool workers;
  private final SharedHistory history;
  private final HandsetFactory factory;
  private final Map<Integer, ReplayerClient> clientsByDevice = new HashMap<>();
  private final ApiServer server;

  private DeviceHost(Control.RunHost assignment) throws IOException {
    this.assignment = assignment;
    layout = assignment.config().getLayout();
    ThreadPlan threads = assignment.threads();
    int workerCount = Math.min(assignment.devices().size(), threads.maxWorkerCount());
    workers = new PollingPool(workerCount, threads.stepThreadCount(), threads.spinNanos());
    history = new SharedHistory(HistoryWriter.open(layout.getHistoryDirectory(), "host"));
    factory =
        new HandsetFactory(
            assignment.roster(), assignment.fileSizes(), assignment.config().settings());
    for (List<Integer> shard :
        Placement.divideIntoShards(assignment.devices(), threads.maxShardCount())) {
      Message.HostHello hello = new Message.HostHello(shard.get(0), ProcessHandle.current().pid());
      ReplayerClient client = new ReplayerClient(hello, workers);
      shard.forEach(device -> clientsByDevice.put(device, client));
    }
    server = startServer(new DataDirectory(layout.getDataDirectory(assignment.devices().get(0))));
  }

  /** Runs the devices that the launcher assigns on standard input, until it says to stop. */
  public static void main(String[] arguments) throws IOException {
    LauncherChannel launcher = LauncherChannel.open();
    new DeviceHost(launcher.awaitAssignment(Control.RunHost.class)).serveDevices(launcher);
    Runtime.getRuntime().halt(0);
  }

  /** Listens on the previous port if it is free, so that clients keep their URLs. */
  private static ApiServer startServer(DataDirectory firstDirectory) throws IOException {
    InetAddress loopback = InetAddress.getByName(InetAddress.getLoopbackAddress().getHostAddress());
    int previousPort = firstDirectory.readUrl().map(URI::getPort).orElse(0);
    try {
      return ApiServer.start(new InetSocketAddress(loopback, previousPort));
    } catch (IOException e) {
      return ApiServer.start(new InetSocketAddress(loopback, 0));
    }
  }

  private void serveDevices(LauncherChannel launcher) throws IOException {
    ClusterConfig config = assignment.config();
    List<Control.Endpoint> endpoints = mapDevices(this::openDevice);
    Transport<Message> transport =
        Message.createTransport(config, assignment.threads().spinNanos());
    for (ReplayerClient client : Set.copyOf(clientsByDevice.values())) {
      transport.maintainConnection(
          () -> launcher.resolveReplayer(config.topology(), assignment.replayer()),
          () -> true,
          client);
    }
    DaemonThreads.startThread("history", this::syncHistoryPeriodically);
    launcher.sendReport(new Control.Listening(server.getPort(), endpoints));
    launcher.awaitStop();
    mapDevices(
        index -> {
          getClient(index).getDevice(index).close();
          return index;
        });
    if (!history.syncRecords()) {
      throw new IOException("cannot write to " + layout.getHistoryDirectory());
    }
  }

  private <T> List<T> mapDevices(IntFunction<T> action) {
    Executor executor = task -> workers.execute(() -> workers.runBlocking(task));

    List<CompletableFuture<T>> results =
        assignment.devices().stream()
            .map(index -> CompletableFuture.supplyAsync(() -> action.apply(index), executor))
            .toList();
    return results.stream().map(CompletableFuture::join).toList();
  }

  private ReplayerClient getClient(int device) {
    return Objects.requireNonNull(clientsByDevice.get(device));
  }

  private Control.Endpoint openDevice(int index) {
    ReplayerClient client = getClient(index);
    try {
      DiskStorage storage =
          new DiskStorage(index, layout, factory.getProgramKeys(), history, workers::runBlocking);
      storage.setTracing(assignment.config().timing().isPaced());
      CallQueue calls =
          new CallQueue(
              index, client::sendMessage, assignment.config().timing().failureTimeoutMillis());
      HostedDevice device =
          new HostedDevice(
              factory.createHandset(index, storage), storage, calls, assignment.syncPolicy());
      DataDirectory directory = new DataDirectory(layout.getDataDirectory(index));
      String token = directory.getOrCreateToken();
      DeviceEndpoint endpoint =
          assignment.devices().size() == 1
              ? server.addRootDevice(token, device)
              : server.addDevice(index, token, device);
      if (!directory.readUrl().equals(Optional.of(endpoint.url()))) {
        directory.writeUrl(endpoint.url());
      }
      client.addDevice(index, device, endpoint);
      return new Control.Endpoint(index, endpoint.url().toString(), token);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void syncHistoryPeriodically() {
    while (true) {
      Threads.sleepMillis(HISTORY_SYNC_MILLIS);
      history.syncRecords();
    }
  }
}
