package org.vikela.plan.mobility;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.vikela.plan.programme.Assumption;
import org.vikela.plan.programme.Assumptions;
import org.vikela.plan.programme.Programme;
import org.vikela.plan.programme.Site;
import org.vikela.plan.programme.Slots;
import org.vikela.scenario.generate.Sampler;

/** Draws referrals by the villages' weights, at the scenario generator's times of day. */
public final class ReferralSampler {
  /** The time until a sender is at the centre, after her note or after daybreak. */
  private static final int WALK_SLOTS = Slots.PER_HOUR / 2;

  private final Programme programme;
  private final Movements movements;
  private final Sampler visitSampler;
  private final Workers workers;
  private final Sampler sampler;
  private final double[] cumulativeWeights;

  public ReferralSampler(Programme programme, Movements movements, Sampler sampler) {
    this.movements = movements;
    visitSampler = movements.createSampler("visits");
    this.programme = programme;
    this.sampler = sampler;
    List<Site> sites = programme.sites();
    workers = new Workers(sites);
    cumulativeWeights =
        Sampler.accumulateWeights(sites.size(), site -> sites.get(site).referralWeight());
  }

  /** Returns {@code count} referrals of {@code day}, sorted by slot. */
  public List<Referral> sampleDay(int day, int count) {
    List<Referral> referrals = new ArrayList<>();
    double hospitalShare = programme.assumptions().getValue(Assumption.HOSPITAL_SHARE);
    int village = 0;
    for (int index = 0; index < count; index++) {
      // One draw from each of count equal strata keeps the villages' counts near their means.
      double weight =
          sampler.nextUniform(index, index + 1)
              / count
              * cumulativeWeights[cumulativeWeights.length - 1];
      while (cumulativeWeights[village] < weight) {
        village++;
      }
      Site site = programme.sites().get(village);
      int slot = day * Slots.PER_DAY + Math.max(1, MovementSampler.sampleDaytimeSlot(sampler));
      int sender = sampler.nextElement(workers.listResidents(village));
      referrals.add(
          new Referral(
              slot,
              sender,
              village,
              sampler.nextBoolean(hospitalShare) ? site.hospital() : site.clinic(),
              findVisitSlot(sender, slot),
              visitSampler.nextUniform(0, 1)));
    }
    referrals.sort(Comparator.comparingInt(Referral::slot));
    return referrals;
  }

  /** Returns the first slot after a walk in daylight, with {@code sender} at home and free. */
  private int findVisitSlot(int sender, int noteSlot) {
    Assumptions assumptions = programme.assumptions();
    int firstSlot =
        Slots.fromHours(assumptions.getValue(Assumption.DAYLIGHT_START_HOUR)) + WALK_SLOTS;
    int lastSlot = Slots.fromHours(assumptions.getValue(Assumption.DAYLIGHT_END_HOUR));
    int slot = noteSlot + WALK_SLOTS;
    while (slot < movements.getSlotCount()
        && (slot % Slots.PER_DAY < firstSlot
            || slot % Slots.PER_DAY > lastSlot
            || movements.isBusy(sender, slot))) {
      slot++;
    }
    return slot;
  }
}
