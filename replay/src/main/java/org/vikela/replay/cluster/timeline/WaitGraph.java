package org.vikela.replay.cluster.timeline;

import java.util.HashSet;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.vikela.replay.cluster.usage.Activity;

/** Follows the machines that wait for each other. */
final class WaitGraph {
  private WaitGraph() {}

  /**
   * Returns the machine at the end of the chain from {@code machine}. In a cycle, such as two
   * machines in one encounter, that is the first to be reached twice.
   */
  static int findRoot(int machine, IntUnaryOperator awaitedByMachine) {
    Set<Integer> visited = new HashSet<>();
    int current = machine;
    while (visited.add(current) && awaitedByMachine.applyAsInt(current) != Activity.NO_MACHINE) {
      current = awaitedByMachine.applyAsInt(current);
    }
    return current;
  }
}
