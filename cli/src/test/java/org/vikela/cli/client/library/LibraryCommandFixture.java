package org.vikela.cli.client.library;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.cli.VikelaCommand;
import org.vikela.node.testing.TestProgram;

/** Runs commands against real nodes. */
abstract class LibraryCommandFixture {
  @RegisterExtension final TestProgram program = new TestProgram();
  @TempDir Path directory;

  final StringWriter output = new StringWriter();

  int runCommand(String deviceId, Object... arguments) {
    output.getBuffer().setLength(0);
    String address = "--data-directory=" + program.getDataDirectory(deviceId).path();
    return VikelaCommand.createCommandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(output, true))
        .execute(
            Stream.concat(Stream.of(arguments).map(String::valueOf), Stream.of(address))
                .toArray(String[]::new));
  }
}
