package org.vikela.replay.uplink;

import static org.vikela.replay.time.EventQueue.NEVER;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.settings.NarrowbandSettings;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.NarrowbandLink;
import org.vikela.scenario.Scenario;

/**
 * Holds the packets in transit, and grants limits. Every packet goes to or from a hub or a
 * narrowband gateway, which counts as a hub here. A device therefore affects a hub after one
 * latency, and another device after two.
 *
 * <p>The reports of one group must arrive in order; those of different groups need not. A report
 * costs O(log devices) while its group's members are unchanged. The state can be rebuilt from the
 * latest reports and promises, at the loss of the packets.
 */
public final class PacketRouter implements UplinkPort {
  /** A group, or a device that is in none. */
  private static final class Source implements Comparable<Source> {
    private final long ordinal;
    private boolean hasHub;

    /** The reported bound, or a packet's arrival if that is earlier and wakes the group. */
    private long boundMicros;

    private long reportedMicros;
    private List<GroupReport.Member> members = List.of();

    /** How many of {@code members} are not known to have moved on. */
    private int heldCount;

    private final List<DeviceEntry> membersWithPackets = new ArrayList<>(0);
    private @Nullable GroupId group;
    private Consumer<Grant> recipient = grant -> {};
    private long ticket;
    private boolean waiting;
    private long limitMicros;

    Source(long ordinal) {
      this.ordinal = ordinal;
    }

    @Override
    public int compareTo(Source other) {
      int order = Long.compare(boundMicros, other.boundMicros);
      return order != 0 ? order : Long.compare(ordinal, other.ordinal);
    }
  }

  private static final class DeviceEntry {
    /** Stands for the device while {@code holder} is null. */
    private final Source promise;

    private final List<Packet> packets = new ArrayList<>(0);
    private @Nullable Source holder;
    private long stayStartMicros;

    /** The latest promise that seemed older than the report of {@code holder}. */
    private @Nullable Promise deferred;

    DeviceEntry(Source promise) {
      this.promise = promise;
    }
  }

  private record Delivery(Consumer<Grant> recipient, Grant grant) {}

  private final long latencyMicros;
  private final DeviceEntry[] devices;
  private final Map<GroupId, Source> groups = new HashMap<>();
  private final NavigableSet<Source> hubSources = new TreeSet<>();
  private final NavigableSet<Source> otherSources = new TreeSet<>();
  private final NavigableSet<Source> waitingGroups = new TreeSet<>();
  private final List<Delivery> deliveries = new ArrayList<>();
  private long nextOrdinal;

  /** Creates a router for which each device may send at time 0, until it reports otherwise. */
  public PacketRouter(Scenario scenario, RunSettings settings) {
    latencyMicros =
        Math.min(
            settings.getUplinkLatencyMicros(),
            scenario.links().isEmpty() ? NEVER : NarrowbandSettings.LATENCY_MICROS);
    BitSet gateways = new BitSet();
    for (NarrowbandLink link : scenario.links()) {
      gateways.set(link.deviceA());
      gateways.set(link.deviceB());
    }
    devices = new DeviceEntry[scenario.devices().size()];
    for (int device = 0; device < devices.length; device++) {
      devices[device] = new DeviceEntry(new Source(nextOrdinal++));
      devices[device].promise.hasHub =
          settings.installations().isHub(device) || gateways.get(device);
      setPromise(devices[device], -1, 0);
    }
  }

  @Override
  public void submitReport(GroupReport report, Consumer<Grant> recipient) {
    applyChange(() -> applyReport(report, recipient));
  }

  @Override
  public void submitPromises(List<Promise> promises) {
    applyChange(() -> promises.forEach(promise -> applyPromise(promise, null)));
  }

  /** Ends a group whose replayer is lost. Its members keep its bound, until their next reports. */
  public void dissolveGroup(GroupId group) {
    applyChange(
        () -> {
          Source source = groups.remove(group);
          if (source != null) {
            removeSource(source);
            source.members.stream()
                .map(member -> devices[member.device()])
                .filter(device -> source.equals(device.holder))
                .forEach(
                    device ->
                        setPromise(
                            device,
                            -1,
                            Math.max(
                                source.reportedMicros,
                                device.deferred == null ? 0 : device.deferred.boundMicros())));
          }
        });
  }

  /** Returns the earliest bound of the selected devices that are in no group, or never. */
  public synchronized long findFirstPromise(IntPredicate isSelected) {
    return IntStream.range(0, devices.length)
        .filter(index -> devices[index].holder == null && isSelected.test(index))
        .mapToLong(index -> devices[index].promise.boundMicros)
        .reduce(NEVER, Math::min);
  }

  /** Lets the others run until {@code boundMicros} without the devices that are unreachable. */
  public void skipDevices(IntPredicate isUnreachable, long boundMicros) {
    applyChange(
        () -> {
          for (int index = 0; index < devices.length; index++) {
            DeviceEntry device = devices[index];
            if (device.holder == null
                && device.promise.boundMicros < boundMicros
                && isUnreachable.test(index)) {
              setPromise(device, -1, boundMicros);
            }
          }
        });
  }

  /** Recipients are called outside the lock. */
  private void applyChange(Runnable change) {
    List<Delivery> due;
    synchronized (this) {
      change.run();
      grantLimits();
      due = List.copyOf(deliveries);
      deliveries.clear();
    }
    due.forEach(delivery -> delivery.recipient().accept(delivery.grant()));
  }

  private void applyReport(GroupReport report, Consumer<Grant> recipient) {
    Source source = groups.computeIfAbsent(report.group(), group -> new Source(nextOrdinal++));
    removeSource(source);
    source.group = report.group();
    source.recipient = recipient;
    source.ticket = report.ticket();
    source.waiting = report.waiting();
    source.limitMicros = report.limitMicros();
    source.reportedMicros = report.boundMicros();
    source.boundMicros = report.boundMicros();
    report.promises().forEach(promise -> applyPromise(promise, source));
    if (source.heldCount != report.members().size() || !source.members.equals(report.members())) {
      source.members = report.members();
      source.hasHub = false;
      report.members().forEach(member -> claimMember(source, member));
    }
    if (report.members().isEmpty()) {
      groups.remove(report.group());
    } else {
      addSource(source);
      source.membersWithPackets.removeIf(device -> !source.equals(device.holder));
      checkArrival(source, findFirstArrival(source));
    }
    report.packets().forEach(this::routePacket);
  }

  /** A report from the device's next encounter may have overtaken {@code promise}. */
  private void applyPromise(Promise promise, @Nullable Source reporter) {
    DeviceEntry device = devices[promise.device()];
    Source holder = device.holder;
    if (holder == null
        ? promise.timeMicros() >= device.promise.reportedMicros
        : holder.equals(reporter) || promise.timeMicros() > holder.reportedMicros) {
      setPromise(device, promise.timeMicros(), promise.boundMicros());
    } else if (holder != null) {
      device.deferred =
          device.deferred == null ? promise : Promise.selectLater(device.deferred, promise);
    }
  }

  /** A report from the device's next encounter may have overtaken that of {@code source}. */
  private void claimMember(Source source, GroupReport.Member member) {
    DeviceEntry device = devices[member.device()];
    source.hasHub |= device.promise.hasHub;
    Source holder = device.holder;
    boolean later =
        holder == null
            ? source.reportedMicros >= device.promise.reportedMicros
            : member.stayStartMicros() > device.stayStartMicros
                || source.reportedMicros > holder.reportedMicros;
    if (later && !source.equals(holder)) {
      releaseDevice(device);
      device.holder = source;
      device.stayStartMicros = member.stayStartMicros();
      source.heldCount++;
      if (!device.packets.isEmpty()) {
        source.membersWithPackets.add(device);
      }
    }
  }

  private void setPromise(DeviceEntry device, long timeMicros, long boundMicros) {
    releaseDevice(device);
    device.promise.reportedMicros = timeMicros;
    device.promise.boundMicros = boundMicros;
    if (boundMicros != NEVER) {
      addSource(device.promise);
    }
  }

  private void releaseDevice(DeviceEntry device) {
    if (device.holder == null) {
      removeSource(device.promise);
    } else {
      device.holder.heldCount--;
      device.holder = null;
      device.deferred = null;
    }
  }

  private void routePacket(Packet packet) {
    DeviceEntry device = devices[packet.getDestination()];
    device.packets.add(packet);
    Source holder = device.holder;
    if (holder != null) {
      if (device.packets.size() == 1) {
        holder.membersWithPackets.add(device);
      }
      checkArrival(holder, packet.arrivalMicros());
    }
  }

  /** A packet wakes a waiting group. One that breaks a granted limit is delivered at once. */
  private void checkArrival(Source source, long arrivalMicros) {
    boolean late = !source.waiting && arrivalMicros < source.limitMicros;
    if ((source.waiting || late) && arrivalMicros < source.boundMicros) {
      removeSource(source);
      source.boundMicros = arrivalMicros;
      addSource(source);
    }
    if (late) {
      deliverPackets(source, 0);
    }
  }

  private static long findFirstArrival(Source source) {
    long firstMicros = NEVER;
    for (DeviceEntry device : source.membersWithPackets) {
      for (Packet packet : device.packets) {
        firstMicros = Math.min(firstMicros, packet.arrivalMicros());
      }
    }
    return firstMicros;
  }

  private void grantLimits() {
    long firstMicros = Math.min(findBound(hubSources, null), findBound(otherSources, null));
    for (var iterator = waitingGroups.iterator(); iterator.hasNext(); ) {
      Source source = iterator.next();
      if (source.boundMicros >= addLatency(addLatency(firstMicros))) {
        return;
      }
      long limitMicros = computeLimit(source);
      if (limitMicros > source.boundMicros) {
        iterator.remove();
        source.waiting = false;
        source.limitMicros = limitMicros;
        deliverPackets(source, source.ticket);
      }
    }
  }

  /** Omits the group's own packets, for which it lowers its limit itself. */
  private long computeLimit(Source source) {
    long otherMicros = findBound(otherSources, source);
    return addLatency(
        Math.min(
            findBound(hubSources, source), source.hasHub ? otherMicros : addLatency(otherMicros)));
  }

  private void deliverPackets(Source source, long ticket) {
    List<Packet> packets = new ArrayList<>(0);
    for (DeviceEntry device : source.membersWithPackets) {
      if (source.equals(device.holder)) {
        packets.addAll(device.packets);
        device.packets.clear();
      }
    }
    source.membersWithPackets.clear();
    if (source.group != null) {
      deliveries.add(
          new Delivery(
              source.recipient, new Grant(source.group, ticket, source.limitMicros, packets)));
    }
  }

  private static long findBound(NavigableSet<Source> sources, @Nullable Source excluded) {
    Source first = sources.isEmpty() ? null : sources.first();
    if (first != null && first.equals(excluded)) {
      first = sources.higher(first);
    }
    return first == null ? NEVER : first.boundMicros;
  }

  private long addLatency(long timeMicros) {
    return Math.min(timeMicros, NEVER - latencyMicros) + latencyMicros;
  }

  private void addSource(Source source) {
    (source.hasHub ? hubSources : otherSources).add(source);
    if (source.waiting) {
      waitingGroups.add(source);
    }
  }

  private void removeSource(Source source) {
    (source.hasHub ? hubSources : otherSources).remove(source);
    if (source.waiting) {
      waitingGroups.remove(source);
    }
  }
}
