package org.vikela.analysis;

import org.vikela.analysis.finding.Findings;

/**
 * The outcome of a check.
 *
 * @param digest text for the terminal, without a final newline
 * @param complete whether no history was missing
 */
public record RunVerdict(String digest, long violationCount, boolean complete) {
  static RunVerdict of(String digest, Findings.Snapshot findings) {
    return new RunVerdict(digest, findings.countViolations(), findings.unchecked().isEmpty());
  }

  /** Returns 0 if everything was checked and no rule was violated, else 1. */
  public int exitCode() {
    return violationCount == 0 && complete ? 0 : 1;
  }
}
