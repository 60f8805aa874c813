package org.vikela.replay.cluster.config;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.vikela.core.identity.Hashes;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.ScenarioSource;

/** The digests of what must be equal on all machines of a run, and when a run resumes. */
public record Fingerprint(Map<String, String> digestsByInput) {
  private interface RowSource {
    void forEachRow(Consumer<Object> consumer);
  }

  public Fingerprint {
    digestsByInput = new TreeMap<>(digestsByInput);
  }

  /** Digests the parsed rows of each table, so compression and line endings do not matter. */
  public static Fingerprint compute(
      ScenarioSource source, RunSettings settings, Topology topology, Timing timing) {
    ScenarioHeader header = source.getHeader();
    List<?> version =
        List.of(String.valueOf(Fingerprint.class.getPackage().getImplementationVersion()));
    List<?> values =
        List.of(header.durationMicros(), header.warmupMicros(), new TreeMap<>(settings.values()));
    List<?> options =
        List.of(
            settings.seed(),
            settings.fileScale(),
            topology.getMachineCount(),
            topology.replayersPerMachine(),
            timing);

    Map<String, RowSource> inputs = new TreeMap<>();
    inputs.put("the Vikela version", version::forEach);
    inputs.put("scenario.toml or --set", values::forEach);
    inputs.put("the options", options::forEach);
    inputs.put("devices.csv", header.devices()::forEach);
    inputs.put("contacts.csv", consumer -> source.forEachContact(consumer::accept));
    inputs.put("gatherings.csv", consumer -> source.forEachAttendance(consumer::accept));
    inputs.put("notes.csv", consumer -> source.forEachNote(consumer::accept));
    inputs.put("files.csv", consumer -> source.forEachPublication(consumer::accept));
    inputs.put("requests.csv", consumer -> source.forEachRequest(consumer::accept));
    inputs.put("faults.csv", consumer -> source.forEachFault(consumer::accept));
    inputs.put("trips.csv", consumer -> source.forEachTrip(consumer::accept));
    return new Fingerprint(
        inputs.entrySet().parallelStream()
            .collect(Collectors.toMap(Map.Entry::getKey, input -> digestRows(input.getValue()))));
  }

  /** Returns the names of the inputs that differ in {@code other}. */
  public List<String> listDifferences(Fingerprint other) {
    return digestsByInput.entrySet().stream()
        .filter(input -> !input.getValue().equals(other.digestsByInput.get(input.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A row is a record, whose string has every component, also one that is added later. */
  private static String digestRows(RowSource rows) {
    MessageDigest digest = Hashes.createSha256();
    rows.forEachRow(row -> digest.update((row + "\n").getBytes(StandardCharsets.UTF_8)));
    return HexFormat.of().formatHex(digest.digest());
  }
}
