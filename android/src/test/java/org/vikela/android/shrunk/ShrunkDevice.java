package org.vikela.android.shrunk;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Paths;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.Reading;
import org.vikela.node.store.JdbcConnection;
import org.vikela.runtime.DeviceHost;
import org.vikela.runtime.RunningDevice;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.lan.LanRadio;
import org.vikela.runtime.lan.LanSettings;
import org.vikela.runtime.odk.OpenRosaRoutes;
import org.vikela.runtime.server.ApiServer;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.FileKeyStorage;

/** Runs the app's shrunk classes on a JVM, with one peer on the loopback address. */
public record ShrunkDevice(int peerPort) implements DeviceHost<LanRadio> {
  private static final String HOST = "127.0.0.1";

  /** Takes the data directory, a state directory and the peer's port. Prints the ODK URL. */
  public static void main(String[] arguments) throws IOException {
    RunningDevice<LanRadio> device =
        RunningDevice.start(
            new RunningDevice.Storage(
                new DataDirectory(Paths.get(arguments[0])),
                Paths.get(arguments[1], "counter"),
                new FileKeyStorage(Paths.get(arguments[1], "keys")),
                JdbcConnection.PORTS),
            DeviceSettings.DEFAULT,
            new ShrunkDevice(Integer.parseInt(arguments[2])));
    System.out.println("ODK: " + device.getEndpoint().getOdkUrl());
    device.waitUntilStopped();
  }

  @Override
  public LanRadio openRadio() throws IOException {
    return LanRadio.bind(
        new LanSettings(
            new InetSocketAddress(HOST, 0), List.of(new InetSocketAddress(HOST, peerPort))),
        RadioProfile.LAN);
  }

  @Override
  public Reading takeReading(LanRadio radio) {
    return new Reading(
        TimeUnit.NANOSECONDS.toMicros(System.nanoTime()),
        System.currentTimeMillis(),
        RadioProfile.ANDROID.budget().joules(),
        0);
  }

  @Override
  public ApiServer startServer(DeviceAccess device, LanRadio radio) throws IOException {
    return ApiServer.start(
        new InetSocketAddress(HOST, 0),
        OpenRosaRoutes.createRoutes(device, () -> Optional.of("clinic")));
  }
}
