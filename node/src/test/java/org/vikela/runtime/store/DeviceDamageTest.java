package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.file.FileInspector;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.file.model.StoredFile;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.node.testing.TestNode;

/** {@code -Dvikela.store.trials=N} sets the number of seeds; a failure names its seeds. */
class DeviceDamageTest {
  private static final int TRIAL_COUNT = Integer.getInteger("vikela.store.trials", 1_050);

  @TempDir Path directory;

  @Test
  void deviceSurvivesABadBitOrSectorAnywhereWithoutAFence() {
    assertThat(runTrials(TRIAL_COUNT, 1))
        .containsKeys(
            "INBOX_ENTRY lost", "HELD_BACK_NOTE", "OUTBOX_NOTE", "FILE", "CATALOG", "STORE");
  }

  @Test
  void deviceSurvivesManyFaultsAtOnce() {
    assertThat(runTrials(TRIAL_COUNT / 10, 20)).containsKey("STORE lost");
  }

  @Test
  void urgentNotesEvictACachedVideoFromAFullDisk() {
    TestNetwork network = new TestNetwork(2);
    TestDevice worker = network.getDevice(0);
    TestDevice clinic = network.getDevice(1);
    try (DiskFlash flash = new DiskFlash(directory.resolve("store"), 1)) {
      worker.getStore().attachFlash(flash);
      byte[] video = TestNode.createRandomBytes(9_000_000);
      clinic.call(services -> TestApp.publishFile(services, video, PublishOptions.NO_EXPIRY));
      network.runSessions(clinic, worker);
      assertThat(FileInspector.listFiles(flash)).anyMatch(StoredFile::complete);

      flash.getDisk().setUsableBytes(0);
      for (int index = 0; index < 20; index++) {
        TestApp.sendNote(worker, clinic, "x".repeat(60_000), Priority.URGENT);
      }
      assertThat(FileInspector.listFiles(flash)).noneMatch(StoredFile::complete);
      network.runSessions(worker, clinic);
      assertThat(TestApp.readTexts(clinic)).hasSize(20);
    }
  }

  /** Returns the number of trials that reported each kind of item. */
  private Map<String, Integer> runTrials(int trialCount, int faultCount) {
    LoadedNetwork loaded = new LoadedNetwork(directory.resolve("template"));
    Map<String, Integer> counts = Collections.synchronizedMap(new TreeMap<>());
    Map<Integer, String> failures = Collections.synchronizedMap(new TreeMap<>());
    IntStream.range(0, trialCount)
        .parallel()
        .forEach(
            seed -> {
              try (DamageTrial.DamagedFlash flash =
                  new DamageTrial.DamagedFlash(directory.resolve("store-" + seed), seed)) {
                Random random = new Random(new SplittableRandom(seed).nextLong());
                new DamageTrial(loaded, flash)
                    .runTrial(faultCount, random).stream()
                        .map(item -> item.kind() + (item.recoverable() ? "" : " lost"))
                        .distinct()
                        .forEach(name -> counts.merge(name, 1, Integer::sum));
              } catch (AssertionError | IOException | RuntimeException e) {
                failures.put(seed, Throwables.getStackTrace(e));
              }
            });
    System.out.println(trialCount + " trials of " + faultCount + " faults: " + counts);
    assertThat(failures).as("failures by seed").isEmpty();
    return counts;
  }
}
