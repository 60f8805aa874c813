package org.vikela.cli.device;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Policies;
import org.vikela.core.platform.FileScale;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.routing.Routing;
import org.vikela.node.LanNode;
import org.vikela.node.NodeSettings;
import org.vikela.node.store.UserDirectories;
import org.vikela.runtime.enrol.EnrolmentClient;
import org.vikela.runtime.enrol.EnrolmentCode;
import org.vikela.runtime.enrol.ServerDiscovery;
import org.vikela.runtime.lan.LanRadio;
import org.vikela.runtime.lan.SocketRouter;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.FileKeyStorage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code node} command. */
@Command(
    name = "node",
    description = "Run one device on a LAN or as a hub, with its web app and HTTP API.",
    sortOptions = false,
    abbreviateSynopsis = true,
    usageHelpWidth = 100,
    footerHeading = "%nExamples:%n",
    footer = {
      "  vikela node -d devices/clinic",
      "  vikela node -d amina --enroll CODE",
      "  vikela node -d devices/amina --odk-destination clinic",
      "  vikela node -d devices/post --kiss /dev/ttyUSB0,firmware=meshcore,frequency-mhz=869.525",
      "  vikela node -d devices/amina --bind 127.0.0.1 --port 0 --api-port 0 --peer 127.0.0.1:8471"
    })
public final class NodeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = {"-d", "--data-directory"},
      required = true,
      paramLabel = "DIR",
      description = "A directory made by 'vikela program', or a new one for --enroll.")
  private Path dataDirectory;

  @Option(
      names = {"--enroll", "--enrol"},
      paramLabel = "CODE[@HOST[:PORT]]",
      description =
          "First enrol with a code from 'vikela program invite', unless DIR is enrolled. Without HOST, the laptop is found by broadcast.")
  private @Nullable String enrolmentCode;

  @Mixin private NetworkOptions network;

  @Option(
      names = "--odk-destination",
      paramLabel = "ID",
      description = "Serve ODK Collect, and send its submissions to this device.")
  private @Nullable String odkDestination;

  @Option(
      names = "--cache-bytes",
      paramLabel = "N",
      description = "The size of the file store. Default: ${DEFAULT-VALUE}.")
  private long cacheBytes = DeviceSettings.DEFAULT.cacheBytes();

  @Option(
      names = "--copy-limit",
      paramLabel = "N",
      description =
          "The most devices that may hold one of this device's notes at once. Default: ${DEFAULT-VALUE}.")
  private int copyLimit = DeviceSettings.DEFAULT.urgentCopyLimit();

  @Option(
      names = "--routine-spend",
      paramLabel = "N",
      description =
          "The copies that a routine note uses until an urgent note follows it, or it nears expiry. Default: ${DEFAULT-VALUE}.")
  private int routineSpend = (int) Routing.ROUTINE_SPEND.defaultValue();

  @Option(
      names = "--energy-budget",
      paramLabel = "JOULES",
      description =
          "Model a handset's battery and scan windows, with this much energy for three days (a handset has 6000). Files stop when it runs low. Default: mains power, with no limit.")
  private @Nullable Long budgetJoules;

  @Option(
      names = "--listening",
      paramLabel = "POLICY",
      description = "The listening policy, as in a scenario. Default: ${DEFAULT-VALUE}.")
  private String listening = Policies.OWN;

  @Option(
      names = "--counter-directory",
      paramLabel = "DIR",
      description =
          "Holds the counter that detects a restored backup; never restore it. Default: $XDG_STATE_HOME/vikela, or ~/.local/state/vikela.")
  private @Nullable Path counterDirectory;

  @Mixin private KeyDirectoryOption keyDirectory;

  @Override
  public Integer call() throws IOException {
    NodeSettings settings = createSettings();
    if (enrolmentCode != null) {
      enrollDevice(EnrolmentCode.parseText(enrolmentCode));
    }
    try (LanNode node = LanNode.start(settings)) {
      Runtime.getRuntime().addShutdownHook(new Thread(node::close, "node-shutdown"));
      PrintWriter output = spec.commandLine().getOut();
      output.println("Device " + node.getDeviceId() + " is running; Ctrl-C stops it.");
      output.println("  Peers: UDP and TCP port " + node.getPeerPort());
      output.println("  API:   " + node.getEndpoint().url());
      output.println("  App:   " + node.getEndpoint().getAppUrl());
      if (odkDestination != null) {
        output.println("  ODK:   " + node.getOdkUrl());
      }
      node.waitUntilStopped();
    }
    return 0;
  }

  private void enrollDevice(EnrolmentCode code) throws IOException {
    DataDirectory directory = new DataDirectory(dataDirectory);
    PrintWriter output = spec.commandLine().getOut();
    if (directory.isEnrolled()) {
      output.println(dataDirectory + " is already enrolled, so --enroll is ignored.");
      return;
    }
    EnrolmentClient client =
        new EnrolmentClient(
            directory,
            new FileKeyStorage(keyDirectory.getDirectory()),
            ServerDiscovery.listProbeTargets(network.createLanSettings()),
            SocketRouter.SYSTEM);
    output.println("Enrolled as " + client.enrollDevice(code).enrolment().deviceId() + ".");
  }

  private NodeSettings createSettings() {
    if (budgetJoules != null && budgetJoules <= 0) {
      throw new IllegalArgumentException("--energy-budget must be positive, got " + budgetJoules);
    }
    DeviceSettings device =
        new DeviceSettings(
            budgetJoules == null
                ? RadioProfile.LAN
                : LanRadio.createBatteryProfile(budgetJoules.doubleValue()),
            copyLimit,
            copyLimit,
            cacheBytes,
            FileScale.NONE,
            new Policies(
                Policies.OWN,
                listening,
                Policies.OWN,
                Policies.OWN,
                Map.of(Routing.ROUTINE_SPEND.key(), (double) routineSpend)));
    return new NodeSettings(
        new DataDirectory(dataDirectory),
        counterDirectory == null ? UserDirectories.getStateDirectory() : counterDirectory,
        keyDirectory.getDirectory(),
        device.withUplinkEndpoints(network.listUplinkEndpoints()),
        network.createLanSettings(),
        network.getApiAddress(),
        odkDestination,
        network.createNetworkSettings());
  }
}
