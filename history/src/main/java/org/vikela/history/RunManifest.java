package org.vikela.history;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The content of {@code history/run.json}. Each machine of a run writes one.
 *
 * @param version identifies the rules that the devices of the run followed
 * @param hostIndex the machine that wrote this directory; 0 in a run on one machine
 * @param devices every device of the run, by index
 * @param facilities the shared addresses, whose indexes follow those of the devices
 */
public record RunManifest(
    int version,
    RunInfo run,
    int hostIndex,
    List<DeviceInfo> devices,
    List<FacilityInfo> facilities) {

  /** Increment when a history needs other checks than that of the previous release. */
  public static final int CURRENT_VERSION = 5;

  /** The version of 0.4.0, whose histories have no {@link HistoryRecord.CommitsEnded}. */
  private static final int PREVIOUS_VERSION = 4;

  private static final String VERSION_FIELD = "version";
  private static final String FILE_NAME = "run.json";
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  /**
   * What is equal on all machines of one run, except for {@code scenarioName}.
   *
   * @param mode {@code simulate} or {@code replay}
   * @param settings every effective setting by its documented key, defaults included
   * @param overriddenDefaults the default of each setting that a file or an option gave
   */
  public record RunInfo(
      String scenarioName,
      String mode,
      long seed,
      long durationMicros,
      long warmupMicros,
      int fileScale,
      int hostCount,
      Map<String, String> settings,
      Map<String, String> overriddenDefaults) {
    public RunInfo {
      settings = Collections.unmodifiableMap(new TreeMap<>(settings));
      overriddenDefaults = Collections.unmodifiableMap(new TreeMap<>(overriddenDefaults));
    }

    /** Omits {@code scenarioName}, as each machine names its own copy of the scenario. */
    public RunInfo withoutName() {
      return new RunInfo(
          "",
          mode,
          seed,
          durationMicros,
          warmupMicros,
          fileScale,
          hostCount,
          settings,
          overriddenDefaults);
    }

    /** Returns a numeric setting, or throws {@link IllegalArgumentException} if it is absent. */
    public double getNumber(String key) {
      String value = settings.get(key);
      if (value == null) {
        throw new IllegalArgumentException(FILE_NAME + ": setting " + key + " is missing");
      }
      return Double.parseDouble(value);
    }
  }

  /** A device, and the machine that runs it. */
  public record DeviceInfo(String id, String village, int hostIndex) {}

  /** A shared address. Its first {@code initialCount} members are enrolled together. */
  public record FacilityInfo(String id, List<Integer> members, int initialCount) {}

  public RunManifest {
    devices = List.copyOf(devices);
    facilities = List.copyOf(facilities);
  }

  /** Returns whether a whole history has a {@link HistoryRecord.CommitsEnded} of each device. */
  public boolean requiresCommitsEnded() {
    return version > PREVIOUS_VERSION;
  }

  public static Path resolveFile(Path historyDirectory) {
    return historyDirectory.resolve(FILE_NAME);
  }

  public static RunManifest read(Path historyDirectory) {
    Path file = resolveFile(historyDirectory);
    try {
      JsonNode content = MAPPER.readTree(Files.readAllBytes(file));
      if (!(content instanceof ObjectNode fields)) {
        throw new IllegalArgumentException(file + ": expected a JSON object");
      }
      int version = fields.path(VERSION_FIELD).asInt();
      if (version != PREVIOUS_VERSION) {
        HistoryFormat.checkVersion(file, version, CURRENT_VERSION);
      }
      return MAPPER.treeToValue(fields, RunManifest.class);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(file + ": " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Creates {@code historyDirectory} if necessary and replaces its manifest atomically. */
  public void write(Path historyDirectory) {
    try {
      Files.createDirectories(historyDirectory);
      Path temporaryFile = historyDirectory.resolve(FILE_NAME + ".tmp");
      Files.write(
          temporaryFile,
          MAPPER.writeValueAsBytes(this),
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
      Files.move(temporaryFile, resolveFile(historyDirectory), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
