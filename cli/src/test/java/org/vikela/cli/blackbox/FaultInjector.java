package org.vikela.cli.blackbox;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.EventLog;
import org.vikela.cli.run.ClusterProcess;

/** Kills, pauses and freezes processes. It signals only {@code launcher} and its children. */
final class FaultInjector {
  private static final int TICK_MILLIS = 20;
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

  /** Twice the failure timeout of a paced run, so that about half of the pauses exceed it. */
  private static final int MAX_PAUSE_MILLIS = 6_000;

  /** Long enough for the freezes of several machines to overlap. */
  private static final int MIN_FREEZE_MILLIS = 1_500;

  enum Kind {
    KILL_DEVICE("KILL", "devices"),
    STOP_REPLAYER("STOP", "replayers"),
    STOP_DEVICE("STOP", "devices"),
    KILL_REPLAYER("KILL", "replayers");

    private final String signal;
    private final String clusterField;

    Kind(String signal, String clusterField) {
      this.signal = signal;
      this.clusterField = clusterField;
    }
  }

  private static final List<Kind> CYCLE =
      List.of(
          Kind.KILL_DEVICE,
          Kind.STOP_REPLAYER,
          Kind.KILL_DEVICE,
          Kind.STOP_DEVICE,
          Kind.KILL_REPLAYER,
          Kind.KILL_DEVICE);

  private final LoadContext context;
  private final ProcessHandle launcher;
  private final Random random;
  private final Map<ProcessHandle, Long> resumeMillisByProcess = new HashMap<>();
  private int faultCount;

  FaultInjector(LoadContext context, ProcessHandle launcher) {
    this.context = context;
    this.launcher = launcher;
    random = context.createRandom("faults");
  }

  /** Returns at the end of the load, with no process stopped. */
  void injectFaults() throws IOException, InterruptedException {
    LoadContext.sleepUntil(context.getStartMillis());
    long faultMillis = drawFaultMillis();
    long snapshotMillis = findSnapshotMillis();
    try {
      while (context.isLoadRunning()) {
        long nowMillis = System.currentTimeMillis();
        if (nowMillis >= snapshotMillis) {
          takeSnapshot();
          snapshotMillis = findSnapshotMillis();
        } else if (nowMillis >= faultMillis && injectFault(CYCLE.get(faultCount % CYCLE.size()))) {
          faultCount++;
          faultMillis = drawFaultMillis();
        }
        resumeProcesses(System.currentTimeMillis());
        Thread.sleep(TICK_MILLIS);
      }
    } finally {
      resumeProcesses(Long.MAX_VALUE);
    }
  }

  /**
   * Kills the replayers, waits until {@code recordFile} has each final inbox, and kills the rest.
   */
  void destroyMachine(Path recordFile) throws IOException {
    waitForInboxReads(recordFile, 0);
    long startMillis = System.currentTimeMillis();
    sendSignal("STOP", launcher);
    for (JsonNode pid :
        context.client().reloadClusterFile().required("replayers").findValues("pid")) {
      launcher
          .children()
          .filter(child -> child.pid() == pid.asLong())
          .forEach(ProcessHandle::destroyForcibly);
    }
    // A device sends only through its replayer, so no later step can release a receipt.
    for (Event.Call call : waitForInboxReads(recordFile, System.currentTimeMillis()).values()) {
      context.log().appendEvent(new Event.LastInboxRead(call));
    }
    launcher.descendants().forEach(ProcessHandle::destroyForcibly);
    launcher.destroyForcibly();
    context
        .log()
        .appendEvent(
            new Event.ProcessDown(
                context.listLocalDevices(), startMillis, System.currentTimeMillis()));
  }

  /**
   * Keeps the launcher from ending the run until {@code condition} holds, or for {@link
   * #READ_TIMEOUT}. A lagging cluster would cover the scenario's idle tail between two polls.
   */
  void pauseLauncherUntil(BooleanSupplier condition) throws IOException, InterruptedException {
    long endMillis = System.currentTimeMillis() + READ_TIMEOUT.toMillis();
    if (!condition.getAsBoolean()) {
      sendSignal("STOP", launcher);
      while (!condition.getAsBoolean() && System.currentTimeMillis() < endMillis) {
        Thread.sleep(TICK_MILLIS);
      }
      sendSignal("CONT", launcher);
    }
  }

  /** Returns an inbox call of each local device that started after {@code afterMillis}. */
  private Map<String, Event.Call> waitForInboxReads(Path recordFile, long afterMillis) {
    Callable<Map<String, Event.Call>> reader =
        () ->
            EventLog.selectEvents(EventLog.readEvents(recordFile), Event.InboxRead.class).stream()
                .map(Event.InboxRead::call)
                .filter(call -> call.startMillis() > afterMillis)
                .collect(Collectors.toMap(Event.Call::device, call -> call, (first, last) -> last));
    int deviceCount = context.listLocalDevices().size();
    return await().atMost(READ_TIMEOUT).until(reader, calls -> calls.size() == deviceCount);
  }

  private long drawFaultMillis() {
    int interval = context.plan().faultIntervalMillis;
    return interval == 0
        ? Long.MAX_VALUE
        : System.currentTimeMillis() + random.nextInt(2 * interval);
  }

  /** Returns the next multiple of the interval since the start, which all machines agree on. */
  private long findSnapshotMillis() {
    int interval = context.plan().snapshotIntervalMillis;
    long nowMillis = System.currentTimeMillis();
    return interval == 0
        ? Long.MAX_VALUE
        : nowMillis + interval - (nowMillis - context.getStartMillis()) % interval;
  }

  /** Returns false if the drawn process has already ended. */
  private boolean injectFault(Kind kind) throws IOException {
    JsonNode entries = context.client().reloadClusterFile().required(kind.clusterField);
    List<JsonNode> pids = entries.findValues("pid");
    long pid = pids.get(random.nextInt(pids.size())).asLong();
    Optional<ProcessHandle> process =
        launcher.children().filter(child -> child.pid() == pid).findAny();
    if (process.isEmpty()) {
      return false;
    }
    // Any replayer can be the arbiter of a device's encounter.
    List<String> devices =
        kind.clusterField.equals("replayers")
            ? context.devices()
            : context.listLocalDevices().stream()
                .filter(device -> entries.required(device).required("pid").asLong() == pid)
                .toList();
    long nowMillis = System.currentTimeMillis();
    sendSignal(kind.signal, process.get());
    if (kind == Kind.KILL_DEVICE) {
      context
          .log()
          .appendEvent(new Event.ProcessDown(devices, nowMillis, System.currentTimeMillis()));
    }
    if (kind.signal.equals("STOP")) {
      resumeMillisByProcess.put(process.get(), nowMillis + random.nextInt(MAX_PAUSE_MILLIS));
    }
    context.log().appendEvent(new Event.FaultInjected(nowMillis, kind.name(), pid, devices));
    return true;
  }

  /** Stops the launcher first, so that it cannot start a process that the freeze would miss. */
  private void takeSnapshot() throws IOException, InterruptedException {
    freezeProcess(launcher);
    for (ProcessHandle child : launcher.children().toList()) {
      freezeProcess(child);
    }
    long startMillis = System.currentTimeMillis();
    Map<String, Event.Flash> flash =
        FlashInspector.inspectDevices(context.client().reloadClusterFile());
    LoadContext.sleepUntil(startMillis + MIN_FREEZE_MILLIS);
    context.log().appendEvent(new Event.Snapshot(startMillis, System.currentTimeMillis(), flash));
  }

  private void freezeProcess(ProcessHandle process) throws IOException {
    resumeMillisByProcess.putIfAbsent(process, 0L);
    sendSignal("STOP", process);
  }

  private void resumeProcesses(long nowMillis) throws IOException {
    for (ProcessHandle process : List.copyOf(resumeMillisByProcess.keySet())) {
      if (resumeMillisByProcess.get(process) <= nowMillis) {
        resumeMillisByProcess.remove(process);
        sendSignal("CONT", process);
      }
    }
  }

  private static void sendSignal(String signal, ProcessHandle process) throws IOException {
    try {
      if (process.isAlive()) {
        ClusterProcess.sendSignal(signal, process.pid());
      }
    } catch (AssertionError e) {
      // A killed process can be reaped between the check and the signal.
      if (process.isAlive()) {
        throw e;
      }
    }
  }
}
