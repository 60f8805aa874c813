package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.vikela.core.platform.CommitCounter;
import org.vikela.runtime.store.port.FilePort;

class FileCommitCounterTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(FlashFault.Kind.class)
  void valueSurvivesDamageToOneCopyAndIsLostWithBoth(FlashFault.Kind kind) throws IOException {
    for (int index = 0; index < 4 * Long.BYTES; index++) {
      Path file = directory.resolve("counter-" + index);
      try (FileCommitCounter counter = FileCommitCounter.open(file, false)) {
        counter.write(17);
      }
      int copyIndex = index;
      for (long expected : new long[] {17, CommitCounter.LOST}) {
        long offset = copyIndex++ % 2L * FilePort.SECTOR_BYTES + index / 2;
        new FlashFault(kind, file, offset).injectFault(new FaultyDisk(1), new Random(index));
        try (FileCommitCounter counter = FileCommitCounter.open(file, true)) {
          assertThat(counter.read()).isEqualTo(expected);
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource(FlashFault.Kind.class)
  void recordsSurviveDamageToOneCopyAndAreEmptyWithBoth(FlashFault.Kind kind) throws IOException {
    Path file = directory.resolve("counter");
    byte[] records = new byte[CommitCounter.MAX_RECORDS_BYTES];
    new Random(1).nextBytes(records);
    try (FileCommitCounter counter = FileCommitCounter.open(file, false)) {
      counter.writeRecords(records);
      counter.write(17);
    }
    long offset = 100;
    for (byte[] expected : List.of(records, new byte[0])) {
      new FlashFault(kind, file, offset).injectFault(new FaultyDisk(1), new Random(1));
      offset += FilePort.SECTOR_BYTES;
      try (FileCommitCounter counter = FileCommitCounter.open(file, true)) {
        assertThat(counter.readRecords()).isEqualTo(expected);
      }
    }
  }

  @Test
  void fileThatWasWrittenAfterItsContentIsRestored() throws IOException {
    Path file = writeCounter(Duration.ofSeconds(-2));

    try (FileCommitCounter counter = FileCommitCounter.open(file, true)) {
      assertThat(counter.takeRestoredFlag()).isTrue();
      assertThat(counter.takeRestoredFlag()).isFalse();
      assertThat(counter.read()).isEqualTo(17);
    }
  }

  @Test
  void fileWithAResetModificationTimeIsRestoredEvenIfTheDateWasSetBack() throws IOException {
    Path file = writeCounter(Duration.ofDays(1));
    try (FileCommitCounter counter = FileCommitCounter.open(file, true)) {
      assertThat(counter.takeRestoredFlag()).isFalse();
    }

    Files.setLastModifiedTime(file, FileTime.fromMillis(1_000_000));

    try (FileCommitCounter counter = FileCommitCounter.open(file, true)) {
      assertThat(counter.takeRestoredFlag()).isTrue();
    }
  }

  @Test
  void copyThatWasMadeRightAfterAWriteIsRestored() throws IOException {
    Path copy =
        Files.write(
            directory.resolve("copy"), Files.readAllBytes(writeCounter(Duration.ofDays(1))));

    try (FileCommitCounter counter = FileCommitCounter.open(copy, true)) {
      assertThat(counter.takeRestoredFlag()).isTrue();
    }
  }

  @Test
  void opensTheShorterFileOfRelease040() throws IOException {
    Path file = directory.resolve("counter");
    ByteBuffer content = ByteBuffer.allocate(FilePort.SECTOR_BYTES + 4 * Long.BYTES);
    content.position(FilePort.SECTOR_BYTES).putLong(17).putLong(~17).putLong(5).putLong(~5);
    Files.write(file, content.array());

    try (FileCommitCounter counter = FileCommitCounter.open(file, true)) {
      assertThat(counter.read()).isEqualTo(17);
      assertThat(counter.readRevocationVersion()).isEqualTo(5);
      assertThat(counter.readRecords()).isEmpty();
    }
  }

  @Test
  void firstEightBytesAreACounterOfFormat1() throws IOException {
    assertThat(ByteBuffer.wrap(upgradeCounter(17)).getLong()).isEqualTo(17);
  }

  /** Writes a counter whose stored time is {@code clockOffset} ahead of its file's. */
  private Path writeCounter(Duration clockOffset) throws IOException {
    Path file = directory.resolve("counter");
    try (FileCommitCounter counter =
        new FileCommitCounter(file, true, 0, Clock.offset(Clock.systemUTC(), clockOffset))) {
      counter.writeRecords(new byte[] {1});
      counter.write(17);
    }
    return file;
  }

  private byte[] upgradeCounter(long commitNumber) throws IOException {
    Path file = Files.write(directory.resolve("counter"), new byte[Long.BYTES]);
    try (FileCommitCounter counter = FileCommitCounter.open(file, true)) {
      counter.write(commitNumber);
    }
    return Files.readAllBytes(file);
  }
}
