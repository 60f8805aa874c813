package org.vikela.runtime.uplink;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.driver.Transport;
import org.vikela.runtime.radio.EnergyBudget;

/**
 * Opens the uplinks that a device asks for, each as one TCP connection, and reports the network's
 * state. It ignores other transports' commands. Thread-safe.
 */
public final class UplinkClient implements Transport, AutoCloseable {
  /** No other transport of a radio has ids in the 2^40 that follow. */
  private static final long FIRST_LINK_ID = 1L << 40;

  private static final Logger LOG = LoggerFactory.getLogger(UplinkClient.class);

  private final EnergyBudget energy;

  /** Reports the network's states in order, and has no thread in between. */
  private final ExecutorService reporter =
      new ThreadPoolExecutor(
          0, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), new DaemonThreads("network"));

  private final Map<Long, UplinkConnection> connectionsById = new HashMap<>();

  /** The endpoints whose outage has been logged. */
  private final Set<String> failingEndpoints = new HashSet<>();

  private Consumer<List<RadioEvent>> listener = events -> {};
  private @Nullable UplinkNetwork network;
  private @Nullable UplinkNetwork lastNetwork;
  private boolean billed;
  private long nextLinkId = FIRST_LINK_ID;
  private boolean closed;

  public UplinkClient(EnergyBudget energy) {
    this.energy = energy;
  }

  /** Returns whether {@code command} sends on, or closes, a link of this class. */
  public static boolean isForUplink(RadioCommand command) {
    return (command instanceof RadioCommand.Send send && send.linkId() >= FIRST_LINK_ID)
        || (command instanceof RadioCommand.Close close && close.linkId() >= FIRST_LINK_ID);
  }

  /**
   * Selects the network of later dials, or none. A network that returns may still carry its
   * uplinks. Those on any other fail, so that no byte moves on a network that was not reported.
   */
  public synchronized void setNetwork(@Nullable UplinkNetwork nextNetwork, boolean nextBilled) {
    if (Objects.equals(nextNetwork, network) && nextBilled == billed) {
      return;
    }
    if (nextNetwork != null && !nextNetwork.equals(lastNetwork)) {
      lastNetwork = nextNetwork;
      connectionsById.values().forEach(UplinkConnection::closeSocket);
    }
    network = nextNetwork;
    billed = nextBilled;
    reportNetwork();
  }

  @Override
  public synchronized void startReporting(Consumer<List<RadioEvent>> eventListener) {
    listener = eventListener;
    if (network != null) {
      reportNetwork();
    }
  }

  @Override
  public synchronized void executeCommand(RadioCommand command) {
    if (command instanceof RadioCommand.Send send) {
      UplinkConnection connection = connectionsById.get(send.linkId());
      if (connection != null) {
        connection.sendFrames(send);
      }
    } else if (command instanceof RadioCommand.Close close) {
      UplinkConnection connection = connectionsById.get(close.linkId());
      if (connection != null) {
        connection.closeAfterQueuedFrames();
      }
    } else if (command instanceof RadioCommand.OpenUplink open && !closed) {
      startDial(open.endpoint());
    } else if (command instanceof RadioCommand.Reset) {
      abortConnections();
      if (network != null) {
        reportNetwork();
      }
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    abortConnections();
    reporter.shutdown();
  }

  private void startDial(String endpoint) {
    long linkId = nextLinkId++;
    UplinkNetwork selected = network;
    UplinkConnection connection = new UplinkConnection(linkId, energy, listener);
    connectionsById.put(linkId, connection);
    DaemonThreads.startThread(
        "uplink-reader", () -> runConnection(linkId, connection, endpoint, selected));
  }

  private void runConnection(
      long linkId, UplinkConnection connection, String endpoint, @Nullable UplinkNetwork selected) {
    RadioEvent lastEvent = new RadioEvent.UplinkFailed(endpoint);
    try {
      if (selected == null || energy.isExhausted()) {
        throw new IOException(selected == null ? "there is no network" : "the battery is empty");
      }
      connection.connectSocket(selected, endpoint);
      lastEvent = new RadioEvent.LinkClosed(linkId);
      connection.runReader(endpoint, () -> recordRecovery(endpoint));
    } catch (IOException | IllegalArgumentException | SecurityException e) {
      if (!connection.isReleased()) {
        recordFailure(endpoint, e);
      }
    } finally {
      connection.closeSocket();
      removeConnection(linkId);
      connection.reportEvents(List.of(lastEvent));
    }
  }

  private synchronized void recordFailure(String endpoint, Exception cause) {
    if (failingEndpoints.add(endpoint)) {
      LOG.warn("The uplink to {} is down, and will be retried: {}", endpoint, cause.toString());
    }
  }

  private synchronized void recordRecovery(String endpoint) {
    failingEndpoints.remove(endpoint);
  }

  private synchronized void removeConnection(long linkId) {
    connectionsById.remove(linkId);
  }

  private void abortConnections() {
    connectionsById.values().forEach(UplinkConnection::abortConnection);
  }

  private void reportNetwork() {
    if (!closed) {
      RadioEvent event = new RadioEvent.NetworkChanged(network != null, billed);
      Consumer<List<RadioEvent>> receiver = listener;
      reporter.execute(() -> receiver.accept(List.of(event)));
    }
  }
}
