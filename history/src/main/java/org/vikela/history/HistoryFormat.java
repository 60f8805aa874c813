package org.vikela.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.vikela.history.codec.RecordCodec;

/**
 * The constants of the binary format. A part file is {@link #MAGIC}, {@link #VERSION}, then blocks;
 * a block is its payload's length and CRC-32, then whole records. Integers are big-endian.
 */
public final class HistoryFormat {
  /** Increment when a record's components, an enum's constants or a type's list index change. */
  public static final int VERSION = 2;

  static final int MAGIC = 0x564b4c48;
  static final String PART_SUFFIX = ".part";

  /** The size of both the file header and a block header. */
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Encodes records, also for a host that stores them before it writes them to a part. */
  public static final RecordCodec<HistoryRecord> RECORDS =
      new RecordCodec<>(
          List.of(
              HistoryRecord.Commit.class,
              HistoryRecord.NoteSubmitted.class,
              HistoryRecord.FileSubmitted.class,
              HistoryRecord.RequestSubmitted.class,
              HistoryRecord.FaultInjected.class,
              HistoryRecord.ContactEnded.class,
              HistoryRecord.SessionEnded.class,
              HistoryRecord.EnergyPeriod.class,
              HistoryRecord.DeviceTotals.class,
              HistoryRecord.GatheringEnded.class,
              HistoryRecord.ReceiptReceived.class,
              HistoryRecord.HandsetWithdrawn.class,
              HistoryRecord.StateSampled.class,
              HistoryRecord.CommitsEnded.class,
              HistoryRecord.StaySkipped.class,
              HistoryRecord.RowUnsubmitted.class,
              HistoryRecord.UplinkTotals.class,
              HistoryRecord.ModemInstalled.class,
              HistoryRecord.FrameTransmitted.class,
              HistoryRecord.FramesArrived.class,
              HistoryRecord.HistoryLost.class));

  /** Encodes the events of a commit. */
  public static final RecordCodec<CommitEvent> EVENTS =
      new RecordCodec<>(
          List.of(
              CommitEvent.Fenced.class,
              CommitEvent.NoteSaved.class,
              CommitEvent.TokensChanged.class,
              CommitEvent.NoteShown.class,
              CommitEvent.GapReleased.class,
              CommitEvent.OutboxChanged.class,
              CommitEvent.FilePublished.class,
              CommitEvent.PublicationEnded.class,
              CommitEvent.FileCompleted.class,
              CommitEvent.FileDropped.class,
              CommitEvent.CustodyChanged.class,
              CommitEvent.RequestChanged.class,
              CommitEvent.RequestedBytesReceived.class,
              CommitEvent.BodiesStored.class,
              CommitEvent.NoteResealed.class,
              CommitEvent.RowsLost.class,
              CommitEvent.FacilityNoteShown.class,
              CommitEvent.FacilityRangeSkipped.class,
              CommitEvent.NoteReplicated.class,
              CommitEvent.FragmentSealed.class,
              CommitEvent.AlertStored.class,
              CommitEvent.EntryAccepted.class,
              CommitEvent.FacilityTombstoneCopied.class));

  private HistoryFormat() {}

  /** Returns the history directory inside a run's output directory. */
  public static Path resolveDirectory(Path outputDirectory) {
    return outputDirectory.resolve("history");
  }

  /** Returns the files with {@code suffix}, sorted, without the {@code ._*} sidecars of macOS. */
  static List<Path> listFiles(Path directory, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.toString().endsWith(suffix))
          .filter(file -> !file.toFile().getName().startsWith("._"))
          .sorted()
          .toList();
    }
  }

  /** Throws {@link IllegalArgumentException} unless this release reads {@code version}. */
  public static void checkVersion(Path file, int version, int supportedVersion) {
    if (version != supportedVersion) {
      throw new IllegalArgumentException(
          file
              + ": format version is "
              + version
              + ", but this release reads version "
              + supportedVersion);
    }
  }
}
