package org.vikela.node;

import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.node.kiss.KissModem;
import org.vikela.node.uplink.ServerLimits;
import org.vikela.node.uplink.UplinkServer;
import org.vikela.runtime.api.Metric;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.driver.Radio;
import org.vikela.runtime.driver.Transport;
import org.vikela.runtime.lan.LanRadio;
import org.vikela.runtime.lan.LanSockets;
import org.vikela.runtime.uplink.UplinkClient;
import org.vikela.runtime.uplink.UplinkNetwork;

/**
 * A node's LAN, the uplinks that it opens and those that it accepts, on one port and battery, and
 * its modems.
 */
final class NodeRadio implements Radio, AutoCloseable {
  private static final long NETWORK_POLL_MILLIS = 500;

  private final NetworkSettings network;
  private final ScheduledExecutorService poller =
      Executors.newSingleThreadScheduledExecutor(new DaemonThreads("network-file"));
  private final LanRadio lan;
  private final UplinkClient client;
  private final UplinkServer server;
  private final List<KissModem> modems;

  /** Their link ids are disjoint, and each ignores a command that is not its own. */
  private final List<Transport> transports;

  NodeRadio(NodeSettings settings) throws IOException {
    LanSockets sockets =
        LanSockets.bindSockets(
            settings.lan().address(),
            UplinkServer.BACKLOG,
            () -> ServerSocketChannel.open().socket());
    lan = LanRadio.createWithoutAcceptor(settings.lan(), settings.device().radio(), sockets.udp());
    lan.getEnergy().persistTo(settings.dataDirectory().path().resolve("battery"));
    client = new UplinkClient(lan.getEnergy());
    network = settings.network();
    server = new UplinkServer(sockets.tcp().getChannel(), lan, ServerLimits.createForProcess());
    modems =
        IntStream.range(0, network.modems().size())
            .mapToObj(index -> new KissModem(index, network.modems().get(index)))
            .toList();
    transports = Stream.<Transport>concat(Stream.of(lan, client, server), modems.stream()).toList();
  }

  int getPort() {
    return lan.getPort();
  }

  List<Metric> listMetrics() {
    return server.listMetrics();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Closing the executor ends the task.
  public void startReporting(Consumer<List<RadioEvent>> listener) {
    updateNetwork();
    transports.forEach(transport -> transport.startReporting(listener));
    if (network.presenceFile() != null) {
      poller.scheduleWithFixedDelay(
          this::updateNetwork, 0, NETWORK_POLL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void executeCommand(RadioCommand command) {
    transports.forEach(transport -> transport.executeCommand(command));
  }

  @Override
  public double getRemainingJoules() {
    return lan.getRemainingJoules();
  }

  @Override
  public long getMicrosUntilCharge() {
    return lan.getMicrosUntilCharge();
  }

  @Override
  public void close() {
    poller.shutdown();
    modems.forEach(KissModem::close);
    server.close();
    client.close();
    lan.close();
  }

  private void updateNetwork() {
    boolean available = network.presenceFile() == null || Files.exists(network.presenceFile());
    client.setNetwork(available ? UplinkNetwork.SYSTEM : null, available && network.billed());
  }
}
