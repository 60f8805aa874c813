package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.vikela.node.client.InboxCursor.Position;

/**
 * Reads handled entries again, since files, withdrawals and restores change them without a new
 * index. A review covers the entries that the cursor tracks and its window, or the whole inbox
 * after a form's withdrawal or a restore. It runs in slices, between which new entries are
 * forwarded.
 */
final class InboxReview {
  private static final int PAGE_SIZE = 256;
  static final long SLICE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Reviews take at most about a twentieth of the device's time. */
  private static final int CHECK_INTERVAL_FACTOR = 20;

  /** A paused device makes one call arbitrarily long. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Sends what a handled entry has gained. */
  interface Reviewer {
    void reviewEntry(JsonNode entry) throws IOException, InterruptedException;
  }

  private final DeviceInbox inbox;
  private final InboxCursor cursor;
  private final Reviewer reviewer;
  private final Reviewer withdrawalReviewer;
  private final Reviewer markReviewer;
  private final Deque<Position> trackedPositions;
  private final Deque<JsonNode> page = new ArrayDeque<>();
  private final Set<String> withdrawnForms;
  private final boolean hasNewWithdrawal;
  private final long failedCheckCount;
  private final long incarnation;
  private final long endIndex;
  private long afterIndex;
  private long busyNanos;

  InboxReview(
      DeviceInbox inbox,
      InboxCursor cursor,
      Set<String> withdrawnForms,
      long incarnation,
      Reviewer reviewer,
      Reviewer withdrawalReviewer,
      Reviewer markReviewer) {
    this.inbox = inbox;
    this.cursor = cursor;
    this.withdrawnForms = withdrawnForms;
    this.reviewer = reviewer;
    this.withdrawalReviewer = withdrawalReviewer;
    this.markReviewer = markReviewer;
    trackedPositions = new ArrayDeque<>(cursor.listTrackedPositions());
    hasNewWithdrawal = !cursor.getWithdrawnForms().containsAll(withdrawnForms);
    this.incarnation = incarnation;
    afterIndex =
        hasNewWithdrawal || incarnation != cursor.getReviewedIncarnation()
            ? 0
            : cursor.getWindow().startIndex();
    failedCheckCount = inbox.getFailedCheckCount();
    endIndex = cursor.getPosition().index();
  }

  /** Returns the least time between the end of this review and the start of the next. */
  long getPauseNanos() {
    return Math.min(MAX_PAUSE_NANOS, CHECK_INTERVAL_FACTOR * busyNanos);
  }

  /** Returns whether the review is finished. */
  boolean runSlice() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long startBusyNanos = inbox.getBusyNanos();
    boolean finished;
    do {
      finished = !runStep();
    } while (!finished && System.nanoTime() - startNanos < SLICE_NANOS);
    busyNanos += inbox.getBusyNanos() - startBusyNanos;
    if (finished) {
      if (inbox.getFailedCheckCount() == failedCheckCount) {
        cursor.setWithdrawnForms(withdrawnForms);
      }
      cursor.setReviewedIncarnation(incarnation);
      cursor.setWindow(
          cursor
              .getWindow()
              .rotateIfDue(
                  Math.min(endIndex, cursor.getPosition().index()), System.currentTimeMillis()));
    }
    return finished;
  }

  /** Returns false if no step is left. */
  private boolean runStep() throws IOException, InterruptedException {
    if (!trackedPositions.isEmpty()) {
      Position position = trackedPositions.remove();
      Optional<JsonNode> entry = inbox.findEntry(position);
      if (entry.isPresent()) {
        reviewer.reviewEntry(entry.get());
      } else {
        cursor.removeIncomplete(position);
        cursor.removeOutcome(position);
        cursor.setRetractionId(position, null);
        cursor.getHistory().setAttempted(position, false);
      }
    } else if (!page.isEmpty()) {
      reviewListed(page.remove());
    } else if (afterIndex < endIndex) {
      page.addAll(inbox.listEntries(afterIndex, (int) Math.min(PAGE_SIZE, endIndex - afterIndex)));
      afterIndex = page.isEmpty() ? endIndex : Position.of(page.getLast()).index();
    } else {
      return false;
    }
    return true;
  }

  private void reviewListed(JsonNode entry) throws IOException, InterruptedException {
    Position position = Position.of(entry);
    if (cursor.isHandled(position)) {
      markReviewer.reviewEntry(entry);
    }
    // An entry before the cursor's initial index has no mark, and a restore may have removed one.
    boolean posted =
        cursor.isTracked(position)
            || entry.path("forwarded").asBoolean()
            || cursor.getHistory().wasForwarded(position)
            || entry.path("kind").asText().equals("deleted")
            || entry.has("set_aside")
            || entry.path("recovered").asBoolean();
    if (cursor.isHandled(position) && cursor.wasDeleted(position) && !Forwarder.isDeleted(entry)) {
      reviewer.reviewEntry(entry);
      return;
    } else if (!cursor.isHandled(position) || !posted) {
      return;
    } else if (!cursor.isTracked(position)
        && position.index() > cursor.getWindow().startIndex()
        && entry.path("attachments").findValue("added") != null) {
      reviewer.reviewEntry(entry);
    }
    if (hasNewWithdrawal) {
      withdrawalReviewer.reviewEntry(entry);
    }
  }
}
