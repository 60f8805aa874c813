package org.vikela.analysis.check;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.analysis.finding.Findings;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.finding.Violation;
import org.vikela.analysis.load.RunHistory;
import org.vikela.analysis.scan.Labels;
import org.vikela.analysis.scan.NoteTrace;
import org.vikela.analysis.scan.NoteTrace.Change;
import org.vikela.analysis.scan.OutboxNote;
import org.vikela.history.RunManifest.RunInfo;

/**
 * Counts a note's local holders and tokens after every instant at which either changed, and checks
 * that each token that moved between local devices was debited before it was credited.
 */
public final class CopyCheck {
  private final Findings findings;
  private final int urgentLimit;
  private final int routineLimit;
  private final boolean flooding;
  private final boolean complete;

  /**
   * The local copies of one note.
   *
   * @param peakCount the most holders at one instant
   * @param totalCount how often a device began to hold the note
   * @param finalCount the holders at the end of the run
   */
  public record CopyCounts(int peakCount, int totalCount, int finalCount) {}

  CopyCheck(RunHistory history, boolean complete, Findings findings) {
    RunInfo run = history.getRun();
    this.complete = complete;
    this.findings = findings;
    urgentLimit = (int) run.getNumber("copy_limit.urgent");
    routineLimit = (int) run.getNumber("copy_limit.routine");
    flooding = isFlooding(run);
  }

  /** Returns whether the run uses the flooding baseline, which has no copy limit. */
  public static boolean isFlooding(RunInfo run) {
    return "epidemic".equals(run.settings().get("routing"));
  }

  /** Reports at most one violation of the counts, the earliest. */
  CopyCounts checkCopies(long messageId, @Nullable OutboxNote note, List<Change> changes) {
    int limit =
        note == null
            ? Math.max(urgentLimit, routineLimit)
            : note.getSaved().urgent() ? urgentLimit : routineLimit;
    Ledger ledger = new Ledger();
    boolean checking = !flooding;
    int peakCount = 0;
    for (int index = 0; index < changes.size(); index++) {
      Change change = changes.get(index);
      ledger.applyChange(change);

      if (index + 1 == changes.size()
          || changes.get(index + 1).timeMicros() > change.timeMicros()) {
        peakCount = Math.max(peakCount, ledger.holderCount);
        checking = checking && checkInstant(messageId, change, ledger, limit);
      }
    }
    return new CopyCounts(peakCount, ledger.totalCount, ledger.holderCount);
  }

  private boolean checkInstant(long messageId, Change change, Ledger ledger, int limit) {
    if (ledger.holderCount > limit) {
      findings.addInferredViolation(
          complete,
          createViolation(
              messageId, change, "has " + ledger.holderCount + " copies; the limit is " + limit));
    } else if (ledger.tokenCount > limit) {
      findings.addInferredViolation(
          complete,
          createViolation(
              messageId, change, "has " + ledger.tokenCount + " tokens; the limit is " + limit));
    } else if (ledger.tokensInFlight < 0) {
      findings.addInferredViolation(
          complete,
          createViolation(
              messageId,
              change,
              "gained " + -ledger.tokensInFlight + " tokens that no device had debited"));
    } else {
      return true;
    }
    return false;
  }

  private static Violation createViolation(long messageId, Change change, String problem) {
    return new Violation(
        Rule.COPIES,
        change.device(),
        change.timeMicros(),
        Labels.formatNote(messageId) + " " + problem);
  }

  private static final class Ledger {
    int holderCount;
    int totalCount;
    int tokensInFlight;
    int tokenCount;

    void applyChange(Change change) {
      int gainedTokens = change.tokens() - change.previousTokens();
      int gainedHolders = Integer.signum(change.tokens()) - Integer.signum(change.previousTokens());
      tokenCount += gainedTokens;
      holderCount += gainedHolders;
      totalCount += Math.max(0, gainedHolders);
      if (change.kind() == NoteTrace.Kind.LOCAL_TRANSFER) {
        tokensInFlight -= gainedTokens;
      }
    }
  }
}
