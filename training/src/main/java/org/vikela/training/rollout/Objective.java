package org.vikela.training.rollout;

import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;

/**
 * A deadline that training rewards.
 *
 * @param name the objective's name in the progress report
 * @param urgent the priority of the notes that it applies to
 * @param villageFilter selects notes by the villages of their sender and destination
 * @param minHours the least deadline; each note draws its own, up to {@code maxHours}
 * @param noteShare the share of those notes that are routed
 * @param weight the weight of each example
 */
public record Objective(
    String name,
    boolean urgent,
    BiPredicate<String, String> villageFilter,
    double minHours,
    double maxHours,
    double noteShare,
    float weight) {
  boolean appliesTo(Note note, String senderVillage, String destinationVillage) {
    return note.urgent() == urgent && villageFilter.test(senderVillage, destinationVillage);
  }

  long sampleDeadlineMicros(Note note, SplittableRandom random) {
    double hours = minHours + (maxHours - minHours) * random.nextDouble();
    return note.timeMicros() + Math.round(hours * Micros.PER_HOUR);
  }
}
