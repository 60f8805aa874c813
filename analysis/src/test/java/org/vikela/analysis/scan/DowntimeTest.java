package org.vikela.analysis.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.history.HistoryRecord.Commit;
import org.vikela.history.HistoryRecord.FaultInjected;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.Micros;

class DowntimeTest {
  /** The disk is full from 100 to 200, and the device commits just before its crash. */
  @ParameterizedTest
  @CsvSource({"110, 100, 111", "90, 120, 121", "300, 50, 151"})
  void crashThatCoversAFullDiskCountsOnce(
      long crashMicros, long durationMicros, long expectedMicros) {
    Downtime downtime =
        new Downtime(
            List.of(
                new FaultInjected(0, 100, FaultKind.DISK_FULL.toString(), 100, 0),
                new FaultInjected(0, crashMicros, FaultKind.CRASH.toString(), durationMicros, 0)),
            List.of(Commit.of(0, crashMicros - 1, 1, List.of())));

    assertThat(downtime.computeLostMicros(0)).isEqualTo(expectedMicros);
  }

  /** A device may make no commit between two full disks that are less than five minutes apart. */
  @ParameterizedTest
  @CsvSource({"400, 1030", "399, 1329"})
  void fullDisksExtendANoteDeadlineOnlyByTheirDurations(long secondStartS, long expectedS) {
    Downtime downtime =
        new Downtime(
            List.of(
                createFullDisk(100, 0),
                createFullDisk(secondStartS, 30),
                createFullDisk(2_000, 30)),
            List.of());

    assertThat(
            downtime.extendNoteDeadline(
                0, 1_000 * Micros.PER_SECOND, Long.MAX_VALUE, Long.MAX_VALUE))
        .isEqualTo(expectedS * Micros.PER_SECOND);
  }

  private static FaultInjected createFullDisk(long startS, long durationS) {
    return new FaultInjected(
        0,
        startS * Micros.PER_SECOND,
        FaultKind.DISK_FULL.toString(),
        durationS * Micros.PER_SECOND,
        0);
  }
}
