package org.vikela.cli.client.note;

import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.ClientCommand;
import org.vikela.node.client.DeviceClient;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;

/** The {@code inbox} command. */
@Command(
    name = "inbox",
    description = "Print, search, mark, delete, export or forward received notes.",
    footer = {
      "  vikela inbox -d devices/clinic --follow --json",
      "  vikela inbox -d devices/clinic --unread --urgent",
      "  vikela inbox -d devices/clinic --set-status 41 --state arrived",
      "  vikela inbox -d devices/clinic --export notes.zip",
      "  vikela inbox -d devices/clinic --follow --cursor emr.cursor --webhook http://localhost:9000/in"
    })
public final class InboxCommand extends ClientCommand {
  @ArgGroup(exclusive = false, heading = "%nRead or forward, in order:%n")
  private @Nullable InboxReadOptions reading;

  @ArgGroup(exclusive = false, heading = "%nSearch, newest first:%n")
  private @Nullable InboxSearchOptions search;

  @ArgGroup(heading = "%nChange or export:%n")
  private @Nullable InboxActions action;

  @Override
  protected int runCommand(DeviceClient client) throws IOException, InterruptedException {
    if (Stream.of(reading, search, action).filter(Objects::nonNull).count() > 1) {
      throw new IllegalArgumentException(
          "options that read in order, that search, and that change or export cannot be combined; --help groups them");
    } else if (action != null) {
      action.runAction(this, client);
    } else if (search != null) {
      search.printMatches(this, client);
    } else {
      Objects.requireNonNullElseGet(reading, InboxReadOptions::new).readEntries(this, client);
    }
    return 0;
  }
}
