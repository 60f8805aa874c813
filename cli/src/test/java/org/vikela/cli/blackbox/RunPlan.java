package org.vikela.cli.blackbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a run. The defaults are those of {@link BlackBoxIT}. */
final class RunPlan {
  /** Longer than any run, so that an item with this TTL must arrive. */
  static final long LONG_TTL_SECONDS = TimeUnit.DAYS.toSeconds(300);

  @Option(names = "--seed", description = "Seeds the contacts, the traffic and the faults.")
  long seed = 1;

  @Option(names = "--dead-end", description = "Use four devices, of which one strands notes.")
  boolean deadEnd;

  @Option(names = "--villages")
  int villageCount = 3;

  @Option(names = "--village-size")
  int villageSize = 5;

  @Option(names = "--devices-per-process")
  int devicesPerProcess = 3;

  @Option(names = "--replayers", description = "On each machine.")
  int replayerCount = 2;

  @Option(names = "--speed", description = "Virtual seconds per wall second.")
  int speed = 60;

  @Option(names = "--urgent-copy-limit")
  int urgentCopyLimit = 5;

  @Option(names = "--routine-copy-limit")
  int routineCopyLimit = 3;

  @Option(names = "--load-s", description = "Wall seconds of traffic and faults.")
  int loadSeconds = 50;

  @Option(names = "--recovery-s", description = "Wall seconds of polling after the load.")
  int recoverySeconds = 60;

  @Option(
      names = "--tail-s",
      description = "Wall seconds of scenario after the recovery, for a machine that lags.")
  int tailSeconds = 90;

  @Option(names = "--notes-per-s", description = "On each machine, per wall second.")
  int notesPerSecond = 15;

  @Option(names = "--short-ttl-share", description = "The share of notes that can expire in a run.")
  double shortTtlShare = 0.4;

  @Option(names = "--titles")
  int titleCount = 12;

  @Option(names = "--fault-interval-ms", description = "Mean time between signals; 0 for none.")
  int faultIntervalMillis = 2_500;

  @Option(names = "--snapshot-interval-ms", description = "Time between freezes; 0 for none.")
  int snapshotIntervalMillis = 11_000;

  @Option(names = "--hosts", description = "As for replay, relative to the run directory.")
  @Nullable String hostsFile;

  @Option(names = "--host-index")
  int hostIndex;

  @Option(
      names = "--start-epoch-s",
      description = "Unix time at which the load starts; the same on all machines.")
  @Nullable Long startEpochSeconds;

  @Option(names = "--replaced", description = "This machine replaces one whose disk is lost.")
  boolean replaced;

  @Option(names = "--full-disk", description = "This machine's disk is filled during the run.")
  boolean fullDisk;

  @Option(names = "--lost-after-s", description = "Kill this machine's cluster during the load.")
  @Nullable Integer lostAfterSeconds;

  int getDurationSeconds() {
    return (loadSeconds + recoverySeconds + tailSeconds) * speed;
  }

  void writeSettings(Path scenarioDirectory, String routing) throws IOException {
    Files.createDirectories(scenarioDirectory);
    Files.write(
        scenarioDirectory.resolve("scenario.toml"),
        List.of(
            "duration_s = " + getDurationSeconds(),
            "routing = '" + routing + "'",
            "copy_limit.urgent = " + urgentCopyLimit,
            "copy_limit.routine = " + routineCopyLimit));
  }

  String formatReplayCommand(String outputDirectory) {
    return "replay scenario --output %s --file-scale 1 --seed %d --speed %d --replayers %d --devices-per-process %d"
            .formatted(outputDirectory, seed, speed, replayerCount, devicesPerProcess)
        + (hostsFile == null ? "" : " --hosts " + hostsFile + " --host-index " + hostIndex);
  }
}
