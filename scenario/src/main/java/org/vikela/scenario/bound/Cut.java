package org.vikela.scenario.bound;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.scenario.Contact;
import org.vikela.scenario.FileRequest;
import org.vikela.scenario.Micros;

/** The links into a group of devices, and the titles that must cross them. */
final class Cut {
  private record Link(long startMicros, long endMicros, long bytesPerSecond) {
    double getBytesUntil(long timeMicros) {
      long openMicros = Math.max(0, Math.min(endMicros, timeMicros) - startMicros);
      return (double) openMicros * bytesPerSecond / Micros.PER_SECOND;
    }
  }

  /** One copy that crosses by the last of a title's expiries is taken to meet all its requests. */
  private record Demand(long sizeBytes, int requestCount, long deadlineMicros) {
    Demand mergeWith(Demand other) {
      return new Demand(
          sizeBytes,
          requestCount + other.requestCount,
          Math.max(deadlineMicros, other.deadlineMicros));
    }
  }

  private final TransferLimits limits;
  private final List<Link> links = new ArrayList<>();
  private final Map<String, Demand> demandsByFileId = new TreeMap<>();
  private int deviceCount;

  Cut(TransferLimits limits) {
    this.limits = limits;
  }

  void addDevice() {
    deviceCount++;
  }

  void addLink(long startMicros, long endMicros, long bytesPerSecond) {
    links.add(
        new Link(
            startMicros,
            endMicros,
            bytesPerSecond == Contact.DEFAULT_RATE ? limits.bytesPerSecond() : bytesPerSecond));
  }

  void addRequest(FileRequest request, long sizeBytes) {
    demandsByFileId.merge(
        request.fileId(), new Demand(sizeBytes, 1, request.expiryMicros()), Demand::mergeWith);
  }

  /** Drops the requests so far for a title that is published inside the group. */
  void removeTitle(String fileId) {
    demandsByFileId.remove(fileId);
  }

  /** Solves the fractional knapsack with nested deadlines, for which greedy is optimal. */
  double computeUnmetCount() {
    List<Demand> demands = new ArrayList<>(demandsByFileId.values());
    demands.sort(
        Comparator.comparingDouble(demand -> (double) demand.sizeBytes() / demand.requestCount()));
    TreeMap<Long, Double> slackByDeadline = new TreeMap<>();
    demands.forEach(
        demand ->
            slackByDeadline.computeIfAbsent(demand.deadlineMicros(), this::computeCapacityBytes));
    double unmetCount = 0;
    for (Demand demand : demands) {
      Map<Long, Double> laterSlack = slackByDeadline.tailMap(demand.deadlineMicros());
      double movedBytes =
          Math.min((double) demand.sizeBytes(), Collections.min(laterSlack.values()));
      laterSlack.replaceAll((deadlineMicros, slackBytes) -> slackBytes - movedBytes);
      unmetCount += demand.requestCount() * (1 - movedBytes / demand.sizeBytes());
    }
    return unmetCount;
  }

  private double computeCapacityBytes(long deadlineMicros) {
    long chargeCount = deadlineMicros / limits.chargePeriodMicros() + 2;
    return Math.min(
        links.stream().mapToDouble(link -> link.getBytesUntil(deadlineMicros)).sum(),
        limits.bytesPerCharge() * chargeCount * deviceCount);
  }
}
