package org.vikela.node;

import java.io.IOException;
import org.vikela.node.store.JdbcConnection;
import org.vikela.runtime.RunningDevice;
import org.vikela.runtime.server.DeviceEndpoint;
import org.vikela.runtime.store.FileKeyStorage;

/** One enrolled device with its store, LAN, uplinks and HTTP API. */
public final class LanNode implements AutoCloseable {
  private final RunningDevice<NodeRadio> device;

  private LanNode(RunningDevice<NodeRadio> device) {
    this.device = device;
  }

  /** Returns once the device has loaded its state and its API answers. */
  public static LanNode start(NodeSettings settings) throws IOException {
    RunningDevice.Storage storage =
        new RunningDevice.Storage(
            settings.dataDirectory(),
            settings.counterDirectory(),
            new FileKeyStorage(settings.keyDirectory()),
            JdbcConnection.PORTS);
    return new LanNode(
        RunningDevice.start(
            storage,
            settings.device(),
            new LanHost(settings, new BootClock(), new BatteryNotices())));
  }

  public String getDeviceId() {
    return device.getDeviceId();
  }

  public DeviceEndpoint getEndpoint() {
    return device.getEndpoint();
  }

  /** Returns the UDP and TCP port for peers. */
  public int getPeerPort() {
    return device.getRadio().getPort();
  }

  /** Returns the server URL for ODK Collect, which answers if an ODK destination is set. */
  public String getOdkUrl() {
    return getEndpoint().getOdkUrl();
  }

  /** Returns after {@link #close}, or throws the storage failure that stopped the device. */
  public void waitUntilStopped() {
    device.waitUntilStopped();
  }

  @Override
  public void close() {
    device.close();
  }
}
