package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.vikela.node.client.InboxCursor.Position;

/**
 * Posts withdrawals between the retries of a failing request. A pass stops posting at its first
 * failure, and the next one continues after that entry.
 */
final class InterimWithdrawals {
  private final DeviceInbox inbox;
  private final NoticeSender notices;
  private final Set<Position> answered = new HashSet<>();
  private final Set<Position> failed = new HashSet<>();
  private Set<String> withdrawnForms = Set.of();
  private boolean stopped;

  InterimWithdrawals(DeviceInbox inbox, NoticeSender notices) {
    this.inbox = inbox;
    this.notices = notices;
  }

  /** Returns the hashes of the withdrawn forms. */
  Set<String> startPass() throws IOException, InterruptedException {
    Set<String> currentForms = notices.refreshWithdrawnForms();
    if (!currentForms.equals(withdrawnForms)) {
      answered.clear();
    }
    if (!stopped) {
      failed.clear();
    }
    stopped = false;
    withdrawnForms = currentForms;
    return currentForms;
  }

  void attemptWithdrawal(JsonNode entry) throws IOException, InterruptedException {
    Position position = Position.of(entry);
    if (!stopped && !answered.contains(position) && !failed.contains(position)) {
      long failedCheckCount = inbox.getFailedCheckCount();
      stopped = !notices.attemptWithdrawal(entry);
      (stopped || inbox.getFailedCheckCount() != failedCheckCount ? failed : answered)
          .add(position);
    }
  }

  /** Call this before a regular review, which may see that a form was reinstated. */
  void clearAnswers() {
    answered.clear();
  }

  boolean isStopped() {
    return stopped;
  }

  /** Returns whether this pass leaves a withdrawal unanswered. */
  boolean hasFailures() {
    return !failed.isEmpty();
  }
}
