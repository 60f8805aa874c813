package org.vikela.replay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeviceAffinityTest {
  private static final int WORKER_COUNT = 4;

  private final DeviceAffinity affinity = new DeviceAffinity(WORKER_COUNT);

  @Test
  void everyDeviceIsAssignedAndNoWorkerExceedsItsShare() {
    Map<Integer, Integer> workerByDevice =
        assignDevices(IntStream.range(99_990, 100_000).toArray());

    assertThat(workerByDevice).hasSize(10);
    assertThat(IntStream.range(0, WORKER_COUNT))
        .allMatch(worker -> Collections.frequency(workerByDevice.values(), worker) <= 3);
  }

  @Test
  void deviceKeepsItsWorkerInLaterLoops() {
    Map<Integer, Integer> first = assignDevices(1, 2, 3, 4);

    assertThat(first).containsAllEntriesOf(assignDevices(4, 2));
  }

  @Test
  void devicesOfOneWorkerAreSeparatedInASmallLoop() {
    Map<Integer, Integer> first = assignDevices(IntStream.range(0, 8).toArray());

    assertThat(first.get(0)).isEqualTo(first.get(1));
    assertThat(assignDevices(0, 1).values()).doesNotHaveDuplicates();
  }

  private Map<Integer, Integer> assignDevices(int... devices) {
    Partition partition = affinity.assignIterations(devices.length, index -> devices[index]);
    Map<Integer, Integer> workerByDevice = new HashMap<>();
    for (int worker = 0; worker < WORKER_COUNT; worker++) {
      for (int position = partition.bounds()[worker];
          position < partition.bounds()[worker + 1];
          position++) {
        workerByDevice.put(devices[partition.indexes()[position]], worker);
      }
    }
    return workerByDevice;
  }
}
