package org.vikela.replay.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.ScanMode;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.engine.EnginePorts;
import org.vikela.replay.engine.Pacer;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.scheduler.Scheduler;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.simulation.SingleReplayer;
import org.vikela.replay.state.DeviceState;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Fault;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.Gathering;
import org.vikela.scenario.Installation;
import org.vikela.scenario.Micros;
import org.vikela.scenario.NarrowbandLink;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioHeader;

/**
 * Runs the scheduler and radio model on one thread, with devices that issue commands at given times
 * and record what they get. Clocks are exact and nothing is lost unless a test says otherwise.
 */
public final class ScriptedRun {
  public static final int DEVICE_COUNT = 60;

  /** An event, and the true time of the step that handled it. */
  public record Received<T>(long timeMicros, T event) {
    public double getSeconds() {
      return Micros.toSeconds(timeMicros);
    }
  }

  private record Action(int device, long timeMicros, RadioCommand command) {}

  private final long durationMicros;
  private final Map<String, String> settings =
      new HashMap<>(
          Map.of("clock.wander_ppm", "0", "radio.advert_loss", "0", "radio.dial_failure", "0"));
  private final List<Contact> contacts = new ArrayList<>();
  private final List<Attendance> attendances = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();
  private final List<Coverage> coverage = new ArrayList<>();
  private final List<NarrowbandLink> links = new ArrayList<>();
  private final List<DeviceSpec> devices = new ArrayList<>(createDevices(DEVICE_COUNT));
  private final List<Action> actions = new ArrayList<>();
  private final List<HandsetRequest> requests = new ArrayList<>();
  private final List<HistoryRecord> history = new ArrayList<>();
  private Function<HandsetRequest, Optional<HandsetReply>> interceptor =
      request -> Optional.empty();
  private IntUnaryOperator taskSelector = taskCount -> 0;
  private int commitsPerAction;
  private long coalescingMicros;

  public ScriptedRun(double durationSeconds) {
    durationMicros = Micros.fromSeconds(durationSeconds);
  }

  /** Returns {@code frameCount} payload frames that each take {@code airBytes} of airtime. */
  public static List<Frame> createFrames(int frameCount, int airBytes) {
    return IntStream.range(0, frameCount)
        .mapToObj(index -> new Frame(new byte[] {(byte) index}, airBytes - 1, airBytes))
        .toList();
  }

  public void setValue(String key, Object value) {
    settings.put(key, value.toString());
  }

  public void setCommitsPerAction(int commitCount) {
    commitsPerAction = commitCount;
  }

  public void setCoalescingSeconds(double seconds) {
    coalescingMicros = Micros.fromSeconds(seconds);
  }

  public void setInterceptor(Function<HandsetRequest, Optional<HandsetReply>> next) {
    interceptor = next;
  }

  /** Has {@code selector} pick the index of the next task, from the number of runnable ones. */
  public void setTaskSelector(IntUnaryOperator selector) {
    taskSelector = selector;
  }

  public void setInstallation(int device, Installation installation) {
    devices.set(device, devices.get(device).withInstallation(installation));
  }

  /** Call this in order of time for each device. */
  public void addCoverage(double startSeconds, double endSeconds, int device, long bytesPerSecond) {
    coverage.add(
        new Coverage(
            Micros.fromSeconds(startSeconds),
            Micros.fromSeconds(endSeconds),
            device,
            bytesPerSecond));
  }

  public void addLink(NarrowbandLink link) {
    links.add(link);
  }

  public void addContact(double startSeconds, double endSeconds, int deviceA, int deviceB) {
    addContact(
        new Contact(
            Micros.fromSeconds(startSeconds), Micros.fromSeconds(endSeconds), deviceA, deviceB));
  }

  public void addContact(Contact contact) {
    contacts.add(contact);
  }

  /** Adds devices to the run's one gathering; call this in order of {@code startSeconds}. */
  public void addAttendees(
      double startSeconds, double endSeconds, int firstDevice, int deviceCount) {
    for (int device = firstDevice; device < firstDevice + deviceCount; device++) {
      attendances.add(
          new Attendance(
              Micros.fromSeconds(startSeconds), Micros.fromSeconds(endSeconds), device, "square"));
    }
  }

  /** As {@link #addAttendees}, for one device at a position on a line. */
  public void addAttendeeAt(double startSeconds, double endSeconds, int device, double eastMeters) {
    attendances.add(
        new Attendance(
            Micros.fromSeconds(startSeconds),
            Micros.fromSeconds(endSeconds),
            device,
            "square",
            new Attendance.Position(eastMeters, 0)));
  }

  public void addFault(
      double seconds, int device, FaultKind kind, double durationSeconds, double value) {
    faults.add(
        new Fault(
            faults.size(),
            Micros.fromSeconds(seconds),
            device,
            kind,
            Micros.fromSeconds(durationSeconds),
            Micros.fromSeconds(value)));
  }

  public void addCommand(double seconds, int device, RadioCommand command) {
    actions.add(new Action(device, Micros.fromSeconds(seconds), command));
  }

  public void addAdvert(double seconds, int device, AdvertInterval interval) {
    addCommand(seconds, device, new RadioCommand.SetAdvert(new byte[] {(byte) device}, interval));
  }

  public void addScan(double seconds, int device, ScanMode mode) {
    addCommand(seconds, device, new RadioCommand.SetScan(mode));
  }

  /** Dials at {@code seconds}, after scanning for 3 s; {@code peer} advertises from then on. */
  public void addDial(double seconds, int device, int peer) {
    addAdvert(seconds - 3, peer, AdvertInterval.MILLIS_100);
    addScan(seconds - 3, device, ScanMode.CONTINUOUS);
    addScan(seconds, device, ScanMode.OFF);
    addCommand(seconds, device, new RadioCommand.Connect(peer));
  }

  /**
   * Links {@code clients} to {@code owner} at 6 s, creates a group at 10 s and joins it at 12 s.
   */
  public void addGroup(int owner, int channel, int... clients) {
    addCommand(10, owner, new RadioCommand.CreateGroup(channel));
    for (int client : clients) {
      addDial(3, client, owner);
      addCommand(12, client, new RadioCommand.JoinGroup(1));
    }
  }

  public void runScenario() {
    resumeScenario(List.of(), 0);
  }

  /** Runs from {@code startSeconds}, as after a restart with the checkpoint {@code states}. */
  public void resumeScenario(List<DeviceState> states, double startSeconds) {
    ScenarioHeader header = new ScenarioHeader(durationMicros, 0, devices);
    Contact.sortAndMerge(contacts);
    Scenario scenario =
        new Scenario(
            header,
            contacts,
            listGatherings(),
            List.of(),
            List.of(),
            Map.of(),
            List.of(),
            faults,
            List.of(),
            coverage,
            NarrowbandLink.sortAndTrim(links));
    List<Runnable> tasks = new ArrayList<>();
    EnginePorts ports =
        new EnginePorts(this::stepHandsets, tasks::add, Pacer.UNLIMITED, history::add);
    CompletableFuture<Void> completion =
        new Scheduler(
                scenario, RunSettings.resolve(header, settings, 1), ports, new SingleReplayer())
            .start(states, Micros.fromSeconds(startSeconds));
    while (!tasks.isEmpty()) {
      tasks.remove(taskSelector.applyAsInt(tasks.size())).run();
    }
    assertThat(completion).isDone();
    completion.join();
  }

  public static List<DeviceSpec> createDevices(int deviceCount) {
    return IntStream.range(0, deviceCount)
        .mapToObj(
            index ->
                new DeviceSpec("device-" + index, "village", "worker", 0, 0, OptionalLong.empty()))
        .toList();
  }

  public List<HandsetRequest> listRequests(int device) {
    return requests.stream().filter(request -> request.device() == device).toList();
  }

  public <T extends RadioEvent> List<Received<T>> listEvents(int device, Class<T> type) {
    List<Received<T>> received = new ArrayList<>();
    for (HandsetRequest request : listRequests(device)) {
      request.events().stream()
          .filter(type::isInstance)
          .forEach(event -> received.add(new Received<>(request.timeMicros(), type.cast(event))));
    }
    return received;
  }

  public List<Double> listEventSeconds(int device, Class<? extends RadioEvent> type) {
    return listEvents(device, type).stream().map(Received::getSeconds).toList();
  }

  public <T extends HistoryRecord> List<T> listRecords(Class<T> type) {
    return history.stream().filter(type::isInstance).map(type::cast).toList();
  }

  public HistoryRecord.DeviceTotals getTotals(int device) {
    return listRecords(HistoryRecord.DeviceTotals.class).stream()
        .filter(totals -> totals.device() == device && totals.timeMicros() == durationMicros)
        .findFirst()
        .orElseThrow();
  }

  private List<Gathering> listGatherings() {
    if (attendances.isEmpty()) {
      return List.of();
    }
    long endMicros = attendances.stream().mapToLong(Attendance::endMicros).max().orElseThrow();
    return List.of(
        new Gathering("square", attendances.get(0).startMicros(), endMicros, attendances));
  }

  private CompletableFuture<List<HandsetReply>> stepHandsets(List<HandsetRequest> batch) {
    requests.addAll(batch);
    return CompletableFuture.completedFuture(
        batch.stream()
            .map(request -> interceptor.apply(request).orElseGet(() -> runActions(request)))
            .toList());
  }

  private HandsetReply runActions(HandsetRequest request) {
    List<RadioCommand> commands = new ArrayList<>();
    long nextTimerMicros = Long.MAX_VALUE;
    for (Iterator<Action> iterator = actions.iterator(); iterator.hasNext(); ) {
      Action action = iterator.next();
      long delayMicros = action.timeMicros() - request.timeMicros();
      if (action.device() == request.device() && delayMicros <= 0) {
        commands.add(action.command());
        iterator.remove();
      } else if (action.device() == request.device()) {
        nextTimerMicros =
            Math.min(nextTimerMicros, request.reading().monotonicMicros() + delayMicros);
      }
    }
    return new HandsetReply.Stepped(
        new DeviceOutput(
            commands, nextTimerMicros, commands.size() * commitsPerAction, coalescingMicros),
        0);
  }
}
