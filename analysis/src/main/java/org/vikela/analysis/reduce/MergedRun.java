package org.vikela.analysis.reduce;

import java.util.List;
import java.util.SortedMap;
import org.vikela.analysis.figure.GatheringResult;
import org.vikela.analysis.figure.Tally;
import org.vikela.analysis.figure.TitleDemand;
import org.vikela.analysis.figure.TitleReplicas;
import org.vikela.analysis.finding.Findings;
import org.vikela.analysis.finding.Violation;
import org.vikela.analysis.scan.DeviceResult;
import org.vikela.analysis.scan.Labels;
import org.vikela.history.RunManifest.RunInfo;

/** The results of a whole run. {@code devices} holds those whose machine's output was available. */
public record MergedRun(
    RunInfo run,
    Findings.Snapshot findings,
    SortedMap<Integer, DeviceResult> devices,
    Tally tally,
    List<TitleReplicas> titles,
    List<TitleDemand> demand,
    List<GatheringResult> gatherings,
    double wallSeconds) {
  /** Returns one line that names the time, the device and the problem. */
  public String formatViolation(Violation violation) {
    DeviceResult device = devices.get(violation.device());
    return Labels.formatTime(violation.timeMicros())
        + (device == null ? "" : ", " + device.info().id())
        + ": "
        + violation.message();
  }
}
