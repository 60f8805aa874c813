package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.burn.FlashBurn;
import org.vikela.core.kernel.Kernel;

/** Burn seeds on real stores, where each crash is a power loss that tears unsynced writes. */
class StoreBurnTest {
  @TempDir Path directory;

  /** {@code -Dvikela.store.seeds=N} sets the number of seeds. */
  @Test
  void promisesHoldOnTheRealStore() {
    LongStream.rangeClosed(1, Integer.getInteger("vikela.store.seeds", 12))
        .parallel()
        .forEach(this::runSeed);
  }

  private void runSeed(long seed) {
    List<DiskFlash> flashes = new ArrayList<>();
    FlashBurn.runSeed(
        seed,
        () -> {
          DiskFlash flash =
              new DiskFlash(
                  directory.resolve(seed + "-" + flashes.size()), seed * 100 + flashes.size());
          flashes.add(flash);
          return flash;
        });
    assertThat(flashes).anyMatch(flash -> Kernel.readCommitNumber(flash) > 10);
    flashes.forEach(DiskFlash::close);
  }
}
