package org.vikela.core.crowd.beacon;

import java.util.List;
import org.vikela.core.cache.ImportValue;
import org.vikela.core.discovery.EnergyUse;

/**
 * A title that a device would receive, and the first run of segments that it lacks.
 *
 * @param weight the value of the whole copy, up to {@link #MAX_WEIGHT} for one request that is met
 * @param unicastOnly whether the device lacks the energy to receive it at the broadcast rate
 * @param missingCount all the segments that it lacks, at least {@code runLength}
 */
public record Interest(
    int titleTag,
    EnergyUse use,
    int weight,
    boolean unicastOnly,
    int firstSegment,
    int runLength,
    int missingCount) {
  /** The energy classes of files, from the most to the least valuable. */
  public static final List<EnergyUse> USES =
      List.of(EnergyUse.REQUESTED_FILES, EnergyUse.CUSTODY, EnergyUse.PREFETCH);

  public static final int MAX_WEIGHT = 31;

  /** The share of a village's forecast requests that a copy elsewhere in its region fails. */
  public static final double VILLAGE_FORECAST_SHARE = 0.08;

  static final int BYTES = TitleTags.BYTES + Integer.BYTES;
  private static final int MAX_SEGMENT = 4_095;
  private static final int MAX_RUN_LENGTH = 31;
  private static final int MAX_MISSING_COUNT = 127;
  private static final int RUN_LENGTH_SHIFT = 7;
  private static final int FIRST_SEGMENT_SHIFT = 12;
  private static final int WEIGHT_SHIFT = 24;
  private static final int UNICAST_ONLY_FLAG = 1 << 29;
  private static final int USE_SHIFT = 30;

  /** Returns the weight, at least 1, of a copy to the village that receives it. */
  public static int toWeight(ImportValue value) {
    double requests = value.openRequests() + VILLAGE_FORECAST_SHARE * value.forecastRequests();
    return (int) Math.max(1, Math.round(Math.min(1, requests) * MAX_WEIGHT));
  }

  public static Interest unpack(long entry) {
    int bits = (int) entry;
    return new Interest(
        (int) (entry >>> Integer.SIZE),
        USES.get(Math.min(USES.size() - 1, bits >>> USE_SHIFT)),
        (bits >>> WEIGHT_SHIFT) & MAX_WEIGHT,
        (bits & UNICAST_ONLY_FLAG) != 0,
        (bits >>> FIRST_SEGMENT_SHIFT) & MAX_SEGMENT,
        (bits >>> RUN_LENGTH_SHIFT) & MAX_RUN_LENGTH,
        bits & MAX_MISSING_COUNT);
  }

  /** Counts saturate; the next beacon then describes the rest. */
  public long pack() {
    return ((long) titleTag << Integer.SIZE)
        | ((long) USES.indexOf(use) << USE_SHIFT)
        | (unicastOnly ? UNICAST_ONLY_FLAG : 0)
        | ((long) weight << WEIGHT_SHIFT)
        | ((long) firstSegment << FIRST_SEGMENT_SHIFT)
        | ((long) Math.min(MAX_RUN_LENGTH, runLength) << RUN_LENGTH_SHIFT)
        | Math.min(MAX_MISSING_COUNT, missingCount);
  }
}
