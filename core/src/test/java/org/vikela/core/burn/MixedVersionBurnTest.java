package org.vikela.core.burn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.session.Channel;
import org.vikela.core.session.LaterRelease;

/** The burn test with half of the devices on a {@link LaterRelease}. */
class MixedVersionBurnTest {
  private static final long SEED_COUNT = Long.getLong("burn.mixed_seed_count", 30);
  private static final int ACTION_COUNT = 150;

  private final Set<String> events = ConcurrentHashMap.newKeySet();
  private final Set<Channel> extendedChannels = ConcurrentHashMap.newKeySet();

  @Test
  void notesReceiptsAndFilesArriveWithNoProtocolError() {
    LongStream.rangeClosed(1, SEED_COUNT).parallel().forEach(this::runSeed);

    assertThat(events).contains("note DELIVERED", "tokens RECEIVED", "file COMPLETE");
    assertThat(extendedChannels)
        .contains(
            Channel.WITNESS,
            Channel.ROSTER,
            Channel.ROUTING,
            Channel.MESSAGE,
            Channel.DISCOVERY,
            Channel.FILE);
  }

  private void runSeed(long seed) {
    try {
      BurnRun run = new BurnRun(seed);
      LaterRelease laterRelease = new LaterRelease(run.getWorld().network);
      run.getWorld().network.addObserver(laterRelease);
      run.runActions(ACTION_COUNT, true);
      run.verifyProgress();
      events.addAll(run.getWorld().eventCounts.keySet());
      extendedChannels.addAll(laterRelease.getExtendedChannels());
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e, e);
    }
  }
}
