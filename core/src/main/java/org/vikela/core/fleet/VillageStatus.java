package org.vikela.core.fleet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxSummary;

/**
 * Tells a dead handset from a cut-off village. A village is judged against the present, and a
 * device against its village. Each may lag by the caller's threshold plus the age that the
 * village's reports usually reach before newer ones replace them.
 */
public final class VillageStatus {
  public static final long DEFAULT_THRESHOLD_MICROS = 3 * Micros.DAY;

  private static final int LOW_BATTERY_PERCENT = 10;

  /** One resident in this many may be elsewhere, and report although the village is cut off. */
  private static final int TRAVELLER_DIVISOR = 10;

  /** From this many values on, no quantile is the lowest, which may be a traveller's. */
  private static final int MIN_COUNT_WITH_TRAVELLER = 5;

  /** The state of a village, from worst to best. */
  public enum State {
    CUT_OFF,
    NEVER_HEARD,
    REPORTING
  }

  /** The state of a device, from worst to best. */
  public enum DeviceState {
    /** Its village went on reporting for long after it stopped. */
    SILENT,
    NEVER_HEARD,
    /** It stopped together with its village. */
    CUT_OFF,
    LOW_BATTERY,
    REPORTING
  }

  private final List<DeviceReport> devices;
  private final List<DeviceReport.Observation> observations;
  private final @Nullable Long ageMicros;
  private final long peakAgeMicros;
  private final long thresholdMicros;
  private final Map<DeviceState, Integer> deviceCounts = new EnumMap<>(DeviceState.class);

  private VillageStatus(List<DeviceReport> devices, long thresholdMicros) {
    this.devices = devices;
    this.thresholdMicros = thresholdMicros;
    observations =
        devices.stream()
            .map(DeviceReport::latest)
            .filter(Objects::nonNull)
            .collect(Collectors.toList());
    ageMicros = findQuantile(observation -> observation.age().minimumMicros(), TRAVELLER_DIVISOR);
    peakAgeMicros =
        Objects.requireNonNullElse(findQuantile(DeviceReport.Observation::peakAgeMicros, 2), 0L);
    devices.sort(
        Comparator.comparing(this::getDeviceState)
            .thenComparing(device -> !device.hasUrgentProblem())
            .thenComparingLong(device -> -device.getSilenceMicros()));
    devices.forEach(device -> deviceCounts.merge(getDeviceState(device), 1, Integer::sum));
  }

  /** Groups {@code reports} by village, the worst first. */
  public static List<VillageStatus> assessVillages(
      List<DeviceReport> reports, long thresholdMicros) {
    Map<Integer, List<DeviceReport>> reportsByVillage = new TreeMap<>();
    for (DeviceReport report : reports) {
      reportsByVillage
          .computeIfAbsent(report.member().villageIndex(), index -> new ArrayList<>())
          .add(report);
    }
    return reportsByVillage.values().stream()
        .map(devices -> new VillageStatus(devices, thresholdMicros))
        .sorted(
            Comparator.comparing(VillageStatus::getState)
                .thenComparing(
                    village -> village.devices.stream().noneMatch(DeviceReport::hasUrgentProblem))
                .thenComparingDouble(
                    village ->
                        village.getState() == State.REPORTING ? -village.getMissingShare() : 0)
                .thenComparingLong(village -> -Objects.requireNonNullElse(village.ageMicros, 0L)))
        .collect(Collectors.toList());
  }

  public String getName() {
    return devices.get(0).member().enrolment().village();
  }

  /** Returns the village's devices, the worst first. */
  public List<DeviceReport> getDevices() {
    return Collections.unmodifiableList(devices);
  }

  public State getState() {
    if (ageMicros == null) {
      return State.NEVER_HEARD;
    }
    return isExcessive(ageMicros) ? State.CUT_OFF : State.REPORTING;
  }

  public DeviceState getDeviceState(DeviceReport device) {
    DeviceReport.Observation latest = device.latest();
    if (latest == null || ageMicros == null) {
      return DeviceState.NEVER_HEARD;
    } else if (isExcessive(device.getSilenceMicros() - ageMicros)) {
      return DeviceState.SILENT;
    } else if (getState() == State.CUT_OFF && isExcessive(device.getSilenceMicros())) {
      return DeviceState.CUT_OFF;
    }
    Integer percent = latest.health().batteryPercent();
    return percent != null && percent < LOW_BATTERY_PERCENT
        ? DeviceState.LOW_BATTERY
        : DeviceState.REPORTING;
  }

  public int countDevices(DeviceState state) {
    return deviceCounts.getOrDefault(state, 0);
  }

  /** Returns the time within which a tenth of the devices that were ever heard of have reported. */
  public @Nullable Long getAgeMicros() {
    return ageMicros;
  }

  /** Returns whether unproved downtime may make the village older than {@link #getAgeMicros}. */
  public boolean isAgeUncertain() {
    return !Objects.equals(
        ageMicros,
        findQuantile(
            observation ->
                observation.age().isUncertain()
                    ? Long.MAX_VALUE
                    : observation.age().minimumMicros(),
            TRAVELLER_DIVISOR));
  }

  /** Returns the median time that the devices' latest reports took to reach headquarters. */
  public @Nullable Long getTransitMicros() {
    return findQuantile(DeviceReport.Observation::transitMicros, 2);
  }

  /** Sums the outboxes of the latest reports. The receipt delay is the median over the devices. */
  public OutboxSummary summarizeOutboxes() {
    int pendingCount = 0;
    int urgentCount = 0;
    int failedUrgentCount = 0;
    int unseenCount = 0;
    long oldestMicros = 0;
    for (DeviceReport.Observation observation : observations) {
      OutboxSummary outbox = observation.getOutbox();
      pendingCount += outbox.pendingCount();
      urgentCount += outbox.urgentCount();
      failedUrgentCount += outbox.failedUrgentCount();
      unseenCount += outbox.unseenCount();
      oldestMicros = Math.max(oldestMicros, outbox.oldestMicros());
    }
    return new OutboxSummary(
        pendingCount,
        urgentCount,
        oldestMicros,
        failedUrgentCount,
        findQuantile(observation -> observation.health().outbox().receiptDelayMicros(), 2),
        unseenCount);
  }

  private double getMissingShare() {
    return (double) (countDevices(DeviceState.SILENT) + countDevices(DeviceState.NEVER_HEARD))
        / devices.size();
  }

  private boolean isExcessive(long lagMicros) {
    return lagMicros - peakAgeMicros > thresholdMicros;
  }

  /** Returns the quantile {@code 1 / divisor} of the values that are present, if any are. */
  private @Nullable Long findQuantile(
      Function<DeviceReport.Observation, @Nullable Long> measure, int divisor) {
    List<Long> values =
        observations.stream()
            .map(measure)
            .filter(Objects::nonNull)
            .sorted()
            .collect(Collectors.toList());
    int minIndex = values.size() < MIN_COUNT_WITH_TRAVELLER ? 0 : 1;
    return values.isEmpty() ? null : values.get(Math.max(minIndex, (values.size() - 1) / divisor));
  }
}
