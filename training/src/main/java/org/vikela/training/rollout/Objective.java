package org.vikela.training.rollout;

import java.util.List;
import java.util.SplittableRandom;
import org.vikela.core.identity.Member;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.training.trace.District;

/** A deadline that training rewards. */
enum Objective {
  URGENT_IN_ONE_DAY(true, 1, 0.7, 1),
  URGENT_BEFORE_EXPIRY(true, 3, 0.22, 3),

  /** Only routine notes go to far villages, so these teach the router the indirect routes. */
  ROUTINE_IN_FOUR_DAYS(false, 4, 0.08, 2);

  /** Notes of the warm-up are sampled less, but enough to teach routing with little history. */
  private static final double WARMUP_SHARE = 0.25;

  private final boolean urgent;
  private final int dayCount;
  private final double episodeShare;
  private final float weight;

  Objective(boolean urgent, int dayCount, double episodeShare, float weight) {
    this.urgent = urgent;
    this.dayCount = dayCount;
    this.episodeShare = episodeShare;
    this.weight = weight;
  }

  static Objective sampleObjective(SplittableRandom random) {
    double remainder = random.nextDouble();
    for (Objective objective : values()) {
      remainder -= objective.episodeShare;
      if (remainder < 0) {
        return objective;
      }
    }
    return URGENT_IN_ONE_DAY;
  }

  float getWeight() {
    return weight;
  }

  long getDeadlineMicros(Note note) {
    return note.timeMicros() + dayCount * Micros.PER_DAY;
  }

  /**
   * Returns the index of a random note. Within a village the longer deadlines are never in doubt.
   */
  int sampleNote(District district, SplittableRandom random) {
    List<Member> members = district.getRoster().getMembers();
    while (true) {
      int index = random.nextInt(district.getNotes().size());
      Note note = district.getNotes().get(index);
      if (note.urgent() == urgent
          && getDeadlineMicros(note) <= district.getHeader().durationMicros()
          && (this == URGENT_IN_ONE_DAY
              || members.get(note.sender()).villageIndex()
                  != members.get(note.destination()).villageIndex())
          && (note.timeMicros() >= district.getHeader().warmupMicros()
              || random.nextDouble() < WARMUP_SHARE)) {
        return index;
      }
    }
  }
}
