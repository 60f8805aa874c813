package org.vikela.runtime.radio;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.driver.Transport;

/**
 * Several transports behind one. All of them advertise and scan. A peer has one address on however
 * many it is heard, and a dial tries those in order until one opens a link.
 */
public final class CombinedTransport implements Transport {
  /** A peer's address on one transport, and when it was last heard there. */
  private record Route(int transportIndex, int address, long heardMicros) {
    boolean hasAddress(int otherTransportIndex, int otherAddress) {
      return transportIndex == otherTransportIndex && address == otherAddress;
    }
  }

  /** The first of {@code routes} is being dialled. */
  private record Dial(int address, Deque<Route> routes) {}

  private final List<Transport> transports;
  private final long addressTtlMicros;
  private final LongSupplier clock;
  private final PeerTable<Map<Integer, Route>> peers = new PeerTable<>();
  private @Nullable Dial dial;
  private volatile Consumer<List<RadioEvent>> listener = events -> {};

  /**
   * Combines {@code transports}, the preferred one first.
   *
   * @param clock microseconds, suspend included
   */
  public CombinedTransport(List<Transport> transports, long addressTtlMicros, LongSupplier clock) {
    this.transports = transports;
    this.addressTtlMicros = addressTtlMicros;
    this.clock = clock;
  }

  @Override
  public void startReporting(Consumer<List<RadioEvent>> eventListener) {
    listener = eventListener;
    for (int index = 0; index < transports.size(); index++) {
      int transportIndex = index;
      transports.get(index).startReporting(events -> reportEvents(transportIndex, events));
    }
  }

  @Override
  public synchronized void executeCommand(RadioCommand command) {
    if (command instanceof RadioCommand.Connect connect) {
      startDial(connect.address());
    } else if (command instanceof RadioCommand.Send send) {
      forwardCommand(
          send.linkId(),
          linkId ->
              new RadioCommand.Send(linkId, send.frames(), send.reportCompletion(), send.urgent()));
    } else if (command instanceof RadioCommand.Close close) {
      forwardCommand(close.linkId(), RadioCommand.Close::new);
    } else if (command instanceof RadioCommand.JoinGroup join) {
      executeCommand(new RadioCommand.LeaveGroup());
      forwardCommand(join.linkId(), RadioCommand.JoinGroup::new);
    } else {
      if (command instanceof RadioCommand.Reset) {
        dial = null;
      }
      transports.forEach(transport -> transport.executeCommand(command));
    }
  }

  private void forwardCommand(long linkId, LongFunction<RadioCommand> commandFactory) {
    transports
        .get((int) (linkId % transports.size()))
        .executeCommand(commandFactory.apply(linkId / transports.size()));
  }

  private long combineLinkId(int transportIndex, long linkId) {
    return linkId * transports.size() + transportIndex;
  }

  private void startDial(int address) {
    Map<Integer, Route> heard = peers.findRoute(address);
    Deque<Route> routes = new ArrayDeque<>(heard == null ? List.of() : heard.values());
    routes.removeIf(route -> clock.getAsLong() - route.heardMicros() > addressTtlMicros);
    if (dial != null || routes.isEmpty()) {
      DaemonThreads.startThread(
          "dial-failure", () -> listener.accept(List.of(new RadioEvent.ConnectFailed(address))));
    } else {
      dial = new Dial(address, routes);
      dialRoute(routes.getFirst());
    }
  }

  private void dialRoute(Route route) {
    transports
        .get(route.transportIndex())
        .executeCommand(new RadioCommand.Connect(route.address()));
  }

  private void reportEvents(int transportIndex, List<RadioEvent> events) {
    List<RadioEvent> translated = new ArrayList<>();
    for (RadioEvent event : events) {
      RadioEvent result = translateEvent(transportIndex, event);
      if (result != null) {
        translated.add(result);
      }
    }
    if (!translated.isEmpty()) {
      listener.accept(translated);
    }
  }

  private synchronized @Nullable RadioEvent translateEvent(int transportIndex, RadioEvent event) {
    if (event instanceof RadioEvent.AdvertHeard advert) {
      return recordAdvert(transportIndex, advert);
    } else if (event instanceof RadioEvent.ConnectFailed failed) {
      return continueDial(transportIndex, failed.address());
    } else if (event instanceof RadioEvent.LinkOpened opened) {
      return recordLink(transportIndex, opened);
    } else if (event instanceof RadioEvent.FramesReceived received) {
      return new RadioEvent.FramesReceived(
          combineLinkId(transportIndex, received.linkId()), received.frames());
    } else if (event instanceof RadioEvent.SendCompleted completed) {
      return new RadioEvent.SendCompleted(combineLinkId(transportIndex, completed.linkId()));
    } else if (event instanceof RadioEvent.LinkProgressed progressed) {
      return new RadioEvent.LinkProgressed(combineLinkId(transportIndex, progressed.linkId()));
    } else if (event instanceof RadioEvent.LinkClosed closed) {
      return new RadioEvent.LinkClosed(combineLinkId(transportIndex, closed.linkId()));
    } else if (event instanceof RadioEvent.BearerChanged changed) {
      return new RadioEvent.BearerChanged(
          combineLinkId(transportIndex, changed.linkId()), changed.bearer());
    }
    return event;
  }

  private RadioEvent recordAdvert(int transportIndex, RadioEvent.AdvertHeard advert) {
    Map<Integer, Route> known = peers.findRoute(advert.payload());
    Map<Integer, Route> routes = known == null ? new TreeMap<>() : known;
    routes.put(transportIndex, new Route(transportIndex, advert.address(), clock.getAsLong()));
    return new RadioEvent.AdvertHeard(peers.putRoute(advert.payload(), routes), advert.payload());
  }

  private RadioEvent recordLink(int transportIndex, RadioEvent.LinkOpened opened) {
    Dial ended = findDial(transportIndex, opened.address());
    int address;
    if (ended == null) {
      address =
          peers.resolveAddress(
              routes ->
                  routes.values().stream()
                      .anyMatch(route -> route.hasAddress(transportIndex, opened.address())));
    } else {
      address = ended.address();
      dial = null;
    }
    return new RadioEvent.LinkOpened(
        combineLinkId(transportIndex, opened.linkId()), address, opened.initiator());
  }

  /** Dials the next route after a failure. Returns the dial's failure if there is none. */
  private @Nullable RadioEvent continueDial(int transportIndex, int failedAddress) {
    Dial failed = findDial(transportIndex, failedAddress);
    if (failed == null) {
      return null;
    }
    failed.routes().removeFirst();
    if (failed.routes().isEmpty()) {
      dial = null;
      return new RadioEvent.ConnectFailed(failed.address());
    }
    dialRoute(failed.routes().getFirst());
    return null;
  }

  private @Nullable Dial findDial(int transportIndex, int address) {
    return dial != null && dial.routes().getFirst().hasAddress(transportIndex, address)
        ? dial
        : null;
  }
}
