package org.vikela.replay.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.vikela.replay.handset.NumberedOperation;
import org.vikela.replay.handset.Operation;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.state.Gateway;
import org.vikela.replay.state.WorkloadItem;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Fault;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.FileRequest;
import org.vikela.scenario.Lifecycle;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.PlannedTrip;
import org.vikela.scenario.Publication;
import org.vikela.scenario.Scenario;

/** The traffic, faults, coverage and links of a scenario, by device. Thread-safe. */
public final class Workloads {
  private record TimedOperation(long timeMicros, Operation operation) {}

  private final Map<Integer, List<Note>> notes;
  private final Map<Integer, List<Publication>> publications;
  private final Map<Integer, List<FileRequest>> requests;
  private final Map<Integer, List<PlannedTrip>> trips;
  private final Map<Integer, List<Fault>> faults;
  private final Map<Integer, List<Coverage>> coverage;
  private final Gateways gateways;
  private final List<DeviceSpec> devices;
  private final RunSettings settings;
  private final long durationMicros;

  /** The times of revocations, by the first device that is enrolled then, which is told of them. */
  private final Map<Integer, List<Long>> rosterImports;

  public Workloads(Scenario scenario, RunSettings settings) {
    this.settings = settings;
    durationMicros = scenario.durationMicros();
    notes = groupByDevice(scenario.notes(), Note::sender);
    publications = groupByDevice(scenario.publications(), Publication::publisher);
    requests = groupByDevice(scenario.requests(), FileRequest::device);
    faults = groupByDevice(scenario.faults(), Fault::device);
    trips = groupByDevice(scenario.trips(), PlannedTrip::device);
    coverage =
        groupByDevice(
            settings.installations().hasHub() ? scenario.coverage() : List.of(), Coverage::device);
    gateways = new Gateways(scenario.links(), settings.narrowband());
    devices = scenario.devices();
    rosterImports =
        groupByDevice(
            devices.stream()
                .map(device -> device.lifecycle().revokedMicros())
                .filter(timeMicros -> timeMicros < durationMicros)
                .toList(),
            this::findFirstEnrolled);
  }

  /** Returns a device's items by time. Traffic for a stopped device is moved to its restart. */
  public List<WorkloadItem> listItems(int device) {
    FaultTimeline timeline = new FaultTimeline(listOutages(device));
    List<TimedOperation> operations = listDiskOperations(device);
    for (TimedOperation traffic : listTraffic(device)) {
      operations.add(
          new TimedOperation(
              timeline.findRunningMicros(traffic.timeMicros()), traffic.operation()));
    }
    operations.sort(Comparator.comparingLong(TimedOperation::timeMicros));
    List<WorkloadItem> items = new ArrayList<>();
    timeline
        .getConditions()
        .forEach(
            (timeMicros, condition) ->
                items.add(new WorkloadItem.ChangeCondition(timeMicros, condition)));
    for (int sequence = 0; sequence < operations.size(); sequence++) {
      TimedOperation timed = operations.get(sequence);
      items.add(
          new WorkloadItem.SubmitOperation(
              timed.timeMicros(), new NumberedOperation(sequence, timed.operation())));
    }
    items.sort(Comparator.comparingLong(WorkloadItem::timeMicros));
    return items;
  }

  /** Returns when {@code device} can reach the hubs. */
  public SignalTimeline createSignalTimeline(int device) {
    return devices.get(device).hub()
        ? SignalTimeline.createForHub(device)
        : new SignalTimeline(coverage.getOrDefault(device, List.of()));
  }

  /** Returns the narrowband modems of {@code device}, with all of their links. */
  public Gateway getGateway(int device) {
    return gateways.getGateway(device);
  }

  private int findFirstEnrolled(long timeMicros) {
    return IntStream.range(0, devices.size())
        .filter(device -> devices.get(device).lifecycle().isEnrolledAt(timeMicros))
        .findFirst()
        .orElse(-1);
  }

  /** A device is off while it is not enrolled, and its replacement boots. */
  private List<Fault> listOutages(int device) {
    List<Fault> outages = new ArrayList<>(faults.getOrDefault(device, List.of()));
    Lifecycle lifecycle = devices.get(device).lifecycle();
    if (lifecycle.enrolledMicros() > 0) {
      outages.add(new Fault(-1, 0, device, FaultKind.CRASH, lifecycle.enrolledMicros(), 0));
    }
    if (lifecycle.replacedMicros() < durationMicros) {
      outages.add(new Fault(-1, lifecycle.replacedMicros(), device, FaultKind.CRASH, 0, 0));
    }
    if (lifecycle.revokedMicros() < durationMicros) {
      outages.add(
          new Fault(-1, lifecycle.revokedMicros(), device, FaultKind.CRASH, durationMicros, 0));
    }
    return outages;
  }

  /** Returns the multiples of {@code intervalMicros} at which {@code device} is enrolled. */
  private LongStream streamIntervalEnds(int device, long intervalMicros) {
    return LongStream.rangeClosed(1, intervalMicros == 0 ? 0 : durationMicros / intervalMicros)
        .map(count -> count * intervalMicros)
        .filter(devices.get(device).lifecycle()::isEnrolledAt);
  }

  private List<TimedOperation> listDiskOperations(int device) {
    List<TimedOperation> operations = new ArrayList<>();
    long replacedMicros = devices.get(device).lifecycle().replacedMicros();
    if (replacedMicros < durationMicros) {
      operations.add(new TimedOperation(replacedMicros, new Operation.ReplaceHandset()));
    }
    for (Fault fault : faults.getOrDefault(device, List.of())) {
      if (fault.kind() == FaultKind.DISK_WIPE) {
        operations.add(new TimedOperation(fault.timeMicros(), new Operation.WipeDisk()));
      } else if (fault.kind() == FaultKind.DISK_ROLLBACK) {
        // A new handset has no backup of its predecessor.
        long firstMicros = fault.timeMicros() < replacedMicros ? 0 : replacedMicros;
        long snapshotMicros = Math.max(firstMicros, fault.timeMicros() - fault.valueMicros());
        operations.add(
            new TimedOperation(snapshotMicros, new Operation.TakeSnapshot(fault.rowIndex())));
        operations.add(
            new TimedOperation(
                fault.timeMicros(), new Operation.RestoreSnapshot(fault.rowIndex())));
      }
    }
    return operations;
  }

  private List<TimedOperation> listTraffic(int device) {
    List<TimedOperation> traffic = new ArrayList<>();
    for (Publication row : publications.getOrDefault(device, List.of())) {
      traffic.add(new TimedOperation(row.timeMicros(), new Operation.PublishFile(row)));
    }
    for (Note row : notes.getOrDefault(device, List.of())) {
      traffic.add(new TimedOperation(row.timeMicros(), new Operation.SendNote(row)));
    }
    for (FileRequest row : requests.getOrDefault(device, List.of())) {
      traffic.add(new TimedOperation(row.timeMicros(), new Operation.RequestFile(row)));
    }
    for (PlannedTrip row : trips.getOrDefault(device, List.of())) {
      traffic.add(new TimedOperation(row.timeMicros(), new Operation.DeclareTrip(row)));
    }
    for (long timeMicros : rosterImports.getOrDefault(device, List.of())) {
      traffic.add(new TimedOperation(timeMicros, new Operation.ImportRoster()));
    }
    streamIntervalEnds(device, settings.getReadIntervalMicros())
        .forEach(
            endMicros -> traffic.add(new TimedOperation(endMicros, new Operation.ReadInbox())));
    // No step runs at the end of the run, so a sample precedes the end of its period.
    streamIntervalEnds(device, settings.getPeriodMicros())
        .forEach(
            endMicros ->
                traffic.add(
                    new TimedOperation(
                        endMicros - Micros.PER_SECOND, new Operation.SampleState(endMicros))));
    traffic.sort(Comparator.comparingLong(TimedOperation::timeMicros));
    return traffic;
  }

  private static <T> Map<Integer, List<T>> groupByDevice(List<T> rows, ToIntFunction<T> getDevice) {
    return rows.stream().collect(Collectors.groupingBy(getDevice::applyAsInt));
  }
}
