package org.vikela.scenario.generate;

import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Lifecycle;
import org.vikela.scenario.Micros;

/**
 * Draws who leaves and whose handset is replaced. A position is a device index of the scenario
 * without turnover. Its successor has a new id, and is enrolled when its first device is revoked.
 */
final class Turnover implements Renumbering {
  private static final Set<String> PERSONAL_ROLES = Set.of("worker", "supervisor", "courier");

  private final List<DeviceSpec> devices;
  private final int[] firstIndexes;
  private final int[] successorIndexes;

  Turnover(Recipe recipe, List<DeviceSpec> positions) {
    List<DeviceSpec> unsorted = new ArrayList<>(positions);
    int[] successors = IntStream.range(0, positions.size()).toArray();
    Sampler clocks = new Sampler(recipe.getSeed(), "successors");
    sampleTimes(recipe, Parameter.TURNOVER_PERCENT, positions)
        .forEach(
            (position, timeMicros) -> {
              DeviceSpec first = positions.get(position);
              unsorted.set(
                  position,
                  first.withLifecycle(
                      new Lifecycle(first.enrolledMicros(), Lifecycle.NEVER, timeMicros)));
              successors[position] = unsorted.size();
              String id = first.role() + "-" + unsorted.size();
              unsorted.add(
                  Population.sampleDevice(clocks, id, first.village(), first.role())
                      .withDistrict(first.district())
                      .withEnrolledMicros(timeMicros));
            });
    sampleTimes(recipe, Parameter.REPLACED_PERCENT, positions)
        .forEach(
            (position, timeMicros) -> {
              int index =
                  unsorted.get(position).lifecycle().isEnrolledAt(timeMicros)
                      ? position
                      : successors[position];
              DeviceSpec device = unsorted.get(index);
              long replacedMicros = Math.max(timeMicros, device.enrolledMicros() + 1);
              unsorted.set(
                  index,
                  device.withLifecycle(
                      new Lifecycle(
                          device.enrolledMicros(),
                          replacedMicros,
                          device.lifecycle().revokedMicros())));
            });
    devices =
        unsorted.stream().sorted(Comparator.comparingLong(DeviceSpec::enrolledMicros)).toList();
    Object2IntMap<String> indexesById = new Object2IntOpenHashMap<>();
    devices.forEach(device -> indexesById.put(device.id(), indexesById.size()));
    firstIndexes = positions.stream().mapToInt(device -> indexesById.getInt(device.id())).toArray();
    successorIndexes =
        IntStream.of(successors)
            .map(index -> indexesById.getInt(unsorted.get(index).id()))
            .toArray();
  }

  @Override
  public List<DeviceSpec> getDevices() {
    return devices;
  }

  @Override
  public int findIndex(int position, long timeMicros) {
    if (position >= firstIndexes.length) {
      return position - firstIndexes.length + devices.size();
    }
    int firstIndex = firstIndexes[position];
    return timeMicros < devices.get(firstIndex).lifecycle().revokedMicros()
        ? firstIndex
        : successorIndexes[position];
  }

  /** Returns a time after its enrolment for each position in a random {@code percentage}. */
  private static Map<Integer, Long> sampleTimes(
      Recipe recipe, Parameter percentage, List<DeviceSpec> positions) {
    Sampler sampler = new Sampler(recipe.getSeed(), percentage.toString());
    List<Integer> candidates =
        IntStream.range(0, positions.size())
            .filter(position -> PERSONAL_ROLES.contains(positions.get(position).role()))
            .boxed()
            .toList();
    int count = (int) Math.round(candidates.size() / 100.0 * recipe.getInt(percentage, 0));
    Map<Integer, Long> timesByPosition = new TreeMap<>();
    for (int position : sampler.nextSubset(candidates, count)) {
      double firstSeconds = Micros.toSeconds(positions.get(position).enrolledMicros()) + 1;
      double seconds = sampler.nextUniform(firstSeconds, recipe.getDayCount() * Sampler.DAY_S);
      timesByPosition.put(position, Sampler.roundToMicros(seconds));
    }
    return timesByPosition;
  }
}
