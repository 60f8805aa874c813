package org.vikela.node.uplink;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.commons.io.IOUtils;
import org.slf4j.LoggerFactory;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.api.Metric;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.driver.Transport;
import org.vikela.runtime.lan.LanRadio;

/**
 * Accepts the connections of a peer port. It serves uplinks itself, with no thread for any of them,
 * and passes LAN links to the {@link LanRadio}. It ignores other transports' commands. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel.
public final class UplinkServer implements Transport, AutoCloseable {
  /** Holds a country's handsets when they reconnect at once. The kernel may allow fewer. */
  public static final int BACKLOG = 16_384;

  /** Above the ids of every other transport. */
  private static final long FIRST_LINK_ID = 1L << 41;

  /** Reads grow only after a full one, which ends a stranger's input. */
  private static final int MIN_READ_BYTES = 2 * AcceptedUplink.MAX_STRANGER_BYTES;

  private static final int MAX_READ_BYTES = 32 << 10;

  private final ServerSocketChannel serverChannel;
  private final LanRadio lan;
  private final EventLoop loop =
      new MultiThreadIoEventLoopGroup(1, new DaemonThreads("peer-port"), NioIoHandler.newFactory())
          .next();
  private final Map<Long, AcceptedUplink> uplinksById = new HashMap<>();

  /** In the device's order, from any thread. */
  private final Queue<RadioCommand> commands = new ConcurrentLinkedQueue<>();

  private final UplinkCounters counters = new UplinkCounters();
  private final ConnectionTable connections;
  private final BufferBudget buffers;
  private final EventScheduler scheduler = new EventScheduler(loop, counters, this::applyCommands);
  private long nextLinkId = FIRST_LINK_ID;

  /** Takes over {@code serverChannel}, which is bound. */
  public UplinkServer(ServerSocketChannel serverChannel, LanRadio lan, ServerLimits limits) {
    this.serverChannel = serverChannel;
    this.lan = lan;
    connections = new ConnectionTable(limits, counters);
    buffers = new BufferBudget(limits.maxBufferedBytes(), uplinksById.values(), counters);
  }

  @Override
  public void startReporting(Consumer<List<RadioEvent>> listener) {
    loop.execute(() -> scheduler.setListener(listener));
    ChannelFactory<ServerChannel> factory = () -> new NioServerSocketChannel(serverChannel);
    new ServerBootstrap()
        .group(loop)
        .channelFactory(factory)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childHandler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                acceptConnection(channel);
              }
            })
        .register()
        .syncUninterruptibly();
  }

  @Override
  public void executeCommand(RadioCommand command) {
    boolean isOwn = command instanceof RadioCommand.Reset || getLinkId(command) >= FIRST_LINK_ID;
    if (isOwn) {
      commands.add(command);
      // The end of a batch applies its step's commands together.
      if (!scheduler.isDeviceThread()) {
        runOnLoop(this::applyCommandsAndWrite);
      }
    }
  }

  public List<Metric> listMetrics() {
    return loop.submit(
            () ->
                counters.listMetrics(
                    connections.getAdmittedCount(),
                    connections.getStrangerCount(),
                    buffers.getBufferedBytes()))
        .syncUninterruptibly()
        .getNow();
  }

  @Override
  public void close() {
    scheduler.close();
    loop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    IOUtils.closeQuietly(serverChannel);
  }

  private void acceptConnection(SocketChannel channel) {
    // One read for each turn of the loop, so that no connection delays the others.
    channel
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES)
                .maxMessagesPerRead(1));
    channel
        .pipeline()
        .addLast(new ProtocolSelector(lan, connections, counters, this::createUplink));
    connections.addConnection(channel);
  }

  private AcceptedUplink createUplink(SocketChannel channel) {
    long linkId = nextLinkId++;
    AcceptedUplink uplink =
        new AcceptedUplink(
            linkId, channel, new AcceptedUplink.Shared(connections, buffers, scheduler, counters));
    uplinksById.put(linkId, uplink);
    channel.closeFuture().addListener(closed -> uplinksById.remove(linkId));
    return uplink;
  }

  private static long getLinkId(RadioCommand command) {
    if (command instanceof RadioCommand.Send send) {
      return send.linkId();
    } else if (command instanceof RadioCommand.AdmitLink admit) {
      return admit.linkId();
    }
    return command instanceof RadioCommand.Close close ? close.linkId() : 0;
  }

  private void applyCommandsAndWrite() {
    applyCommands().forEach(AcceptedUplink::writeOutput);
  }

  /** Returns the uplinks that have new output. */
  private List<AcceptedUplink> applyCommands() {
    List<AcceptedUplink> senders = new ArrayList<>();
    for (RadioCommand command = commands.poll(); command != null; command = commands.poll()) {
      AcceptedUplink uplink = uplinksById.get(getLinkId(command));
      if (command instanceof RadioCommand.Reset) {
        new ArrayList<>(uplinksById.values()).forEach(AcceptedUplink::abortLink);
      } else if (uplink != null && command instanceof RadioCommand.Send send) {
        uplink.queueFrames(send);
        senders.add(uplink);
      } else if (uplink != null && command instanceof RadioCommand.AdmitLink) {
        uplink.admitLink();
      } else if (uplink != null) {
        uplink.closeAfterQueuedFrames();
      }
    }
    return senders;
  }

  private void runOnLoop(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      LoggerFactory.getLogger(UplinkServer.class).debug("A command came after the close");
    }
  }
}
