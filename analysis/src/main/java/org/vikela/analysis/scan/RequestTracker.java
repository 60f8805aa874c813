package org.vikela.analysis.scan;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.vikela.analysis.finding.Rule;
import org.vikela.history.CommitEvent;
import org.vikela.history.CommitEvent.RequestChanged;
import org.vikela.history.CommitEvent.RequestState;
import org.vikela.history.HistoryRecord.RequestSubmitted;

/** Checks that each file request ends once, and as complete exactly when the file is whole. */
final class RequestTracker implements Tracker {
  private final ScanContext context;
  private final FileTracker files;
  private final Map<Long, OpenRequest> openRequests = new LinkedHashMap<>();
  private final List<ScannedDevice.RequestOutcome> outcomes = new ArrayList<>();
  private final LongSet requestedTitles = new LongOpenHashSet();
  private final LongList completedTitles = new LongArrayList();
  private boolean fencing;

  /**
   * After a renewal or a fence, the expiry is known only to be at least {@code minExpiryMicros}.
   */
  private record OpenRequest(long startMicros, long ttlMicros, long minExpiryMicros) {}

  RequestTracker(ScanContext context, FileTracker files) {
    this.context = context;
    this.files = files;
  }

  List<ScannedDevice.RequestOutcome> getOutcomes() {
    return outcomes;
  }

  @Override
  public void applyEvent(CommitEvent event) {
    if (event instanceof RequestChanged change) {
      requestedTitles.add(change.title());
      if (change.state() == RequestState.OPEN) {
        openRequest(change);
      } else {
        endRequest(change);
      }
    }
  }

  @Override
  public void finishCommit() {
    for (long title : completedTitles) {
      if (!files.isWhole(title)) {
        context.reportInferredViolation(
            Rule.AT_MOST_ONCE,
            describeRequest(title) + " completed without a whole, verified copy");
      }
    }
    completedTitles.clear();
    fencing = false;
  }

  @Override
  public void discardLostState(long lossMicros, List<CommitEvent> fenceEvents) {
    Set<Long> erasedTitles = new TreeSet<>(openRequests.keySet());
    for (CommitEvent event : fenceEvents) {
      if (event instanceof RequestChanged change) {
        erasedTitles.remove(change.title());
      }
    }
    erasedTitles.forEach(
        title -> outcomes.add(new ScannedDevice.RequestOutcome(title, lossMicros, null)));
    openRequests.clear();
    fencing = true;
  }

  @Override
  public void finishRun() {
    context
        .records
        .streamRecords(RequestSubmitted.class)
        .filter(row -> row.refusal().isEmpty() && !requestedTitles.contains(row.title()))
        .forEach(
            row ->
                context.reportInferredViolation(
                    Rule.DURABILITY,
                    "request row " + row.rowIndex() + " was accepted, but no commit stores it"));
    openRequests.forEach(
        (title, request) -> {
          if (context.isOverdue(request.startMicros(), request.ttlMicros())) {
            context.reportInferredViolation(
                Rule.REPORTING, describeRequest(title) + " expired and has no reported outcome");
          } else if (files.isWhole(title)) {
            context.reportInferredViolation(
                Rule.REPORTING,
                describeRequest(title) + " is still open although the file is whole");
          }
        });
  }

  private void openRequest(RequestChanged change) {
    long ttlMicros = Math.min(change.ttlMicros(), context.history.getRun().durationMicros());
    OpenRequest request =
        new OpenRequest(
            context.timeMicros, ttlMicros, fencing ? 0 : context.timeMicros + ttlMicros);
    openRequests.merge(
        change.title(),
        request,
        (previous, renewed) ->
            new OpenRequest(
                renewed.startMicros(),
                Math.max(previous.ttlMicros(), renewed.ttlMicros()),
                Math.min(previous.minExpiryMicros(), renewed.minExpiryMicros())));
  }

  private void endRequest(RequestChanged change) {
    OpenRequest request = openRequests.remove(change.title());
    if (request == null) {
      context.reportInferredViolation(
          Rule.REPORTING,
          describeRequest(change.title())
              + " was reported "
              + change.state()
              + " when it was not open");
    } else if (change.state() == RequestState.EXPIRED
        && context.timeMicros < request.minExpiryMicros()) {
      context.reportViolation(
          Rule.REPORTING,
          describeRequest(change.title())
              + " was reported expired before "
              + Labels.formatTime(request.minExpiryMicros()));
    }
    if (change.state() == RequestState.COMPLETE) {
      completedTitles.add(change.title());
    }
    outcomes.add(
        new ScannedDevice.RequestOutcome(change.title(), context.timeMicros, change.state()));
  }

  private static String describeRequest(long title) {
    return "the request for " + Labels.formatTitle(title);
  }
}
