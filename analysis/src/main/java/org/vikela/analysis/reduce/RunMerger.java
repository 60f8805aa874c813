package org.vikela.analysis.reduce;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.analysis.check.ExpirySummary;
import org.vikela.analysis.check.LastCopyCheck;
import org.vikela.analysis.check.NoteStream;
import org.vikela.analysis.check.ReducedExpiryCheck;
import org.vikela.analysis.check.StreamCheck;
import org.vikela.analysis.figure.FacilityFigures;
import org.vikela.analysis.figure.GatheringResult;
import org.vikela.analysis.figure.NoteFigures;
import org.vikela.analysis.figure.Tally;
import org.vikela.analysis.figure.TitleDemand;
import org.vikela.analysis.figure.TitleReplicas;
import org.vikela.analysis.finding.Findings;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.finding.Violation;
import org.vikela.analysis.scan.DeviceResult;
import org.vikela.history.RunManifest.FacilityInfo;
import org.vikela.history.RunManifest.RunInfo;

/**
 * Merges the reductions of a run and runs the checks across machines. It keeps one row per device,
 * title and gathering, and the encoded peer sections, of which it decodes one pair at a time.
 */
public final class RunMerger {
  private static final int NO_DEVICE = -1;
  private static final int MAX_LISTED_HOSTS = 20;

  private final RunInfo run;
  private final Findings findings = new Findings();
  private final Tally tally = new Tally();
  private final Set<Integer> hostIndexes = new HashSet<>();
  private final Set<Integer> incompleteHosts = new HashSet<>();
  private final SortedMap<Integer, DeviceResult> devices = new TreeMap<>();
  private final Map<String, TitleDemand> demand = new TreeMap<>();
  private final List<GatheringResult> gatherings = new ArrayList<>();
  private final Map<HostPair, PeerSection> sections = new LinkedHashMap<>();
  private final Map<FacilityInfo, List<byte[]>> facilityParts = new LinkedHashMap<>();
  private final List<ExpirySummary> expiries = new ArrayList<>();
  private List<TitleReplicas> titles = List.of();
  private double wallSeconds;

  private record HostPair(int host, int peerHost) {
    HostPair reverse() {
      return new HostPair(peerHost, host);
    }
  }

  private RunMerger(RunInfo run) {
    this.run = run;
  }

  /** Consumes {@code reductions}, which are of distinct machines, one at a time. */
  public static MergedRun mergeReductions(RunInfo run, Stream<Reduction> reductions) {
    RunMerger merger = new RunMerger(run);
    reductions.forEachOrdered(merger::addReduction);
    return merger.finishMerge();
  }

  private void addReduction(Reduction reduction) {
    hostIndexes.addAll(reduction.hostIndexes());
    findings.addAll(reduction.findings());
    for (DeviceResult device : reduction.devices()) {
      devices.put(device.getDevice(), device);
      if (!device.complete()) {
        incompleteHosts.add(device.info().hostIndex());
        findings.addUnchecked("devices whose history has a hole or ends early", 1);
      }
    }
    titles =
        TitleReplicas.mergeByTitle(Stream.concat(titles.stream(), reduction.titles().stream()));
    expiries.add(reduction.expiries());
    tally.addAll(reduction.figures().tally());
    reduction
        .figures()
        .demand()
        .forEach(part -> demand.merge(part.fileId(), part, TitleDemand::merge));
    gatherings.addAll(reduction.figures().gatherings());
    wallSeconds = Math.max(wallSeconds, reduction.figures().wallSeconds());
    reduction
        .facilities()
        .forEach(
            section ->
                facilityParts
                    .computeIfAbsent(section.facility(), key -> new ArrayList<>())
                    .add(section.streamParts()));
    reduction
        .peers()
        .forEach(
            section ->
                sections.put(
                    new HostPair(reduction.hostIndexes().get(0), section.peerHost()), section));
  }

  private MergedRun finishMerge() {
    List<Integer> missingHosts =
        IntStream.range(0, run.hostCount())
            .filter(host -> !hostIndexes.contains(host))
            .boxed()
            .toList();
    incompleteHosts.addAll(missingHosts);
    findings.addUnchecked(
        "machines with no output, and all that their devices did (first indexes: "
            + missingHosts.stream().limit(MAX_LISTED_HOSTS).toList()
            + ")",
        missingHosts.size());
    sections.forEach(
        (pair, section) -> {
          PeerSection opposite = sections.get(pair.reverse());
          if (opposite == null || pair.host() < pair.peerHost()) {
            checkPair(
                pair, section, opposite == null ? PeerSection.createEmpty(pair.host()) : opposite);
          }
        });
    facilityParts.forEach(this::checkStreams);
    ReducedExpiryCheck.checkSummaries(
        expiries, run.durationMicros(), incompleteHosts.isEmpty(), findings);
    titles.forEach(
        title -> LastCopyCheck.checkTitle(title.history(), incompleteHosts.isEmpty(), findings));
    return new MergedRun(
        run,
        findings.toSnapshot(),
        devices,
        tally,
        titles,
        List.copyOf(demand.values()),
        GatheringResult.mergeParts(gatherings.stream()),
        wallSeconds);
  }

  private void checkPair(HostPair pair, PeerSection section, PeerSection opposite) {
    if (hostIndexes.contains(pair.peerHost())) {
      checkTokenFlow(pair, section.received(), opposite.given());
      checkTokenFlow(pair.reverse(), opposite.received(), section.given());
    }
    checkStreams(null, List.of(section.streamHalves(), opposite.streamHalves()));
  }

  private void checkStreams(@Nullable FacilityInfo facility, List<byte[]> parts) {
    parts.stream()
        .flatMap(part -> StreamCodec.decodeStreams(part).stream())
        .collect(Collectors.toMap(NoteStream::key, stream -> stream, NoteStream::concat))
        .values()
        .forEach(stream -> checkStream(stream, facility));
  }

  private void checkTokenFlow(HostPair pair, TokenFlow credits, TokenFlow debits) {
    long noteCount = credits.countExcess(debits);
    if (noteCount > 0) {
      findings.addInferredViolation(
          !incompleteHosts.contains(pair.host()) && !incompleteHosts.contains(pair.peerHost()),
          new Violation(
              Rule.COPIES,
              NO_DEVICE,
              run.durationMicros(),
              "machine "
                  + pair.host()
                  + " credited more tokens of "
                  + noteCount
                  + " notes than machine "
                  + pair.peerHost()
                  + " debited"));
    }
  }

  private void checkStream(NoteStream stream, @Nullable FacilityInfo facility) {
    DeviceResult sender = devices.get(stream.key().sender());
    if (sender != null) {
      new NoteFigures(run, tally).addStream(stream, sender.info().village());
    }
    List<Integer> recipients =
        facility == null ? List.of(stream.key().destination()) : facility.members();
    if (sender != null && devices.keySet().containsAll(recipients)) {
      IntFunction<DeviceResult> results = device -> Objects.requireNonNull(devices.get(device));
      new StreamCheck(stream, facility, results, findings).checkStream();
      if (facility != null) {
        FacilityFigures.addStream(stream, run, results, tally);
      }
    } else {
      findings.addUnchecked(
          "notes from or to a machine with no output (order, content and outcome)",
          stream.notes().size() + (long) stream.entries().size());
    }
  }
}
