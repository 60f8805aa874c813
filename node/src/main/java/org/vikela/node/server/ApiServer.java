package org.vikela.node.server;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.vikela.node.host.ChangeSignal;
import org.vikela.node.host.DeviceAccess;

/** One HTTP listener for any number of devices, each with its own base URL and token. */
public final class ApiServer implements AutoCloseable {
  private final HttpServer server;
  private final Map<String, DeviceEndpoint> endpointsByPath = new ConcurrentHashMap<>();

  private ApiServer(InetSocketAddress address) throws IOException {
    server = HttpServer.create(address, 0);
    server.start();
  }

  /** Listens on {@code address}; port 0 selects a free port. */
  public static ApiServer start(InetSocketAddress address) throws IOException {
    return new ApiServer(address);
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
    return addEndpoint("/devices/" + index, token, device);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private DeviceEndpoint addEndpoint(String basePath, String token, DeviceAccess device) {
    URI url =
        URI.create("http://" + server.getAddress().getHostString() + ":" + getPort() + basePath);
    DeviceEndpoint endpoint = new DeviceEndpoint(url, token, device, new ChangeSignal());
    endpointsByPath.put(basePath, endpoint);
    return endpoint;
  }
}
