package org.vikela.analysis.reduce;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.vikela.analysis.check.CheckedHistory;
import org.vikela.analysis.check.ExpirySummary;
import org.vikela.analysis.check.ReducedExpiryCheck;
import org.vikela.analysis.figure.HostFigures;
import org.vikela.analysis.figure.TitleReplicas;
import org.vikela.analysis.finding.Findings;
import org.vikela.analysis.scan.DeviceResult;
import org.vikela.analysis.scan.ScannedDevice;
import org.vikela.history.HistoryFormat;
import org.vikela.history.RunManifest.RunInfo;
import org.vikela.history.codec.RecordCodec;
import org.vikela.history.codec.ValueCodec;

/**
 * The results of the local checks of some machines, and the input of the checks across machines.
 */
public record Reduction(
    RunInfo run,
    List<Integer> hostIndexes,
    Findings.Snapshot findings,
    List<DeviceResult> devices,
    List<TitleReplicas> titles,
    HostFigures figures,
    List<PeerSection> peers,
    List<FacilitySection> facilities,
    ExpirySummary expiries) {
  /** The name of the encoded file. */
  public static final String FILE_NAME = "host.reduced";

  /** Increment when the components of any record that a reduction contains change. */
  private static final int VERSION = 6;

  /** That of release 0.5.0, whose devices have no {@link DeviceResult.Utilities}. */
  private static final int RELEASE_5_VERSION = 5;

  /** That of release 0.4.0, which also lacks the two lists of {@link #expiries}. */
  private static final int PREVIOUS_VERSION = 4;

  private static final RecordCodec<Reduction> CODEC = new RecordCodec<>(List.of(Reduction.class));

  /**
   * Returns a reduction without figures. Only the history of exactly one machine gets peer
   * sections.
   */
  public static Reduction of(CheckedHistory checked) {
    List<Integer> hostIndexes = checked.getHistory().getHostIndexes();
    return new Reduction(
        checked.getRun(),
        hostIndexes,
        checked.getFindings().toSnapshot(),
        checked.getDevices().stream().map(ScannedDevice::result).toList(),
        TitleReplicas.collectReplicas(checked),
        HostFigures.NONE,
        hostIndexes.size() == 1 ? PeerSection.collectSections(checked) : List.of(),
        FacilitySection.collectSections(checked),
        ReducedExpiryCheck.createSummary(checked));
  }

  public Reduction withFigures(HostFigures newFigures) {
    return new Reduction(
        run, hostIndexes, findings, devices, titles, newFigures, peers, facilities, expiries);
  }

  public static Path resolveFile(Path outputDirectory) {
    return resolveDirectory(outputDirectory).resolve(FILE_NAME);
  }

  public static Path resolveDirectory(Path outputDirectory) {
    return outputDirectory.resolve("reduced");
  }

  public static Reduction read(Path file) {
    try (InputStream compressed = Files.newInputStream(file);
        InputStream input = new GZIPInputStream(compressed)) {
      int version = input.read();
      byte[] content = input.readAllBytes();
      if (version == PREVIOUS_VERSION) {
        // A zero byte encodes an empty list.
        content = Arrays.copyOf(content, content.length + 2);
      } else if (version != RELEASE_5_VERSION) {
        HistoryFormat.checkVersion(file, version, VERSION);
      }
      return (version == VERSION ? CODEC : createEarlierCodec()).decodeAll(content).get(0);
    } catch (ZipException | EOFException e) {
      throw new IllegalArgumentException(file + ": the file is truncated or corrupt", e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static RecordCodec<Reduction> createEarlierCodec() {
    ValueCodec absent =
        new ValueCodec(
            (value, output) -> {}, input -> new DeviceResult.Utilities(0, false, List.of()));
    return new RecordCodec<>(
        List.of(Reduction.class), Map.of(DeviceResult.Utilities.class, absent));
  }

  /** Replaces {@code file} atomically. */
  public void write(Path file) {
    try {
      Files.createDirectories(Objects.requireNonNull(file.getParent()));
      Path temporaryFile = file.resolveSibling(FILE_NAME + ".tmp");
      try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(temporaryFile))) {
        output.write(VERSION);
        output.write(CODEC.encodeAll(List.of(this)));
      }
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
