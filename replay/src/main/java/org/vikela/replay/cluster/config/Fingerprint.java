package org.vikela.replay.cluster.config;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.vikela.core.identity.Hashes;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.io.ScenarioFiles;
import org.vikela.scenario.io.TextFiles;

/** The digests of what must be equal on all machines of a run, and when a run resumes. */
public record Fingerprint(Map<String, String> digestsByInput) {
  /** Increment when checkpoints or replayers' messages change, as their codec has no tags. */
  private static final int STATE_FORMAT_VERSION = 5;

  public Fingerprint {
    digestsByInput = new TreeMap<>(digestsByInput);
  }

  /** Costs one pass over the text of the scenario's files. A recipe stands for its tables. */
  public static Fingerprint compute(
      Path scenarioDirectory, RunSettings settings, Topology topology, Timing timing) {
    List<?> options =
        List.of(
            settings.seed(),
            settings.fileScale(),
            topology.getMachineCount(),
            topology.replayersPerMachine(),
            timing);

    Map<String, String> digests = new TreeMap<>();
    digests.put(
        "the Vikela version",
        String.valueOf(Fingerprint.class.getPackage().getImplementationVersion()));
    digests.put("the state format", String.valueOf(STATE_FORMAT_VERSION));
    digests.put("the options", options.toString());
    digests.put("the settings", new TreeMap<>(settings.values()).toString());
    ScenarioFiles.findFiles(scenarioDirectory)
        .forEach((name, file) -> digests.put(name, digestText(file)));
    return new Fingerprint(digests);
  }

  /** Returns the names of the inputs that differ in {@code other}. */
  public List<String> listDifferences(Fingerprint other) {
    return Stream.concat(digestsByInput.keySet().stream(), other.digestsByInput.keySet().stream())
        .distinct()
        .filter(name -> !Objects.equals(digestsByInput.get(name), other.digestsByInput.get(name)))
        .toList();
  }

  /** Compression, encoding and line endings do not change the result. */
  private static String digestText(Path file) {
    MessageDigest digest = Hashes.createSha256();
    TextFiles.readText(
        file,
        reader ->
            reader
                .lines()
                .forEach(line -> digest.update((line + "\n").getBytes(StandardCharsets.UTF_8))));
    return HexFormat.of().formatHex(digest.digest());
  }
}
