package org.vikela.core.message.exchange;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.narrowband.GatewayStatus;
import org.vikela.core.session.NarrowbandTable;
import org.vikela.core.session.Session;

/** Passes new copies, rumors and routes to the narrowband sessions, of which a device has few. */
final class NarrowbandDispatcher {
  private final Kernel kernel;
  private final NarrowbandTable table;
  private final Relay relay;
  private final GatewayPaths paths;
  private final Map<Integer, NarrowbandExchange> exchangesByPeer = new LinkedHashMap<>();

  NarrowbandDispatcher(Kernel kernel, NarrowbandTable table, Relay relay, GatewayPaths paths) {
    this.kernel = kernel;
    this.table = table;
    this.relay = relay;
    this.paths = paths;
    paths
        .routing()
        .getGatewayRoutes()
        .setListener(() -> exchangesByPeer.values().forEach(NarrowbandExchange::onRoutesChanged));
  }

  NarrowbandExchange addExchange(
      Session session, TokenPolicy policy, OfferSender offers, TransferSender transfers) {
    int peerIndex = session.getPeer().index();
    NarrowbandExchange exchange =
        new NarrowbandExchange(
            kernel,
            session,
            Objects.requireNonNull(table.findLink(peerIndex)),
            relay,
            paths,
            policy,
            offers,
            transfers);
    exchangesByPeer.put(peerIndex, exchange);
    return exchange;
  }

  void removeExchange(Session session) {
    NarrowbandExchange exchange = exchangesByPeer.remove(session.getPeer().index());
    if (exchange != null) {
      exchange.onClosed();
    }
  }

  void dispatchCopies(List<Copy> copies) {
    exchangesByPeer.values().forEach(exchange -> exchange.addCopies(copies));
  }

  void dispatchRumors() {
    exchangesByPeer.values().forEach(NarrowbandExchange::addNewRumors);
  }

  List<GatewayStatus> listStatuses() {
    return table
        .getModems()
        .listStatuses(
            modemIndex ->
                exchangesByPeer.values().stream()
                    .filter(exchange -> exchange.getModemIndex() == modemIndex)
                    .map(NarrowbandExchange::describeLink)
                    .collect(Collectors.toList()));
  }
}
