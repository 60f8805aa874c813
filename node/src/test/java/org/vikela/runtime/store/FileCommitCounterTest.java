package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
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
}
