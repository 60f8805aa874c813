package org.vikela.cli.blackbox;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.vikela.cli.blackbox.log.EventLog;
import org.vikela.cli.blackbox.validator.RecordValidator;
import org.vikela.cli.blackbox.validator.Violation;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The black-box test for longer runs and several machines; see journal/black-box-faults.md. */
@Command(name = "black-box", subcommands = CommandLine.HelpCommand.class)
public final class BlackBoxMain {
  private BlackBoxMain() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BlackBoxMain()).execute(arguments));
  }

  @Command(
      name = "record",
      showDefaultValues = true,
      description = "Run this machine's cluster and clients. Needs -Dvikela.executable=PATH.")
  void recordRun(
      @Parameters(paramLabel = "RUN_DIRECTORY") Path directory,
      @Parameters(paramLabel = "RECORD_FILE") Path recordFile,
      @Mixin RunPlan plan)
      throws IOException, InterruptedException {
    BlackBoxRun.recordRun(plan, new LoadPeriod(plan, 1), directory, recordFile);
  }

  @Command(name = "validate", description = "Check the records of all machines of a run.")
  int validateRecords(
      @Parameters(paramLabel = "RECORD_FILE", arity = "1..*") List<Path> recordFiles)
      throws IOException {
    RecordValidator validator = new RecordValidator(EventLog.readEvents(recordFiles));
    List<Violation> violations = validator.findViolations();
    violations.forEach(System.out::println);
    validator.computeStatistics().forEach((name, value) -> System.out.println(name + " " + value));
    System.out.println("violation_count " + violations.size());
    return violations.isEmpty() ? 0 : 1;
  }
}
