package org.vikela.scenario.generate;

import java.util.List;

/** Contacts inside villages: habits at fixed times of day, and random bursts. */
record VillageContacts(Sampler sampler, ContactEmitter emitter, Period period) {
  private static final int NEIGHBOR_COUNT = 2;
  private static final int MAX_NEIGHBOR_DISTANCE = 6;

  // Daily probabilities for a worker of average sociability.
  private static final double NEIGHBOR_PROBABILITY = 0.55;
  private static final double POST_PROBABILITY = 0.4;
  private static final double SUPERVISOR_PROBABILITY = 0.25;
  private static final double CLINIC_PROBABILITY = 0.15;
  private static final double BURST_PROBABILITY = 0.5;

  private static final double SOCIABILITY_MU = -0.1;
  private static final double SOCIABILITY_SIGMA = 0.45;
  private static final double HABIT_DEVIATION_S = 1_500;
  private static final int MAX_BURSTS_PER_DAY = 2;
  private static final int MAX_BURST_SIZE = 8;
  private static final double BURST_SIZE_SHAPE = 1.6;
  private static final double MEAN_BURST_GAP_S = 420;
  private static final double HAMLET_VISIT_PROBABILITY = 0.6;
  private static final double HAMLET_VISIT_S = 30;

  void emitVillage(Village village, boolean hasClinic) {
    for (int index = 0; index < village.workers().size(); index++) {
      int worker = village.workers().get(index);
      double sociability = sampler.nextLogNormal(SOCIABILITY_MU, SOCIABILITY_SIGMA);
      emitWorkerContacts(village.workers(), index, sociability);
      emitHabit(worker, village.post(), POST_PROBABILITY * sociability);
      emitHabit(worker, village.supervisor(), SUPERVISOR_PROBABILITY * sociability);
      if (hasClinic) {
        emitHabit(worker, village.clinic(), CLINIC_PROBABILITY * sociability);
      }
    }
  }

  /** Emits the contacts among {@code workers} and short night visits from {@code nearest}. */
  void emitHamlet(List<Integer> workers, Village nearest) {
    for (int index = 0; index < workers.size(); index++) {
      emitWorkerContacts(workers, index, 1);
    }
    double lastStartSeconds = Sampler.DAY_S + Sampler.DAWN_S - HAMLET_VISIT_S;
    for (double daySeconds : sampler.nextDays(period, HAMLET_VISIT_PROBABILITY)) {
      double startSeconds =
          daySeconds + Math.rint(sampler.nextUniform(Sampler.DUSK_S, lastStartSeconds));
      emitter.emitInterval(
          startSeconds,
          startSeconds + HAMLET_VISIT_S,
          sampler.nextElement(nearest.workers()),
          sampler.nextElement(workers));
    }
  }

  private void emitWorkerContacts(List<Integer> workers, int workerIndex, double sociability) {
    int worker = workers.get(workerIndex);
    for (int count = 0; count < NEIGHBOR_COUNT; count++) {
      int neighborIndex =
          (workerIndex + sampler.nextInt(1, MAX_NEIGHBOR_DISTANCE)) % workers.size();
      emitHabit(worker, workers.get(neighborIndex), NEIGHBOR_PROBABILITY * sociability);
    }
    for (int count = 0; count < MAX_BURSTS_PER_DAY; count++) {
      for (double daySeconds : sampler.nextDays(period, BURST_PROBABILITY * sociability)) {
        emitBurst(daySeconds + sampler.nextDaytime(), worker, workers);
      }
    }
  }

  private void emitHabit(int worker, int peer, double probability) {
    double habitSeconds = sampler.nextDaytime();
    for (double daySeconds : sampler.nextDays(period, probability)) {
      emitter.emitHomeContact(
          daySeconds + sampler.nextGaussian(habitSeconds, HABIT_DEVIATION_S), worker, peer);
    }
  }

  private void emitBurst(double startSeconds, int worker, List<Integer> workers) {
    int contactCount = (int) Math.min(MAX_BURST_SIZE, sampler.nextPareto(BURST_SIZE_SHAPE));
    double timeSeconds = startSeconds;
    for (int count = 0; count < contactCount; count++) {
      emitter.emitHomeContact(timeSeconds, worker, sampler.nextElement(workers));
      timeSeconds += sampler.nextExponential(MEAN_BURST_GAP_S);
    }
  }
}
