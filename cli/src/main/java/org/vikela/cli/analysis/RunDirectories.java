package org.vikela.cli.analysis;

import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Parameters;

/** The positional parameters of {@code check} and {@code report}. */
final class RunDirectories {
  @Parameters(
      arity = "1..*",
      paramLabel = "DIR",
      description =
          "The output directory of a run or of one of its machines, or a parent of such directories.")
  List<Path> paths;
}
