package org.vikela.cli.device;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.vikela.cli.client.Terminal;
import org.vikela.node.program.ProgramDirectory;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** A command whose first argument is a programme's directory, which it opens and locks. */
abstract class DirectoryCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = ProgramCommand.DIRECTORY_HELP)
  private Path directory;

  @Override
  public final Integer call() throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      runCommand(program);
    }
    return 0;
  }

  abstract void runCommand(ProgramDirectory program) throws IOException;

  final void printLine(String text) {
    spec.commandLine().getOut().println(Terminal.escapeControls(text));
  }
}
