package org.vikela.replay.cluster.launcher;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.vikela.replay.cluster.config.RunLayout;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.transport.Threads;

/**
 * Tells the launcher that another machine is lost. A request is an empty file that is named by the
 * machine's index. The launcher deletes it if it accepts it.
 */
public final class LossRequest {
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int POLL_MILLIS = 50;

  private LossRequest() {}

  /** Returns once the launcher of {@code layout} has accepted the request. */
  public static void submitRequest(RunLayout layout, int machine) throws IOException {
    if (!Files.isDirectory(layout.getLossDirectory())) {
      throw new IllegalArgumentException(
          layout.outputDirectory() + " is not the --output of a running replay");
    }
    Path file =
        Files.write(layout.getLossDirectory().resolve(String.valueOf(machine)), new byte[0]);
    for (int waitedMillis = 0;
        waitedMillis < TIMEOUT_MILLIS && Files.exists(file);
        waitedMillis += POLL_MILLIS) {
      Threads.sleepMillis(POLL_MILLIS);
    }
    if (Files.deleteIfExists(file)) {
      throw new IllegalArgumentException(
          "no running replay in "
              + layout.outputDirectory()
              + " has another machine with index "
              + machine);
    }
  }

  /**
   * Accepts the requests that name another machine of {@code topology}, and returns those machines.
   */
  static List<Integer> takeRequests(RunLayout layout, Topology topology) {
    File directory = layout.getLossDirectory().toFile();
    String[] names = directory.list((parent, name) -> name.matches("\\d{1,9}"));
    return Arrays.stream(names == null ? new String[0] : names)
        .map(Integer::valueOf)
        .filter(
            machine -> machine < topology.getMachineCount() && machine != topology.machineIndex())
        .filter(machine -> new File(directory, machine.toString()).delete())
        .toList();
  }
}
