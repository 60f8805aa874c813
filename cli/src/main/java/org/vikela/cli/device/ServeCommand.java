package org.vikela.cli.device;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.Terminal;
import org.vikela.node.program.EnrolmentServer;
import org.vikela.node.program.Invitations;
import org.vikela.node.program.RosterPusher;
import org.vikela.runtime.enrol.ServerDiscovery;
import org.vikela.runtime.lan.LanSockets;
import org.vikela.runtime.store.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code program serve} command. */
@Command(
    name = "serve",
    description = "Enrol invited devices over the LAN. Other programme commands work meanwhile.",
    footerHeading = "%nExamples:%n",
    footer = {ServeCommand.EXAMPLE, ServeCommand.EXAMPLE + " --push program/devices/office"})
final class ServeCommand implements Callable<Integer> {
  static final String EXAMPLE = "  vikela program serve program";

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = ProgramCommand.DIRECTORY_HELP)
  private Path directory;

  @Option(
      names = "--push",
      paramLabel = "DATA_DIR",
      description =
          "Give each new roster to this running node, which passes it to devices that enrolled earlier.")
  private @Nullable Path pushDirectory;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "The UDP and TCP port; 0 selects one. Devices find only the default, ${DEFAULT-VALUE}, by themselves.")
  private int port = ServerDiscovery.DEFAULT_PORT;

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description =
          "The address to listen on. Devices find only the default, ${DEFAULT-VALUE}, by themselves.")
  private String bindHost = "0.0.0.0";

  @Override
  public Integer call() throws IOException, InterruptedException {
    InetSocketAddress address = NetworkOptions.resolveAddress("--bind and --port", bindHost, port);
    Invitations invitations = new Invitations(directory, Clock.systemUTC());
    try (EnrolmentServer server = new EnrolmentServer(invitations, address, this::printLine)) {
      List<String> hosts =
          address.getAddress().isAnyLocalAddress()
              ? LanSockets.listLocalAddresses().stream()
                  .map(local -> local.getAddress().getHostAddress())
                  .toList()
              : List.of(bindHost);
      hosts.forEach(host -> printLine("Address: " + host + ":" + server.getPort()));
      printLine("Enrolment is open on UDP and TCP port " + server.getPort() + "; Ctrl-C stops it.");
      invitations.describeUnconfirmedCodes().ifPresent(this::printLine);
      if (pushDirectory != null) {
        new RosterPusher(directory, new DataDirectory(pushDirectory), this::printLine)
            .pushChanges();
      }
      server.waitUntilClosed();
    } catch (BindException e) {
      throw new IOException(
          "cannot listen on %s:%d (%s); stop the other 'vikela program serve', or change --bind or --port"
              .formatted(bindHost, port, e.getMessage()),
          e);
    }
    return 0;
  }

  private void printLine(String text) {
    spec.commandLine().getOut().println(Terminal.escapeControls(text));
  }
}
