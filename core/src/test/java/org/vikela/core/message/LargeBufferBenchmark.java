package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getStatistics;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestSettings;

/** Run with {@code -Dtest=LargeBufferBenchmark}. The store is in memory, so flash is not timed. */
class LargeBufferBenchmark {
  private static final int DESTINATION_COUNT = 1_000;
  private static final int REPEAT_COUNT = 9;

  @ParameterizedTest
  @ValueSource(ints = {10_000, 100_000})
  void printCostsOfStoredNotes(int noteCount) {
    TestNetwork network =
        new TestNetwork(
            1, 2 + DESTINATION_COUNT, TestSettings.create(TestSettings.SPRAY_AND_WAIT, 16));
    TestDevice sender = network.getDevice(0);
    TestDevice carrier = network.getDevice(1);
    String text = "x".repeat(1_000);
    long startNanos = System.nanoTime();
    for (int index = 0; index < noteCount; index++) {
      TestApp.sendNote(sender, network.getDevice(2 + index % DESTINATION_COUNT), text);
    }
    double sendMicros = (System.nanoTime() - startNanos) / 1e3 / noteCount;
    startNanos = System.nanoTime();
    network.runSessions(sender, carrier);
    double transferMicros = (System.nanoTime() - startNanos) / 1e3 / noteCount;
    assertThat(getStatistics(carrier).relayedCount()).isEqualTo(noteCount);
    double offerAllMillis = measureMedianMillis(() -> network.runSessions(sender, carrier));
    for (TestDevice device : List.of(sender, carrier)) {
      device.setSettings(TestSettings.create("direct", 16));
      device.boot();
    }
    double bootMillis = measureMedianMillis(sender::boot);
    double offerNoneMillis = measureMedianMillis(() -> network.runSessions(sender, carrier));
    long runningBytes = measureHeapBytes();
    sender.crash();
    System.out.printf(
        Locale.ROOT,
        "%d notes: send %.0f us, transfer %.0f us, start-up %.0f ms, heap %.1f MB, session offering none %.1f ms, all %.0f ms%n",
        noteCount,
        sendMicros,
        transferMicros,
        bootMillis,
        (runningBytes - measureHeapBytes()) / 1e6,
        offerNoneMillis,
        offerAllMillis);
    assertThat(MessageInspector.listCopies(sender.getStore())).hasSize(noteCount);
  }

  private static double measureMedianMillis(Runnable action) {
    double[] millis = new double[REPEAT_COUNT];
    for (int index = 0; index < REPEAT_COUNT; index++) {
      long startNanos = System.nanoTime();
      action.run();
      millis[index] = (System.nanoTime() - startNanos) / 1e6;
    }
    Arrays.sort(millis);
    return millis[REPEAT_COUNT / 2];
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
