package org.vikela.analysis.figure;

import java.util.List;

/** The figures of one machine that need its slice of the scenario. */
public record HostFigures(
    Tally.Snapshot tally,
    List<TitleDemand> demand,
    List<GatheringResult> gatherings,
    double wallSeconds) {
  /** The figures of a history that is only checked. */
  public static final HostFigures NONE =
      new HostFigures(new Tally().toSnapshot(), List.of(), List.of(), 0);
}
