package org.vikela.android.radio;

import android.content.Context;
import android.net.ConnectivityManager;
import android.net.LinkProperties;
import android.net.Network;
import android.net.NetworkCapabilities;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.IORunnable;
import org.slf4j.LoggerFactory;
import org.vikela.runtime.lan.LanSockets;
import org.vikela.runtime.lan.SocketRouter;

/**
 * Routes traffic for a Wi-Fi or Ethernet subnet to that network. Android sends it to the default
 * network, which is mobile data when the Wi-Fi has no Internet access. A hotspot's and a Wi-Fi
 * Direct group's subnets need an unbound socket, so the whole process cannot be bound.
 */
public final class NetworkRouter implements SocketRouter {
  private record NetworkBinder(Network network) implements Binder {
    @Override
    public void bindSocket(Socket socket) {
      tryBinding(() -> network.bindSocket(socket));
    }

    @Override
    public void bindSocket(DatagramSocket socket) {
      tryBinding(() -> network.bindSocket(socket));
    }
  }

  private final ConnectivityManager connectivity;

  public NetworkRouter(Context context) {
    connectivity = Objects.requireNonNull(context.getSystemService(ConnectivityManager.class));
  }

  /** A VPN may forbid the binding, and still let an unbound socket reach its target. */
  static void tryBinding(IORunnable binding) {
    try {
      binding.run();
    } catch (IOException e) {
      LoggerFactory.getLogger(NetworkRouter.class)
          .debug("The socket stays unbound: {}", e.toString());
    }
  }

  @Override
  public Optional<Binder> findBinder(InetAddress target) {
    return listLocalNetworks().stream()
        .filter(network -> hasSubnetOf(network, target))
        .findFirst()
        .map(NetworkBinder::new);
  }

  /** Some handsets cannot list their interfaces, and a hotspot has no {@link Network}. */
  @Override
  public List<InetSocketAddress> listBroadcastAddresses(int port) {
    Set<InetSocketAddress> targets =
        new LinkedHashSet<>(SocketRouter.super.listBroadcastAddresses(port));
    listLocalNetworks().stream()
        .map(connectivity::getLinkProperties)
        .filter(Objects::nonNull)
        .flatMap(properties -> properties.getLinkAddresses().stream())
        .filter(link -> link.getAddress() instanceof Inet4Address)
        .forEach(
            link ->
                targets.add(
                    new InetSocketAddress(
                        LanSockets.computeBroadcastAddress(
                            link.getAddress(), link.getPrefixLength()),
                        port)));
    return new ArrayList<>(targets);
  }

  @SuppressWarnings("deprecation") // The replacement of getAllNetworks is asynchronous.
  private List<Network> listLocalNetworks() {
    try {
      return Stream.of(connectivity.getAllNetworks())
          .filter(this::isLocal)
          .collect(Collectors.toList());
    } catch (SecurityException e) {
      // On some builds of Android 11, getNetworkCapabilities fails despite the permission.
      LoggerFactory.getLogger(NetworkRouter.class)
          .debug("Reading the networks failed: {}", e.toString());
      return List.of();
    }
  }

  private boolean isLocal(Network network) {
    NetworkCapabilities capabilities = connectivity.getNetworkCapabilities(network);
    return capabilities != null
        && (capabilities.hasTransport(NetworkCapabilities.TRANSPORT_WIFI)
            || capabilities.hasTransport(NetworkCapabilities.TRANSPORT_ETHERNET));
  }

  private boolean hasSubnetOf(Network network, InetAddress target) {
    LinkProperties properties = connectivity.getLinkProperties(network);
    return properties != null
        && properties.getRoutes().stream()
            .anyMatch(route -> !route.isDefaultRoute() && route.matches(target));
  }
}
