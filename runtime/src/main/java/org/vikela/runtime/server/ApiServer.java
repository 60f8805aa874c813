package org.vikela.runtime.server;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.vikela.runtime.api.ApiRoutes;
import org.vikela.runtime.driver.ChangeSignal;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.Credentials;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Route;

/** One HTTP listener for any number of devices, each with its own base URL and token. */
public final class ApiServer implements AutoCloseable {
  /** Each request in progress, a long poll included, holds a thread. Further ones are cut. */
  private static final int MAX_CONCURRENT_REQUESTS = 1024;

  private static final long IDLE_THREAD_SECONDS = 30;

  static {
    // The JDK writes headers and body separately; Nagle's algorithm would add 40 ms to each call.
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  private final HttpServer server;
  private final Dispatcher dispatcher;
  private final ExecutorService executor =
      new ThreadPoolExecutor(
          0,
          MAX_CONCURRENT_REQUESTS,
          IDLE_THREAD_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new DaemonThreads("api"));

  private ApiServer(HttpServer server, List<Route> extraRoutes) {
    this.server = server;
    dispatcher =
        new Dispatcher(
            Stream.of(ApiRoutes.ROUTES, AssetRoutes.ROUTES, extraRoutes)
                .flatMap(List::stream)
                .toList());
    server.createContext("/", dispatcher);
    server.setExecutor(executor);
    server.start();
  }

  /** Listens on {@code address}; port 0 selects a free port. */
  public static ApiServer start(InetSocketAddress address) throws IOException {
    return start(address, List.of());
  }

  /** Like {@link #start(InetSocketAddress)}, with {@code extraRoutes} under each device's URL. */
  public static ApiServer start(InetSocketAddress address, List<Route> extraRoutes)
      throws IOException {
    return new ApiServer(HttpServer.create(address, MAX_CONCURRENT_REQUESTS), extraRoutes);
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

  /** Cuts every connection. No thread is interrupted: that would close a device's open files. */
  @Override
  public void close() {
    server.stop(0);
    executor.shutdown();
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
    dispatcher.addTarget(new Request.Target(basePath, new Credentials(token), device, changes));
    return new DeviceEndpoint(
        URI.create("http://" + host + ":" + getPort() + basePath), token, device, changes);
  }
}
