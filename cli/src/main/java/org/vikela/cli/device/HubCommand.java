package org.vikela.cli.device;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.vikela.cli.client.Terminal;
import org.vikela.core.identity.Hub;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.identity.Roster;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.runtime.lan.LanSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code program hub} command. */
@Command(
    name = "hub",
    description = "Manage the servers that devices connect to whenever they have a network.",
    synopsisSubcommandLabel = "COMMAND",
    footerHeading = "%nExample:%n",
    footer = HubCommand.ADD_EXAMPLE)
final class HubCommand {
  static final String ADD_EXAMPLE = "  vikela program hub add program hub-1 hub-1.example.org";

  private static final String ID_HELP = "The id of the server's device.";

  @Spec private CommandSpec spec;

  @Command(
      name = "add",
      mixinStandardHelpOptions = true,
      description = "Make an enrolled device a hub, or change its address.",
      footerHeading = "%nExample:%n",
      footer = ADD_EXAMPLE)
  void addHub(
      @Parameters(paramLabel = "DIR", description = ProgramCommand.DIRECTORY_HELP) Path directory,
      @Parameters(paramLabel = "ID", description = ID_HELP) String deviceId,
      @Parameters(
              paramLabel = "HOST[:PORT]",
              description =
                  "Its address on the Internet. Default port: " + LanSettings.DEFAULT_PORT + ".")
          String address)
      throws IOException {
    String endpoint = NetworkOptions.parseEndpoint("the hub's address", address);
    changeHubs(
        directory,
        (authority, hubs) -> {
          Member device = authority.getMember(deviceId);
          if (!device.isActiveDevice()) {
            throw new IllegalArgumentException(
                "a hub must be an enrolled device, but '%s' is %s"
                    .formatted(deviceId, device.isFacility() ? "a facility" : "withdrawn"));
          }
          hubs.removeIf(hub -> hub.deviceIndex() == device.index());
          for (Hub other : hubs) {
            if (other.endpoint().equals(endpoint)) {
              throw new IllegalArgumentException(
                  "%s is the address of the hub '%s'; remove that hub first"
                      .formatted(endpoint, getDeviceId(authority.getRoster(), other)));
            }
          }
          hubs.add(new Hub(device.index(), endpoint));
        });
  }

  @Command(
      name = "remove",
      mixinStandardHelpOptions = true,
      description = "Stop using a hub. Its device stays enrolled.",
      footerHeading = "%nExample:%n",
      footer = "  vikela program hub remove program hub-1")
  void removeHub(
      @Parameters(paramLabel = "DIR", description = ProgramCommand.DIRECTORY_HELP) Path directory,
      @Parameters(paramLabel = "ID", description = ID_HELP) String deviceId)
      throws IOException {
    changeHubs(
        directory,
        (authority, hubs) -> {
          int deviceIndex = authority.getMember(deviceId).index();
          if (!hubs.removeIf(hub -> hub.deviceIndex() == deviceIndex)) {
            throw new IllegalArgumentException("'" + deviceId + "' is not a hub");
          }
        });
  }

  @Command(
      name = "list",
      mixinStandardHelpOptions = true,
      description = "List the hubs.",
      footerHeading = "%nExample:%n",
      footer = "  vikela program hub list program")
  void listHubs(
      @Parameters(paramLabel = "DIR", description = ProgramCommand.DIRECTORY_HELP) Path directory)
      throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      printHubs(program.readRoster());
    }
  }

  private void changeHubs(Path directory, BiConsumer<ProgramAuthority, List<Hub>> change)
      throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      ProgramSettings settings = program.readRoster().getSettings();
      program.changeRoster(
          authority -> {
            List<Hub> hubs = new ArrayList<>(settings.hubs());
            change.accept(authority, hubs);
            authority.setSettings(settings.withHubs(hubs));
            return hubs;
          });
      printHubs(program.readRoster());
    }
    spec.commandLine().getOut().println(ProgramCommand.PUSH_NOTICE);
  }

  private void printHubs(Roster roster) {
    PrintWriter output = spec.commandLine().getOut();
    if (roster.getSettings().hubs().isEmpty()) {
      output.println("The programme has no hub.");
      return;
    }
    List<List<String>> rows = new ArrayList<>(List.of(List.of("HUB", "ADDRESS", "STATUS")));
    for (Hub hub : roster.getSettings().hubs()) {
      rows.add(
          List.of(
              getDeviceId(roster, hub),
              hub.endpoint(),
              roster.listHubs().contains(hub) ? "in use" : "withdrawn"));
    }
    output.println(Terminal.escapeControls(Terminal.formatTable(rows)));
  }

  private static String getDeviceId(Roster roster, Hub hub) {
    return Objects.requireNonNull(roster.findMember(hub.deviceIndex())).enrolment().deviceId();
  }
}
