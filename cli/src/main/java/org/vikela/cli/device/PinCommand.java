package org.vikela.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.ClientCommand;
import org.vikela.core.app.Pin;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.Roster;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code pin} command. */
@Command(
    name = "pin",
    description = "Set or remove the PIN that locks a device's app.",
    subcommands = {
      PinCommand.SetCommand.class,
      PinCommand.RemoveCommand.class,
      PinCommand.CodeCommand.class
    },
    synopsisSubcommandLabel = "COMMAND",
    footerHeading = "%nExamples:%n",
    footer = {PinCommand.SET_EXAMPLE, PinCommand.REMOVE_EXAMPLE, PinCommand.CODE_EXAMPLE})
public final class PinCommand {
  static final String SET_EXAMPLE = "  vikela pin set -d devices/clinic --pin";
  static final String REMOVE_EXAMPLE = "  vikela pin remove -d devices/clinic";
  static final String CODE_EXAMPLE = "  vikela pin code program amina 482913";

  private static final String PATH = "/v1/pin";

  private PinCommand() {}

  @Command(
      name = "set",
      description = "Set or replace the PIN of a running device.",
      footer = SET_EXAMPLE)
  static final class SetCommand extends ClientCommand {
    @Option(
        names = "--pin",
        required = true,
        interactive = true,
        arity = "0..1",
        paramLabel = "DIGITS",
        prompt = "PIN: ",
        description = "4 to 12 digits. Without them, the command asks.")
    private String pin;

    @Option(
        names = "--idle-timeout",
        paramLabel = "SECONDS",
        description =
            "The time without input after which the app locks. Default: unchanged, or 300.")
    private @Nullable Long idleTimeoutSeconds;

    @Override
    protected int runCommand(DeviceClient client) throws IOException {
      JsonNode body = Json.createObject().put("pin", pin).put("idle_timeout_s", idleTimeoutSeconds);
      client.putJson(PATH, body);
      printResult(client.postAction("/v1/lock"), state -> "The app is locked with the new PIN.");
      return 0;
    }
  }

  @Command(
      name = "remove",
      description = "Remove the PIN of a running device, without knowing it.",
      footer = REMOVE_EXAMPLE)
  static final class RemoveCommand extends ClientCommand {
    @Override
    protected int runCommand(DeviceClient client) throws IOException {
      printResult(client.deleteResource(PATH), state -> "The app has no PIN.");
      return 0;
    }
  }

  @Command(
      name = "code",
      description = "Print the code that a worker types to remove a forgotten PIN.",
      footerHeading = "%nExample:%n",
      footer = CODE_EXAMPLE)
  static final class CodeCommand implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Parameters(index = "0", paramLabel = "DIR", description = ProgramCommand.DIRECTORY_HELP)
    private Path directory;

    @Parameters(index = "1", paramLabel = "ID", description = "The device's id.")
    private String deviceId;

    @Parameters(index = "2", paramLabel = "NUMBER", description = "The number on its lock screen.")
    private String challenge;

    @Override
    public Integer call() throws IOException {
      if (!challenge.matches("[0-9]{6}")) {
        throw new IllegalArgumentException("NUMBER must be 6 digits, got '" + challenge + "'");
      }
      PrivateKeys programKeys = ProgramDirectory.readProgramKeys(directory);
      Roster roster = DataDirectory.readRoster(ProgramDirectory.getRosterFile(directory));
      Member member = roster.findMember(deviceId);
      if (member == null || !member.isActiveDevice()) {
        throw new IllegalArgumentException(
            "'" + deviceId + "' is not an enrolled, unrevoked device");
      }
      String code = Pin.computeResetCode(programKeys, roster.getKeys(member), challenge);
      spec.commandLine().getOut().println(code);
      return 0;
    }
  }
}
