package org.vikela.training.mobility;

import java.util.ArrayList;
import java.util.List;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.generate.Sampler;
import org.vikela.training.mobility.RuralMap.Village;

/** The notes of a {@link RuralModel}: mostly workers' reports to their clinic, and some replies. */
final class RuralTraffic {
  private static final double NOTES_PER_WORKER_DAY = 6;
  private static final double URGENT_SHARE = 0.1;
  private static final int SIZE_BYTES = 3_000;

  private RuralTraffic() {}

  static List<Note> generateNotes(Sampler sampler, RuralMap map, int dayCount) {
    List<Note> notes = new ArrayList<>();
    for (Village village : map.listInhabited()) {
      int clinic = map.findClinicVillage(village).facility;
      for (int worker : village.workers) {
        int colleague = sampler.nextElement(village.workers);
        int staff = sampler.nextBoolean(0.5) ? village.post : village.supervisor;
        int[][] pairs = {
          {worker, clinic},
          {clinic, worker},
          {worker, map.getTown().facility},
          {worker, staff == RuralMap.NONE ? colleague : staff},
          {worker, sampler.nextElement(sampler.nextElement(map.listInhabited()).workers)}
        };
        double[] cumulativeShares = {0.68, 0.8, 0.9, 0.98, 1};
        double count = NOTES_PER_WORKER_DAY * dayCount * sampler.nextLogNormal(-0.4, 0.9);
        for (int index = 0; index < count; index++) {
          int[] pair = pairs[sampler.nextWeightedIndex(cumulativeShares)];
          boolean urgent = sampler.nextBoolean(URGENT_SHARE);
          long micros =
              sampler.nextInt(0, dayCount - 1) * Micros.PER_DAY
                  + Micros.fromSeconds(sampler.nextDaytime());
          if (pair[0] != pair[1]) {
            notes.add(
                new Note(
                    notes.size(),
                    micros,
                    pair[0],
                    pair[1],
                    SIZE_BYTES,
                    urgent,
                    (urgent ? 3 : 7) * Micros.PER_DAY));
          }
        }
      }
    }
    return notes;
  }
}
