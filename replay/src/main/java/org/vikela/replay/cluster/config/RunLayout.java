package org.vikela.replay.cluster.config;

import java.nio.file.Path;
import org.vikela.history.HistoryFormat;

/** The files of a cluster inside one machine's output directory. */
public record RunLayout(Path outputDirectory) {
  public Path getClusterFile() {
    return outputDirectory.resolve("cluster.json");
  }

  public Path getHistoryDirectory() {
    return HistoryFormat.resolveDirectory(outputDirectory);
  }

  public Path getDevicesDirectory() {
    return outputDirectory.resolve("devices");
  }

  /** Named by index, because a device id may be any text. */
  public Path getDataDirectory(int device) {
    return getDevicesDirectory().resolve(Integer.toString(device));
  }

  /** Returns the directory of everything that is neither a device's flash nor a result. */
  public Path getStateDirectory() {
    return outputDirectory.resolve("cluster-state");
  }

  /** Returns a file of {@code device} that a disk fault does not affect. */
  public Path getPlatformFile(int device, String extension) {
    return getStateDirectory().resolve("device-" + device + "." + extension);
  }

  public Path getCheckpointFile(int replayer) {
    return getStateDirectory().resolve("replayer-" + replayer + ".checkpoint");
  }

  /** Returns the file that identifies the disks of {@code replayer} to its peers. */
  public Path getDiskIdFile(int replayer) {
    return getStateDirectory().resolve("replayer-" + replayer + ".id");
  }

  /** Returns the file that exists while the directory holds a resumable run. */
  public Path getMarkerFile() {
    return getStateDirectory().resolve("run");
  }

  /** Returns the file with the latest news of every machine. */
  public Path getStatusFile() {
    return getStateDirectory().resolve("statuses");
  }

  /** Returns the directory in which an operator's command names lost machines. */
  public Path getLossDirectory() {
    return getTemporaryDirectory().resolve("lost");
  }

  public Path getTemporaryDirectory() {
    return getStateDirectory().resolve("tmp");
  }
}
