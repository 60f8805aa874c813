package org.vikela.runtime.server;

import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.runtime.api.ApiRoutes;
import org.vikela.runtime.driver.ChangeSignal;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.Credentials;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Route;

/** One HTTP listener for any number of devices, each with its own base URL and token. */
public final class ApiServer implements AutoCloseable {
  public static final int DEFAULT_PORT = 8470;

  /** How long a client may neither send nor read. */
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(30);

  private final Dispatcher dispatcher;
  private final HttpListener server;

  private ApiServer(InetSocketAddress address, List<Route> extraRoutes) throws IOException {
    dispatcher =
        new Dispatcher(
            Stream.of(extraRoutes, ApiRoutes.ROUTES, AssetRoutes.ROUTES)
                .flatMap(List::stream)
                .collect(Collectors.toList()));
    server = new HttpListener(address, dispatcher, CLIENT_TIMEOUT);
  }

  /** Listens on {@code address}; port 0 selects a free port. */
  public static ApiServer start(InetSocketAddress address) throws IOException {
    return start(address, List.of());
  }

  /**
   * Like {@link #start(InetSocketAddress)}, with {@code extraRoutes} under each device's URL. They
   * take precedence.
   */
  public static ApiServer start(InetSocketAddress address, List<Route> extraRoutes)
      throws IOException {
    return new ApiServer(address, extraRoutes);
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  /** Serves a process's only device at the server's root. */
  public DeviceEndpoint addRootDevice(String token, DeviceAccess device) {
    return addEndpoint("", token, device);
  }

  /** Serves a device under {@code /devices/INDEX}. */
  public DeviceEndpoint addDevice(int index, String token, DeviceAccess device) {
    return addEndpoint(Dispatcher.DEVICE_PATH_PREFIX + index, token, device);
  }

  @Override
  public void close() {
    server.close();
  }

  private DeviceEndpoint addEndpoint(String basePath, String token, DeviceAccess device) {
    InetAddress address = server.getAddress().getAddress();
    if (address.isAnyLocalAddress()) {
      address = InetAddress.getLoopbackAddress();
    }
    String host =
        address instanceof Inet6Address
            ? "[" + address.getHostAddress() + "]"
            : address.getHostAddress();
    ChangeSignal changes = new ChangeSignal();
    Request.Target target = new Request.Target(basePath, new Credentials(token), device, changes);
    dispatcher.addTarget(target);
    return new DeviceEndpoint(
        URI.create("http://" + host + ":" + getPort() + basePath),
        token,
        device,
        changes,
        target.lock());
  }
}
