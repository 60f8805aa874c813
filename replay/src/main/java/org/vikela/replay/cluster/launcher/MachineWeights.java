package org.vikela.replay.cluster.launcher;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.vikela.replay.cluster.protocol.Message.MachineSpeed;

/**
 * Derives each machine's share of the devices from its speed; see journal/placement-by-speed.md.
 */
final class MachineWeights {
  /** The weight of a core that is not slow. A faster one gets no more, as it has no more memory. */
  private static final int FULL_CORE_WEIGHT = 10;

  /** A core with this much of the median speed is within the noise of the measurement. */
  private static final double FULL_SPEED_RATIO = 0.8;

  /** A slower machine would delay each round trip of a market, however few devices it had. */
  private static final double MIN_SPEED_RATIO = 0.5;

  /** At most one machine in this many gets no devices, which bounds the others' added load. */
  private static final int MACHINES_PER_EXCLUSION = 8;

  private MachineWeights() {}

  /** A machine that is not in {@code speedsByMachine} counts as a median one. */
  static List<Integer> computeWeights(
      Map<Integer, MachineSpeed> speedsByMachine, int machineCount) {
    Collection<MachineSpeed> speeds = speedsByMachine.values();
    double medianSpeed = findMedian(speeds, MachineSpeed::coreSpeed);
    MachineSpeed median =
        new MachineSpeed(-1, (int) findMedian(speeds, MachineSpeed::coreCount), medianSpeed);
    Set<Integer> excluded =
        speeds.stream()
            .filter(speed -> speed.coreSpeed() < MIN_SPEED_RATIO * medianSpeed)
            .sorted(Comparator.comparingDouble(MachineSpeed::coreSpeed))
            .limit(machineCount / MACHINES_PER_EXCLUSION)
            .map(MachineSpeed::machine)
            .collect(Collectors.toSet());
    return IntStream.range(0, machineCount)
        .mapToObj(
            machine ->
                excluded.contains(machine)
                    ? 0
                    : computeWeight(speedsByMachine.getOrDefault(machine, median), medianSpeed))
        .toList();
  }

  private static int computeWeight(MachineSpeed speed, double medianSpeed) {
    double ratio = speed.coreSpeed() / medianSpeed;
    int coreWeight =
        ratio >= FULL_SPEED_RATIO ? FULL_CORE_WEIGHT : (int) Math.ceil(ratio * FULL_CORE_WEIGHT);
    return speed.coreCount() * Math.max(1, coreWeight);
  }

  private static double findMedian(
      Collection<MachineSpeed> speeds, ToDoubleFunction<MachineSpeed> value) {
    return speeds.stream().mapToDouble(value).sorted().toArray()[speeds.size() / 2];
  }
}
