package org.vikela.cli.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.EventLog;
import org.vikela.cli.run.ClusterProcess;

/** One machine's part of a run: its cluster, its clients and its process faults. */
final class BlackBoxRun {
  private static final String OUTPUT_DIRECTORY = "run";
  private static final long EXIT_TIMEOUT_SECONDS = 240;
  private static final long END_MARGIN_SECONDS = 5;

  private BlackBoxRun() {}

  /**
   * Runs the cluster in {@code directory} to the end of the scenario, and appends to {@code
   * recordFile}. Repeating the call after a power loss resumes the cluster and the clients.
   */
  static void recordRun(RunPlan plan, LoadPeriod period, Path directory, Path recordFile)
      throws IOException, InterruptedException {
    ContactScenario scenario = plan.deadEnd ? new DeadEndScenario(plan) : new FaultScenario(plan);
    scenario.writeFiles(directory.resolve("scenario"));
    Path clusterFile = directory.resolve(OUTPUT_DIRECTORY).resolve("cluster.json");
    // After a power loss, the file names processes and ports that no longer exist.
    Files.deleteIfExists(clusterFile);
    long launchMillis = System.currentTimeMillis();
    try (EventLog log = new EventLog(recordFile);
        ClusterProcess cluster =
            new ClusterProcess(directory, plan.formatReplayCommand(OUTPUT_DIRECTORY));
        TaskGroup tasks = new TaskGroup()) {
      List<Event> earlierEvents = EventLog.readEvents(recordFile);
      cluster.awaitClusterFile();
      period.awaitMachines();
      RecordingClient client = new RecordingClient(clusterFile, log);
      LoadContext context =
          new LoadContext(plan, client, log, tasks, scenario.listDevices(), earlierEvents, period);
      Process launcher = cluster.getProcess();
      List<DevicePoller> pollers = startClients(context, launchMillis);
      FaultInjector injector = new FaultInjector(context, launcher.toHandle());
      tasks.startTask(injector::injectFaults);
      if (plan.lostAfterSeconds != null) {
        LoadContext.sleepUntil(
            period.getStartMillis() + TimeUnit.SECONDS.toMillis(plan.lostAfterSeconds));
        cluster.createPoller().until(() -> hasInboxEntry(recordFile));
        injector.destroyMachine(recordFile);
        return;
      }

      long pauseMillis =
          period.getStartMillis()
              + TimeUnit.SECONDS.toMillis(
                  plan.getDurationSeconds() / plan.speed - END_MARGIN_SECONDS);
      if (!launcher.waitFor(pauseMillis - System.currentTimeMillis(), TimeUnit.MILLISECONDS)) {
        injector.pauseLauncherUntil(
            () -> pollers.stream().allMatch(DevicePoller::hasFinalOutcomes));
      }
      long timeoutSeconds =
          TimeUnit.MILLISECONDS.toSeconds(pauseMillis - System.currentTimeMillis())
              + END_MARGIN_SECONDS
              + EXIT_TIMEOUT_SECONDS;
      assertThat(launcher.waitFor(timeoutSeconds, TimeUnit.SECONDS))
          .as(() -> "the launcher exits within " + timeoutSeconds + " s:\n" + cluster.readLog())
          .isTrue();
      log.appendEvent(new Event.RunEnded(launcher.exitValue(), cluster.readLog()));
    }
  }

  private static boolean hasInboxEntry(Path recordFile) throws IOException {
    return EventLog.selectEvents(EventLog.readEvents(recordFile), Event.InboxRead.class).stream()
        .anyMatch(read -> read.lastIndex() > 0);
  }

  private static List<DevicePoller> startClients(LoadContext context, long launchMillis) {
    RunPlan plan = context.plan();
    Event started =
        new Event.RunStarted(
            plan.speed,
            plan.urgentCopyLimit,
            plan.routineCopyLimit,
            context.devices(),
            context.period().getPlannedEndMillis());
    context.log().appendEvent(started);
    List<String> devices = context.listLocalDevices();
    context.log().appendEvent(new Event.ProcessDown(devices, launchMillis, launchMillis));
    if (plan.fullDisk) {
      context.log().appendEvent(new Event.DiskMayFill(devices));
    }
    for (String device : devices) {
      if (plan.replaced && context.earlierEvents().isEmpty()) {
        context.log().appendEvent(new Event.DiskReplaced(device, launchMillis));
      }
    }
    List<DevicePoller> pollers =
        devices.stream().map(device -> new DevicePoller(context, device)).toList();
    pollers.forEach(poller -> context.tasks().startTask(poller::pollDevice));
    context.tasks().startTask(new NoteLoad(context)::sendNotes);
    if (plan.titleCount > 0) {
      FileLoad files = new FileLoad(context);
      context.tasks().startTask(files::publishTitles);
      context.tasks().startTask(files::requestAndFetchTitles);
    }
    return pollers;
  }
}
