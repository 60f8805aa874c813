package org.vikela.replay.cluster.launcher;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.vikela.core.wire.MalformedDataException;
import org.vikela.replay.cluster.config.ClusterConfig;
import org.vikela.replay.cluster.config.Fingerprint;
import org.vikela.replay.cluster.config.RunLayout;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.timeline.TimelineFile;
import org.vikela.replay.cluster.transport.RecordCodec;
import org.vikela.runtime.store.DirectoryLock;
import org.vikela.runtime.store.DurableFiles;

/** Holds an output directory for one launcher, and tells a new run from one that resumes. */
public final class RunDirectory implements Closeable {
  private static final RecordCodec<Marker> CODEC = new RecordCodec<>(Marker.class);

  /** The file scale is kept because its default depends on the free disk space. */
  private record Marker(
      Fingerprint fingerprint, int machineIndex, int fileScale, List<Integer> weights) {}

  private final RunLayout layout;
  private final DirectoryLock lock;
  private final Path markerFile;
  private final Optional<Marker> marker;

  public RunDirectory(RunLayout layout) throws IOException {
    this.layout = layout;
    if (Files.exists(layout.getDevicesDirectory()) && !Files.exists(layout.getStateDirectory())) {
      throw new IllegalArgumentException(
          layout.getDevicesDirectory() + " was not written by a replay; choose another --output");
    }
    Files.createDirectories(layout.outputDirectory());
    DurableFiles.createDirectories(layout.getStateDirectory());
    lock = DirectoryLock.acquire(layout.outputDirectory());
    markerFile = layout.getMarkerFile();
    marker = Files.exists(markerFile) ? Optional.of(readMarker()) : Optional.empty();
  }

  /** Returns the file scale of the run to resume, or nothing if a new run begins. */
  public Optional<Integer> findResumedFileScale() {
    return marker.map(Marker::fileScale);
  }

  /** Returns the machines' weights in the run to resume, or nothing if a new run begins. */
  public Optional<List<Integer>> findResumedWeights() {
    return marker.map(Marker::weights);
  }

  /** Deletes the devices of an ended run, or checks that {@code config} is the run to resume. */
  public void prepareRun(ClusterConfig config) throws IOException {
    Marker expected =
        new Marker(
            config.fingerprint(),
            config.topology().machineIndex(),
            config.settings().fileScale(),
            config.topology().weights());
    if (marker.isEmpty()) {
      Files.deleteIfExists(layout.outputDirectory().resolve(TimelineFile.FILE_NAME));
      DurableFiles.deleteRecursively(layout.getDevicesDirectory());
      DurableFiles.deleteRecursively(layout.getStateDirectory());
      DurableFiles.createDirectories(layout.getStateDirectory());
      DurableFiles.createDirectories(layout.getDevicesDirectory());
      DurableFiles.writeAtomically(markerFile, CODEC.encode(expected));
    } else if (!marker.get().equals(expected)) {
      List<String> inputs = config.fingerprint().listDifferences(marker.get().fingerprint());
      throw createMismatchError(inputs.isEmpty() ? "--host-index" : String.join(", ", inputs));
    }
    Files.deleteIfExists(layout.getClusterFile());
    DurableFiles.deleteRecursively(layout.getTemporaryDirectory());
    DurableFiles.createDirectories(layout.getLossDirectory());
  }

  /**
   * Lets the next command begin a new run. One machine of several stays resumable: restarting it
   * while the others still run must not erase its part.
   */
  public void endRun(Topology topology) throws IOException {
    DurableFiles.deleteRecursively(layout.getTemporaryDirectory());
    if (topology.isLoopbackOnly()) {
      Files.delete(markerFile);
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private Marker readMarker() throws IOException {
    try {
      return CODEC.decode(Files.readAllBytes(markerFile));
    } catch (MalformedDataException e) {
      throw createMismatchError("its format");
    }
  }

  private IllegalArgumentException createMismatchError(String difference) {
    return new IllegalArgumentException(
        layout.outputDirectory()
            + " holds a resumable run that differs in "
            + difference
            + "; repeat its command with its scenario, delete the directory, or choose another --output");
  }
}
