package org.vikela.replay.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.scenario.DeviceSpec;

class PlacementTest {
  private static final List<DeviceSpec> DEVICES =
      "abbbbbbbbbbbbbbccddddda"
          .chars()
          .mapToObj(
              village -> new DeviceSpec("id", "village-" + village, "", 0, 0, OptionalLong.empty()))
          .toList();

  @Test
  void everyReplayerGetsDevicesAndEveryDeviceOneHost() {
    for (int count = 1; count <= DEVICES.size(); count++) {
      Placement placement = new Placement(DEVICES, count, 1);
      List<Integer> packed = new ArrayList<>();
      for (int replayer = 0; replayer < count; replayer++) {
        List<List<Integer>> hosts = placement.packDevices(replayer, 4);
        assertThat(hosts).isNotEmpty().allSatisfy(host -> assertThat(host).hasSizeBetween(1, 4));
        hosts.forEach(packed::addAll);
      }
      assertThat(packed).doesNotHaveDuplicates().hasSameSizeAs(DEVICES);
    }
  }

  @Test
  void shardsInterleaveTheDevicesOfALargeHostOnly() {
    List<Integer> devices = IntStream.range(7, 108).boxed().toList();
    List<List<Integer>> shards = Placement.divideIntoShards(devices, 3);

    assertThat(shards.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(devices);
    assertThat(shards.get(1)).startsWith(8, 10, 12);
    assertThat(Placement.divideIntoShards(List.of(3, 4), 3)).containsExactly(List.of(3, 4));
    assertThat(Placement.divideIntoShards(devices, 1)).containsExactly(devices);
  }

  @Test
  void machinesGetDevicesInProportionToTheirWeights() {
    List<DeviceSpec> devices =
        IntStream.range(0, 120)
            .mapToObj(
                index ->
                    new DeviceSpec("id", "village-" + index / 2, "", 0, 0, OptionalLong.empty()))
            .toList();
    Placement placement = new Placement(devices, List.of(0, 30, 10, 0, 20, 0), 2);

    int[] counts = new int[6];
    IntStream.range(0, devices.size()).forEach(device -> counts[placement.getMachine(device)]++);

    assertThat(counts).containsExactly(0, 60, 20, 0, 40, 0);
  }

  @Test
  void fewVillagesForEachMachineAreBalancedBySize() {
    int[] sizes = {9, 9, 10, 10, 1, 1, 1, 1, 10, 10, 9, 9};
    List<DeviceSpec> devices = new ArrayList<>();
    for (int village = 0; village < sizes.length; village++) {
      for (int count = 0; count < sizes[village]; count++) {
        devices.add(new DeviceSpec("id", "village-" + village, "", 0, 0, OptionalLong.empty()));
      }
    }
    Placement placement = new Placement(devices, List.of(1, 1, 1, 0, 1, 1, 1, 1, 1), 1);

    int[] counts = new int[9];
    IntStream.range(0, devices.size()).forEach(device -> counts[placement.getMachine(device)]++);

    assertThat(counts).containsExactly(10, 10, 10, 0, 10, 10, 10, 10, 10);
  }

  @Test
  void villagesStayWhole() {
    Placement placement = new Placement(DEVICES, 2, 2);
    assertThat(placement.packDevices(0, 100)).containsExactly(List.of(0, 22));
    assertThat(placement.packDevices(2, 100)).containsExactly(List.of(15, 16));
    assertThat(placement.getMachine(15)).isEqualTo(1);
  }
}
