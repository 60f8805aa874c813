package org.vikela.analysis.scan;

import org.vikela.analysis.finding.Findings;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.finding.Violation;
import org.vikela.analysis.load.DeviceRecords;
import org.vikela.analysis.load.RunHistory;

/** The device and commit time that a scan has reached, and the sink for its violations. */
final class ScanContext {
  final RunHistory history;
  final DeviceRecords records;
  final Downtime downtime;
  final int device;

  /** Whether every commit of the device is in the history. */
  final boolean complete;

  private final Findings findings;

  long timeMicros;

  /** At a fence, the restored disk has everything that was committed before this time. */
  long snapshotMicros;

  ScanContext(
      RunHistory history,
      DeviceRecords records,
      Downtime downtime,
      boolean complete,
      Findings findings) {
    this.history = history;
    this.records = records;
    this.downtime = downtime;
    this.complete = complete;
    this.findings = findings;
    device = records.getDevice();
  }

  void reportViolation(Rule rule, String message) {
    findings.addViolation(new Violation(rule, device, timeMicros, message));
  }

  /** Reports a violation that a commit missing from the history could explain. */
  void reportInferredViolation(Rule rule, String message) {
    findings.addInferredViolation(complete, new Violation(rule, device, timeMicros, message));
  }

  /** Returns whether the device had to act on this timer before the end of the run. */
  boolean isOverdue(long startMicros, long ttlMicros) {
    long durationMicros = history.getRun().durationMicros();
    return ttlMicros < durationMicros
        && downtime.computeOwnDeadline(startMicros, ttlMicros)
                + downtime.computeLostMicros(startMicros)
            < durationMicros;
  }
}
