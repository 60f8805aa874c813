package org.vikela.scenario.generate;

import java.util.List;
import org.vikela.scenario.Note;

/** Readdresses a share of the urgent notes, so that they leave their district. */
final class DistrictReferrals {
  private static final int DEFAULT_PERCENT = 5;

  private final Population population;
  private final Sampler sampler;
  private final double share;

  DistrictReferrals(Recipe recipe, Population population) {
    this.population = population;
    sampler = new Sampler(recipe.getSeed(), "district referrals");
    share =
        population.hasDistricts()
            ? recipe.getInt(Parameter.BETWEEN_DISTRICTS_PERCENT, DEFAULT_PERCENT) / 100.0
            : 0;
  }

  /**
   * Returns {@code note}, or with equal probability one from its sender to the national hospital,
   * back from there, from her to any hospital, or between a district's hospital and the national.
   */
  Note assignAddresses(Note note) {
    if (!note.urgent() || !sampler.nextBoolean(share)) {
      return note;
    }
    int national = population.getNationalHospital();
    int hospital = sampler.nextElement(population.villages).hospital();
    Note readdressed =
        sampler.nextElement(
            List.of(
                note.withAddresses(note.sender(), national),
                note.withAddresses(national, note.sender()),
                note.withAddresses(note.sender(), hospital),
                note.withAddresses(hospital, national)));
    return readdressed.sender() == readdressed.destination() ? note : readdressed;
  }
}
