package org.vikela.replay.cluster.config;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.scenario.DeviceSpec;

/**
 * The home replayer of each device; every machine computes the same one. Villages stay whole and in
 * the order of {@code devices.csv}, where neighbors are adjacent, and replayers get devices in
 * proportion to their weights. With fewer villages than replayers, villages are divided. Many
 * replayers with few villages each get them by size instead; see journal/one-core-machines.md.
 */
public final class Placement {
  private static final int MIN_SHARD_DEVICES = 50;
  private static final int MIN_BALANCED_REPLAYERS = 8;

  /** With fewer for each replayer, consecutive villages save few messages and balance badly. */
  private static final int MIN_CONSECUTIVE_VILLAGES = 4;

  private final int[] replayerByDevice;
  private final int replayersPerMachine;

  public Placement(List<DeviceSpec> devices, int machineCount, int replayersPerMachine) {
    this(devices, Collections.nCopies(machineCount, 1), replayersPerMachine);
  }

  /** A machine gets no devices exactly if its element of {@code weights} is 0. */
  public Placement(List<DeviceSpec> devices, List<Integer> weights, int replayersPerMachine) {
    int machineCount = weights.size();
    this.replayersPerMachine = replayersPerMachine;
    if ((long) machineCount * replayersPerMachine > devices.size()) {
      throw new IllegalArgumentException(
          "--replayers %d on %d machine(s) exceeds the scenario's %d devices"
              .formatted(replayersPerMachine, machineCount, devices.size()));
    }
    int[] replayers =
        IntStream.range(0, machineCount * replayersPerMachine)
            .filter(replayer -> weights.get(replayer / replayersPerMachine) > 0)
            .toArray();
    int[] replayerWeights =
        IntStream.of(replayers)
            .map(replayer -> weights.get(replayer / replayersPerMachine))
            .toArray();
    List<List<Integer>> villages = groupVillages(devices);
    List<List<Integer>> groups =
        villages.size() >= replayers.length
            ? villages
            : villages.stream().flatMap(List::stream).map(List::of).toList();
    int[] sizes = groups.stream().mapToInt(List::size).toArray();
    boolean coarse =
        replayers.length >= MIN_BALANCED_REPLAYERS
            && villages.size() >= replayers.length
            && villages.size() < MIN_CONSECUTIVE_VILLAGES * replayers.length;
    int[] positions =
        coarse ? assignLargestFirst(sizes, replayerWeights) : assignInOrder(sizes, replayerWeights);
    replayerByDevice = new int[devices.size()];
    for (int index = 0; index < positions.length; index++) {
      for (int device : groups.get(index)) {
        replayerByDevice[device] = replayers[positions[index]];
      }
    }
  }

  /** Returns the index of the home replayer among all replayers of the run. */
  public int getReplayer(int device) {
    return replayerByDevice[device];
  }

  public int getMachine(int device) {
    return replayerByDevice[device] / replayersPerMachine;
  }

  /**
   * Returns the replayers at the offset of {@code replayer} on the previous and the next machine
   * that has devices, where there is one.
   */
  public List<Integer> findAdjacentReplayers(int replayer) {
    NavigableSet<Integer> column = new TreeSet<>();
    IntStream.of(replayerByDevice)
        .filter(other -> other % replayersPerMachine == replayer % replayersPerMachine)
        .forEach(column::add);
    return Stream.concat(
            Stream.ofNullable(column.lower(replayer)), Stream.ofNullable(column.higher(replayer)))
        .toList();
  }

  /** Returns the devices of each device host of {@code replayer}, in groups of near-equal size. */
  public List<List<Integer>> packDevices(int replayer, int devicesPerProcess) {
    List<Integer> devices =
        IntStream.range(0, replayerByDevice.length)
            .filter(device -> replayerByDevice[device] == replayer)
            .boxed()
            .toList();
    List<List<Integer>> hosts = new ArrayList<>();
    int remainingHostCount = (devices.size() - 1) / devicesPerProcess + 1;
    for (int first = 0; remainingHostCount > 0; remainingHostCount--) {
      int count = (devices.size() - first) / remainingHostCount;
      hosts.add(devices.subList(first, first + count));
      first += count;
    }
    return hosts;
  }

  /**
   * Divides the devices of one host into shards, each with its own connection to the replayer, so
   * that both ends encode and decode in parallel. Every shard has a part of each village.
   */
  public static List<List<Integer>> divideIntoShards(List<Integer> hostDevices, int maxShardCount) {
    int shardCount = Math.max(1, Math.min(maxShardCount, hostDevices.size() / MIN_SHARD_DEVICES));
    List<List<Integer>> shards = new ArrayList<>();
    for (int first = 0; first < shardCount; first++) {
      shards.add(
          IntStream.iterate(first, index -> index < hostDevices.size(), index -> index + shardCount)
              .mapToObj(hostDevices::get)
              .toList());
    }
    return shards;
  }

  /** Returns an index into {@code weights} for each of {@code sizes}, in ascending order. */
  private static int[] assignInOrder(int[] sizes, int[] weights) {
    long totalWeight = IntStream.of(weights).asLongStream().sum();
    long totalCount = IntStream.of(sizes).sum();
    int[] positions = new int[sizes.length];
    int position = -1;
    long placedWeight = 0;
    long placedCount = 0;
    for (int index = 0; index < sizes.length; index++) {
      boolean full = (placedCount + sizes[index] / 2) * totalWeight >= placedWeight * totalCount;
      if (full || sizes.length - index < weights.length - position) {
        position++;
        placedWeight += weights[position];
      }
      positions[index] = position;
      placedCount += sizes[index];
    }
    return positions;
  }

  /**
   * Gives each of {@code sizes}, the largest first, to the least loaded index of {@code weights}.
   */
  private static int[] assignLargestFirst(int[] sizes, int[] weights) {
    int[] counts = new int[weights.length];
    Queue<Integer> byLoad =
        new PriorityQueue<>(
            Comparator.<Integer>comparingDouble(
                    position -> (double) counts[position] / weights[position])
                .thenComparingInt(position -> -weights[position])
                .thenComparingInt(position -> position));
    IntStream.range(0, weights.length).forEach(byLoad::add);
    int[] positions = new int[sizes.length];
    IntStream.range(0, sizes.length)
        .boxed()
        .sorted(Comparator.comparingInt(index -> -sizes[index]))
        .forEachOrdered(
            index -> {
              int position = byLoad.remove();
              positions[index] = position;
              counts[position] += sizes[index];
              byLoad.add(position);
            });
    return positions;
  }

  private static List<List<Integer>> groupVillages(List<DeviceSpec> devices) {
    Map<String, List<Integer>> villages = new LinkedHashMap<>();
    for (int device = 0; device < devices.size(); device++) {
      villages
          .computeIfAbsent(devices.get(device).village(), name -> new ArrayList<>())
          .add(device);
    }
    return List.copyOf(villages.values());
  }
}
