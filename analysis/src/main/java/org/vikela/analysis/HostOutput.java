package org.vikela.analysis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.vikela.analysis.check.CheckedHistory;
import org.vikela.analysis.reduce.Reduction;
import org.vikela.history.HistoryFormat;
import org.vikela.history.ReplayerDisk;
import org.vikela.history.RunInputs;
import org.vikela.history.RunManifest;
import org.vikela.history.RunManifest.RunInfo;

/** The output directory of one machine: a history, a reduction, or both. */
record HostOutput(
    Path directory,
    RunInfo run,
    int hostIndex,
    Optional<Path> historyDirectory,
    Optional<Path> reducedFile) {
  private static final int MAX_SEARCH_DEPTH = 3;

  /** Returns the output at {@code root}, or else those in its subdirectories. */
  static List<HostOutput> findOutputs(Path root) {
    List<HostOutput> outputs = searchDirectory(root, MAX_SEARCH_DEPTH);
    if (outputs.isEmpty()) {
      throw new IllegalArgumentException(
          root
              + ": no run output found (expected history/run.json or reduced/"
              + Reduction.FILE_NAME
              + ")");
    }
    return outputs;
  }

  /** Returns the stored reduction, or else one without figures from the history. */
  Reduction loadReduction() {
    return reducedFile
        .map(Reduction::read)
        .orElseGet(
            () -> Reduction.of(CheckedHistory.load(List.of(historyDirectory.orElseThrow()))));
  }

  /** See {@link RunInputs}. */
  String readInputs() {
    return RunInputs.read(findSourceDirectory());
  }

  Set<ReplayerDisk> readDisks() {
    return ReplayerDisk.readDisks(findSourceDirectory());
  }

  private Path findSourceDirectory() {
    return historyDirectory.or(() -> reducedFile.map(Path::getParent)).orElseThrow();
  }

  private static List<HostOutput> searchDirectory(Path directory, int depth) {
    Optional<Path> history =
        Stream.of(HistoryFormat.resolveDirectory(directory), directory)
            .filter(path -> Files.exists(RunManifest.resolveFile(path)))
            .findFirst();
    Optional<Path> reduced =
        Stream.of(Reduction.resolveFile(directory), directory.resolve(Reduction.FILE_NAME))
            .filter(Files::exists)
            .findFirst();
    if (history.isPresent()) {
      RunManifest manifest = RunManifest.read(history.get());
      return List.of(
          new HostOutput(directory, manifest.run(), manifest.hostIndex(), history, reduced));
    }
    if (reduced.isPresent()) {
      Reduction reduction = Reduction.read(reduced.get());
      return List.of(
          new HostOutput(
              directory, reduction.run(), reduction.hostIndexes().get(0), history, reduced));
    }
    try (Stream<Path> children = Files.list(directory)) {
      return children
          .filter(child -> depth > 0 && Files.isDirectory(child))
          .sorted()
          .toList()
          .parallelStream()
          .flatMap(child -> searchDirectory(child, depth - 1).stream())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
