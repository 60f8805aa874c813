package org.vikela.analysis;

import org.vikela.analysis.finding.Findings;

/**
 * The outcome of a check.
 *
 * @param digest text for the terminal, without a final newline
 * @param complete whether no history was missing
 * @param exhausted whether a radio was dead or silent; only {@code check} sets this
 */
public record RunVerdict(String digest, long violationCount, boolean complete, boolean exhausted) {
  RunVerdict(String digest, long violationCount, boolean complete) {
    this(digest, violationCount, complete, false);
  }

  static RunVerdict of(String digest, Findings.Snapshot findings) {
    return new RunVerdict(digest, findings.countViolations(), findings.unchecked().isEmpty());
  }

  RunVerdict withExhausted(boolean nextExhausted) {
    return new RunVerdict(digest, violationCount, complete, nextExhausted);
  }

  /** Returns 0 if everything was checked and every verdict is good, else 1. */
  public int exitCode() {
    return violationCount == 0 && complete && !exhausted ? 0 : 1;
  }
}
