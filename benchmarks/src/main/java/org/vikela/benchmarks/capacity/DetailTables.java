package org.vikela.benchmarks.capacity;

import java.io.PrintWriter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Note;
import org.vikela.scenario.ScenarioHeader;

/** The tables of {@code --details}, by the devices' roles. Bytes are those of the whole run. */
final class DetailTables {
  private static final int MAX_BOTTLENECK_COUNT = 10;
  private static final double BYTES_PER_MB = 1e6;

  private DetailTables() {}

  static void printDestinations(PrintWriter out, Relaxation relaxation, long[] oracleMicros) {
    ScenarioHeader header = relaxation.scenario.header();
    Metric metric = relaxation.metric;
    Map<String, double[]> rows = new TreeMap<>();
    for (Traffic one : relaxation.traffic) {
      String role = header.devices().get(one.recipients().get(0)).role();
      double[] row = rows.computeIfAbsent(role, key -> new double[6]);
      row[0] += one.countScored(metric, header);
      row[1] += one.countShown(metric, header, oracleMicros);
      row[2] += one.countShown(metric, header, relaxation.arrivalMicros);
      row[3] += one.notes().stream().mapToLong(Note::sizeBytes).sum() / BYTES_PER_MB;
      row[4] +=
          one.notes().stream().filter(Note::urgent).mapToLong(Note::sizeBytes).sum() / BYTES_PER_MB;
      row[5] += sumLastHopBytes(relaxation.network, one.recipients()) / BYTES_PER_MB;
    }
    out.println("  destination      scored   oracle schedule offered_mb urgent_mb last_hop_mb");
    rows.forEach(
        (role, row) ->
            out.printf(
                Locale.ROOT,
                "  %-14s %8.0f %8.0f %8.0f %10.1f %9.1f %11.1f%n",
                role,
                row[0],
                row[1],
                row[2],
                row[3],
                row[4],
                row[5]));
  }

  /** Prints the resources by price times capacity: the notes that their bytes are worth. */
  static void printBottlenecks(PrintWriter out, Relaxation relaxation, double[] prices) {
    Network network = relaxation.network;
    List<DeviceSpec> devices = relaxation.scenario.devices();
    Map<String, double[]> rows = new HashMap<>();
    for (int resource = 0; resource < prices.length; resource++) {
      double capacityBytes = network.capacities.getDouble(resource);
      List<DeviceSpec> ends =
          network.devicesByResource.get(resource).stream().map(devices::get).toList();
      double[] row = rows.computeIfAbsent(formatRoles(ends), key -> new double[4]);
      row[0] += prices[resource] * capacityBytes;
      row[1]++;
      row[2] += capacityBytes / BYTES_PER_MB;
      row[3] += (capacityBytes - relaxation.residualBytes[resource]) / BYTES_PER_MB;
    }
    out.println("  resources                             dual_notes    count capacity_mb  used_mb");
    rows.entrySet().stream()
        .sorted(Comparator.comparingDouble(entry -> -entry.getValue()[0]))
        .limit(MAX_BOTTLENECK_COUNT)
        .forEach(
            entry -> {
              double[] row = entry.getValue();
              out.printf(
                  Locale.ROOT,
                  "  %-37s %10.1f %8.0f %11.1f %8.1f%n",
                  entry.getKey(),
                  row[0],
                  row[1],
                  row[2],
                  row[3]);
            });
  }

  private static String formatRoles(List<DeviceSpec> ends) {
    String roles = ends.stream().map(DeviceSpec::role).sorted().collect(Collectors.joining("-"));
    if (ends.size() == 1) {
      return roles + " (overlapping contacts)";
    }
    return roles + (ends.get(0).village().equals(ends.get(1).village()) ? "" : " (two villages)");
  }

  /** Sums the bytes of the limited contacts between {@code recipients} and other devices. */
  private static double sumLastHopBytes(Network network, List<Integer> recipients) {
    return IntStream.range(0, network.capacities.size())
        .filter(
            resource -> {
              List<Integer> ends = network.devicesByResource.get(resource);
              return ends.size() == 2
                  && recipients.contains(ends.get(0)) != recipients.contains(ends.get(1));
            })
        .mapToDouble(network.capacities::getDouble)
        .sum();
  }
}
