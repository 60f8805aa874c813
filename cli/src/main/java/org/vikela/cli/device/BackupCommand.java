package org.vikela.cli.device;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.store.JdbcConnection;
import org.vikela.runtime.store.Backup;
import org.vikela.runtime.store.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code backup} command. */
@Command(
    name = "backup",
    description = "Copy a programme, or a device's data directory while its node runs.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  vikela backup clinic /media/usb/clinic-2027-01-31",
      "  vikela backup program /media/usb/program-2027-01-31"
    })
public final class BackupCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "DIRECTORY",
      description = "What to copy. It is not changed.")
  private Path source;

  @Parameters(
      index = "1",
      paramLabel = "COPY",
      description = "A directory that does not exist yet.")
  private Path target;

  @Override
  public Integer call() throws IOException {
    DataDirectory device = new DataDirectory(source);
    if (ProgramDirectory.hasKey(source)) {
      try (ProgramDirectory program = ProgramDirectory.open(source)) {
        program.writeBackup(target);
      }
      printLine("Copied the programme to " + target + ". It has the key, so keep it secret.");
    } else if (device.isEnrolled()) {
      int damagedCount = Backup.copyDevice(JdbcConnection.PORTS, device, target);
      printLine("Copied the device to " + target + ".");
      if (damagedCount > 0) {
        printLine(damagedCount + " values are damaged in " + source + ", and so in the copy.");
        return 1;
      }
    } else {
      throw new IllegalArgumentException(source + " holds no programme and no enrolled device");
    }
    return 0;
  }

  private void printLine(String line) {
    spec.commandLine().getOut().println(line);
  }
}
