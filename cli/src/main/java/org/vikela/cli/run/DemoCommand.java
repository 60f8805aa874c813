package org.vikela.cli.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.vikela.replay.cluster.config.ClusterConfig;
import org.vikela.replay.cluster.config.Fingerprint;
import org.vikela.replay.cluster.config.RunLayout;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.demo.DemoVillage;
import org.vikela.replay.cluster.demo.LiveView;
import org.vikela.replay.cluster.demo.NoteTracker;
import org.vikela.replay.cluster.launcher.Cluster;
import org.vikela.replay.cluster.launcher.ClusterFile;
import org.vikela.replay.cluster.launcher.RunDirectory;
import org.vikela.replay.settings.RunSettings;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.io.ScenarioWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code demo} command. */
@Command(
    name = "demo",
    description = {
      "Start a 24-device village and follow a referral.",
      "Each device is a process with its own disk, in a temporary directory. Ctrl-C stops them all."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  vikela demo", "  vikela demo --speed 120 --once", "  vikela demo --signal"})
public final class DemoCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--speed",
      paramLabel = "X",
      description = "Virtual seconds per wall second. Default: ${DEFAULT-VALUE}.")
  private String speed = "40";

  @Option(names = "--once", description = "Stop when the sender has the referral's receipt.")
  private boolean once;

  @Option(
      names = "--signal",
      description =
          "Add a hub. The couriers find 30 s of mobile signal, and never meet the clinic.")
  private boolean signal;

  @Override
  public Integer call() throws IOException {
    Timing timing = Timing.createDefault(ClusterOptions.parseSpeed(speed));
    if (!timing.isPaced()) {
      throw new IllegalArgumentException("--speed must be a number: the demo is paced");
    }
    RunLayout layout = new RunLayout(Files.createTempDirectory("vikela-demo-"));
    Path scenarioDirectory = layout.outputDirectory().resolve("scenario");
    DemoVillage village = new DemoVillage(signal);
    ScenarioWriter.writeTables(village, scenarioDirectory);
    Scenario scenario = village.load();
    RunSettings settings = RunSettings.resolve(scenario.header(), Map.of(), 1);
    Topology topology = Topology.createLocal(1);
    ClusterConfig config =
        new ClusterConfig(
            scenarioDirectory.toString(),
            layout.outputDirectory().toString(),
            settings,
            topology,
            timing,
            1,
            Fingerprint.compute(scenarioDirectory, settings, topology, timing));
    try (RunDirectory directory = new RunDirectory(layout);
        Cluster cluster = new Cluster(config, scenario)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteRun(cluster, layout)));
      directory.prepareRun(config);
      spec.commandLine()
          .getOut()
          .printf("Starting %d devices, one process each...%n", scenario.devices().size());
      runDemo(cluster, scenario, layout);
    }
    return 0;
  }

  private void runDemo(Cluster cluster, Scenario scenario, RunLayout layout) throws IOException {
    ClusterFile processes = cluster.start();
    NoteTracker tracker = new NoteTracker(layout.getHistoryDirectory(), scenario);
    List<LiveView.DeviceView> devices = new ArrayList<>();
    for (DeviceSpec device : scenario.devices()) {
      String appUrl = processes.getDevice(device.id()).formatAppUrl();
      devices.add(new LiveView.DeviceView(device.id(), device.village(), device.role(), appUrl));
    }
    try (LiveView view =
        new LiveView(tracker.getLinks(), devices, tracker, cluster::getPresentMicros)) {
      DemoConsole console = new DemoConsole(spec.commandLine().getOut(), processes, tracker);
      console.printIntroduction(view.getUrl(), layout.outputDirectory(), speed, signal);
      cluster.awaitEnd(
          () ->
              cluster.getPresentMicros() >= DemoVillage.REFERRAL_MICROS
                  && console.followReferral()
                  && once);
    }
  }

  private static void deleteRun(Cluster cluster, RunLayout layout) {
    cluster.close();
    try {
      DurableFiles.deleteRecursively(layout.outputDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
