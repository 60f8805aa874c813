package org.vikela.analysis.scan;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.vikela.analysis.finding.Rule;
import org.vikela.history.HistoryRecord.FrameTransmitted;
import org.vikela.history.HistoryRecord.FramesArrived;
import org.vikela.history.HistoryRecord.ModemInstalled;
import org.vikela.scenario.Micros;

/** Sums one device's narrowband traffic, and checks each modem's duty cycle in true time. */
final class ModemScanner {
  /** The airtime within the hour that ends at {@code endMicros}. */
  private record Hour(long endMicros, long airMicros) {}

  private final ScanContext context;

  ModemScanner(ScanContext context) {
    this.context = context;
  }

  /** Returns the load of each modem, by index. A modem with no record of its channel is unnamed. */
  List<ModemLoad> scanModems() {
    Map<Integer, List<FrameTransmitted>> framesByModem =
        context
            .records
            .streamRecords(FrameTransmitted.class)
            .sorted(Comparator.comparingLong(FrameTransmitted::startMicros))
            .collect(Collectors.groupingBy(FrameTransmitted::modemIndex));
    Map<Integer, ModemInstalled> modems = new TreeMap<>();
    framesByModem.keySet().forEach(id -> modems.put(id, new ModemInstalled(0, id, "", 0)));
    context
        .records
        .streamRecords(ModemInstalled.class)
        .forEach(modem -> modems.put(modem.modemIndex(), modem));
    return modems.values().stream()
        .map(modem -> scanModem(modem, framesByModem.getOrDefault(modem.modemIndex(), List.of())))
        .toList();
  }

  private ModemLoad scanModem(ModemInstalled modem, List<FrameTransmitted> frames) {
    Hour busiest = findBusiestHour(frames);
    double dutyCycle = context.history.getRun().getNumber("narrowband.duty_cycle");
    long limitMicros = Math.round(dutyCycle * Micros.PER_HOUR);
    if (busiest.airMicros() > limitMicros) {
      context.timeMicros = busiest.endMicros();
      context.reportViolation(
          Rule.ENERGY,
          "transmitted on channel '%s' for %s s of the last hour, but a duty cycle of %s allows %s s"
              .formatted(
                  modem.channel(),
                  Micros.formatSeconds(busiest.airMicros()),
                  dutyCycle,
                  Micros.formatSeconds(limitMicros)));
    }
    return new ModemLoad(
        modem.channel(),
        modem.bitsPerSecond(),
        frames.size(),
        frames.stream().mapToLong(FrameTransmitted::byteCount).sum(),
        frames.stream().mapToLong(FrameTransmitted::airMicros).sum(),
        busiest.airMicros(),
        sumArrivals(modem.modemIndex()));
  }

  /**
   * Takes {@code frames} sorted by start time. Some busiest hour ends with a frame, and only the
   * part of its first frame that lies within it counts. O(frames).
   */
  private static Hour findBusiestHour(List<FrameTransmitted> frames) {
    Hour busiest = new Hour(0, 0);
    long airMicros = 0;
    int firstIndex = 0;
    for (FrameTransmitted last : frames) {
      airMicros += last.airMicros();
      long startMicros = last.getEndMicros() - Micros.PER_HOUR;
      while (frames.get(firstIndex).getEndMicros() <= startMicros) {
        airMicros -= frames.get(firstIndex++).airMicros();
      }
      long hourMicros = airMicros - Math.max(0, startMicros - frames.get(firstIndex).startMicros());
      if (hourMicros > busiest.airMicros()) {
        busiest = new Hour(last.getEndMicros(), hourMicros);
      }
    }
    return busiest;
  }

  private List<ModemLoad.Arrivals> sumArrivals(int modemIndex) {
    Map<Integer, List<FramesArrived>> recordsBySender =
        context
            .records
            .streamRecords(FramesArrived.class)
            .filter(record -> record.modemIndex() == modemIndex)
            .collect(
                Collectors.groupingBy(FramesArrived::sender, TreeMap::new, Collectors.toList()));
    return recordsBySender.entrySet().stream()
        .map(
            entry ->
                new ModemLoad.Arrivals(
                    context.history.getId(entry.getKey()),
                    entry.getValue().stream().mapToLong(FramesArrived::heardCount).sum(),
                    entry.getValue().stream().mapToLong(FramesArrived::lostCount).sum(),
                    entry.getValue().stream().mapToLong(FramesArrived::collidedCount).sum()))
        .toList();
  }
}
