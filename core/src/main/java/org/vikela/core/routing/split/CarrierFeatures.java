package org.vikela.core.routing.split;

import org.vikela.core.routing.reach.Activity;
import org.vikela.core.routing.reach.CarrierProfile;
import org.vikela.core.routing.reach.Reach;
import org.vikela.core.routing.reach.Route;

/**
 * The inputs of {@link ScoreNetwork}, scaled to about -2 to 2. A change needs new weights.
 *
 * <p>A note's age and priority are left out on purpose: an urgent note needs its predecessors on
 * the same carrier, and notes that are scored alike stay together.
 */
public final class CarrierFeatures {
  public static final int MEETING_COUNT = 2 * Activity.SIGNAL_COUNT + 2;
  private static final int CANDIDATE_COUNT = 10 + Route.LATER_HOURS.size();
  public static final int NOTE_COUNT = 2 * CANDIDATE_COUNT + 3;

  /** Both ends' costs are lowered together until the lesser is at most this. */
  private static final int MAX_LEAST_COST = 160;

  private static final int MAX_COST_DIFFERENCE = 96;
  private static final int TYPICAL_COST = 64;

  /** The unit of the small cost differences on which most decisions turn. */
  private static final float FINE_COST_UNIT = 14;

  private CarrierFeatures() {}

  /** Returns the inputs that are equal for all notes, with {@code scored} as the judged end. */
  public static float[] describeMeeting(
      CarrierProfile scored, CarrierProfile other, boolean inCrowd) {
    float[] features = new float[MEETING_COUNT];
    for (int index = 0; index < Activity.SIGNAL_COUNT; index++) {
      features[index] = scored.activity().getSignal(index);
      features[Activity.SIGNAL_COUNT + index] = other.activity().getSignal(index);
    }
    features[MEETING_COUNT - 2] = toFeature(inCrowd);
    features[MEETING_COUNT - 1] =
        toFeature(scored.member().villageIndex() != other.member().villageIndex());
    return features;
  }

  /** Returns the inputs that depend on a note's sender and destination. */
  public static float[] describeNote(Candidate scored, Candidate other) {
    float[] features = new float[NOTE_COUNT];
    int leastCost = Math.min(scored.route().cost(), other.route().cost());
    writeCandidate(features, 0, scored, leastCost);
    writeCandidate(features, CANDIDATE_COUNT, other, leastCost);
    int advantage = other.route().cost() - scored.route().cost();
    features[NOTE_COUNT - 3] = scaleDifference(advantage);
    features[NOTE_COUNT - 2] = 4f * advantage / (4 + other.route().cost() + scored.route().cost());
    features[NOTE_COUNT - 1] =
        scaleDifference(4 * (other.route().meanCost() - scored.route().meanCost()));
    return features;
  }

  private static void writeCandidate(
      float[] features, int start, Candidate candidate, int leastCost) {
    Route route = candidate.route();
    int cost =
        Math.min(leastCost, MAX_LEAST_COST)
            + Math.min(route.cost() - leastCost, MAX_COST_DIFFERENCE);
    int index = start;
    features[index++] = (TYPICAL_COST - cost) / Reach.COST_PER_LOG_UNIT;
    features[index++] = scaleDifference(route.meanCost() - route.cost());
    features[index++] = 16f / (8 + route.cost());
    for (int laterCost : route.laterCosts()) {
      features[index++] = scaleDifference(route.cost() - laterCost);
    }
    features[index++] = toFeature(route.forecast());
    features[index++] = toFeature(route.resident());
    features[index++] = toFeature(route.isToBusyDestination());
    features[index++] = toFeature(route.isIndirect());
    features[index++] = toFeature(candidate.visiting());
    features[index++] = toFeature(candidate.origin() == Origin.SENDER);
    features[index] = toFeature(candidate.origin() == Origin.OTHER_VILLAGE);
  }

  private static float scaleDifference(int costDifference) {
    return Math.max(-2, Math.min(2, costDifference / FINE_COST_UNIT));
  }

  private static float toFeature(boolean condition) {
    return condition ? 1 : 0;
  }
}
