package org.vikela.benchmarks.measure;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.tomlj.Toml;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlTable;

/** The jobs and result columns of {@code plan.toml}, whose comments describe the format. */
public final class Plan {
  private final Path file;
  private final TomlParseResult toml;
  private final List<Job> jobs = new ArrayList<>();

  public Plan(Path file) throws IOException {
    this.file = file;
    toml = Toml.parse(file);
    if (toml.hasErrors()) {
      throw new IllegalArgumentException(file + ": " + toml.errors().get(0));
    }
    TomlTable scenarios = toml.getTableOrEmpty("scenarios");
    listKeys(scenarios).forEach(name -> addSimulations(name, scenarios.getTableOrEmpty(name)));
    TomlTable programs = toml.getTableOrEmpty("programs");
    listKeys(programs)
        .forEach(name -> jobs.add(new ProgramJob(name, getString("programs." + name))));
  }

  public List<String> listJobNames(Pattern selection) {
    return selectJobs(selection).stream().map(Job::name).toList();
  }

  List<Job> getJobs() {
    return jobs;
  }

  List<Job> selectJobs(Pattern selection) {
    List<Job> selected =
        jobs.stream().filter(job -> selection.matcher(job.name()).matches()).toList();
    if (selected.isEmpty()) {
      throw new IllegalArgumentException(file + " has no job that matches " + selection);
    }
    return selected;
  }

  /** Matches the figures of a simulation that the results keep. */
  Pattern getColumnPattern() {
    return Pattern.compile(StringUtils.join(toml.getArrayOrEmpty("columns").toList(), "|"));
  }

  private void addSimulations(String name, TomlTable scenario) {
    List<String> variants =
        new ArrayList<>(splitWords(scenario.getString("variants", () -> "vikela")));
    if (scenario.getBoolean("sweep", () -> false)) {
      splitWords(getString("sweep"))
          .forEach(variant -> Collections.addAll(variants, variant, "slow+" + variant));
    }
    String command = getString("scenarios." + name + ".command");
    int coreCount = (int) scenario.getLong("cores", () -> 1);
    String seedsKey = requireKey("seeds." + scenario.getString("seeds", () -> "three"));
    for (String variant : variants.stream().distinct().toList()) {
      for (Object seed : toml.getArrayOrEmpty(seedsKey).toList()) {
        jobs.add(
            new SimulationJob(
                name, variant, (Long) seed, coreCount, command, listSettings(variant)));
      }
    }
  }

  private List<String> listSettings(String variant) {
    List<String> settings = new ArrayList<>();
    for (String part : StringUtils.split(variant, '+')) {
      String template = getString("settings." + StringUtils.substringBefore(part, "@"));
      settings.addAll(splitWords(template.replace("{}", StringUtils.substringAfter(part, "@"))));
    }
    return settings;
  }

  private String getString(String key) {
    return Objects.requireNonNull(toml.getString(requireKey(key)));
  }

  private String requireKey(String key) {
    if (!toml.contains(key)) {
      throw new IllegalArgumentException(file + " does not define " + key);
    }
    return key;
  }

  /** Returns the keys in the order of the file. */
  private static List<String> listKeys(TomlTable table) {
    return table.keySet().stream()
        .sorted(
            Comparator.comparingInt(
                key -> Objects.requireNonNull(table.inputPositionOf(key)).line()))
        .toList();
  }

  private static List<String> splitWords(String text) {
    return List.of(StringUtils.split(text));
  }
}
