package org.vikela.replay.cluster.config;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.vikela.core.identity.Hashes;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.ScenarioSource;

/** A digest of what must be equal on all machines of a run, and when a run resumes. */
public final class Fingerprint {
  private Fingerprint() {}

  /** Costs one pass over the contacts. The traffic tables are each machine's own concern. */
  public static String compute(
      ScenarioSource source, RunSettings settings, Topology topology, Timing timing) {
    AtomicLong traceHash = new AtomicLong();
    source.forEachContact(
        row ->
            traceHash.addAndGet(Objects.hash(row.startMicros(), row.endMicros(), row.pairKey())));
    source.forEachAttendance(
        row ->
            traceHash.addAndGet(
                Objects.hash(row.startMicros(), row.endMicros(), row.device(), row.place())));
    List<?> parts =
        List.of(
            String.valueOf(Fingerprint.class.getPackage().getImplementationVersion()),
            traceHash.get(),
            source.getHeader().durationMicros(),
            source.getHeader().devices().stream()
                .map(spec -> spec.id() + "," + spec.village())
                .toList(),
            settings.seed(),
            settings.fileScale(),
            new TreeMap<>(settings.values()),
            topology.getMachineCount(),
            topology.replayersPerMachine(),
            timing.speed(),
            timing.failureTimeoutMillis());
    return HexFormat.of()
        .formatHex(Hashes.computeSha256(parts.toString().getBytes(StandardCharsets.UTF_8)));
  }
}
