package org.vikela.cli.blackbox.validator;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.Event.CatalogEntry;
import org.vikela.cli.blackbox.validator.Timelines.Observation;

/** Published and requested titles stay, are served whole, and end with a true outcome. */
final class FileRules {
  private static final Set<String> WHOLE_STATES = Set.of("saved", "complete");
  private static final Set<Integer> CONTENT_STATUSES = Set.of(200, 206);
  static final Set<Integer> NOT_WHOLE_STATUSES = Set.of(404, 409);

  private final ClientRecord record;
  private final Timelines<CatalogEntry> catalogs;
  private final Map<String, List<Event.FileSent>> sendsBySha256;

  FileRules(ClientRecord record, Timelines<CatalogEntry> catalogs) {
    this.record = record;
    this.catalogs = catalogs;
    sendsBySha256 = record.groupEvents(Event.FileSent.class, Event.FileSent::sha256);
  }

  void checkRules() {
    record.selectEvents(Event.FileSaved.class).forEach(this::checkPublication);
    record.selectEvents(Event.RequestSaved.class).forEach(this::checkRequest);
    record.selectEvents(Event.ContentRead.class).forEach(this::checkContent);
  }

  boolean mayHaveExpired(String sha256, long seenMillis) {
    return sendsBySha256.getOrDefault(sha256, List.of()).stream()
        .filter(sent -> sent.ttlSeconds() > 0)
        .anyMatch(sent -> record.mayHaveExpired(sent.timeMillis(), sent.ttlSeconds(), seenMillis));
  }

  private void checkPublication(Event.FileSaved saved) {
    String sha256 = saved.sha256();
    record.checkRule(Rule.WRONG_FILE_CONTENT, sha256.equals(saved.returnedSha256()), saved);
    boolean expired = false;
    for (Observation<CatalogEntry> change : catalogs.listChanges(saved.call(), sha256)) {
      String state = change.value() == null ? "absent" : change.value().fileState();
      if (state.equals("expired")) {
        record.checkRule(
            Rule.EARLY_EXPIRY, mayHaveExpired(sha256, change.call().endMillis()), saved, change);
        expired = true;
      } else {
        record.checkRule(Rule.SAVED_FILE_LOST, state.equals("saved"), saved, change);
        record.checkRule(Rule.OUTCOME_CHANGED, !expired, saved, change);
      }
    }
    boolean mustExpire =
        sendsBySha256.get(sha256).get(0).ttlSeconds() > 0
            && record.isFinal(record.findDisk(saved.call()));
    record.checkRule(Rule.FILE_UNRESOLVED, expired || !mustExpire, saved);
  }

  private void checkRequest(Event.RequestSaved saved) {
    String previous = "open";
    for (Observation<CatalogEntry> change :
        catalogs.listChanges(saved.call(), saved.request().sha256())) {
      String state = change.value() == null ? "none" : change.value().requestState();
      record.checkRule(
          Rule.OUTCOME_CHANGED, previous.equals("open") || previous.equals(state), saved, change);
      checkRequestState(saved.request(), state, change);
      previous = state;
    }
    boolean erased = !record.isFinal(record.findDisk(saved.call()));
    record.checkRule(Rule.FILE_UNRESOLVED, erased || !previous.equals("open"), saved);
  }

  private void checkRequestState(
      Event.RequestSent sent, String state, Observation<CatalogEntry> change) {
    long seenMillis = change.call().endMillis();
    boolean titleEnded = mayHaveExpired(sent.sha256(), seenMillis);
    switch (state) {
      case "complete" -> {
        boolean whole = WHOLE_STATES.contains(change.value().fileState());
        record.checkRule(Rule.RECEIVED_FILE_LOST, whole || titleEnded, sent, change);
      }
      case "expired" -> {
        boolean expired = record.mayHaveExpired(sent.timeMillis(), sent.ttlSeconds(), seenMillis);
        record.checkRule(Rule.EARLY_EXPIRY, expired, sent, change);
      }
      case "undeliverable" ->
          record.checkRule(Rule.FALSE_UNDELIVERABLE_REPORT, titleEnded, sent, change);
      default -> record.checkRule(Rule.SAVED_REQUEST_LOST, state.equals("open"), sent, change);
    }
  }

  private void checkContent(Event.ContentRead read) {
    if (CONTENT_STATUSES.contains(read.status())) {
      record.checkRule(
          Rule.WRONG_FILE_CONTENT, read.receivedSha256().equals(read.expectedSha256()), read);
    } else if (NOT_WHOLE_STATUSES.contains(read.status())
        && !mayHaveExpired(read.sha256(), read.call().endMillis())) {
      boolean received =
          catalogs.getListings(record.findDisk(read.call())).stream()
              .filter(listing -> listing.call().endMillis() < read.call().startMillis())
              .map(listing -> listing.entries().get(read.sha256()))
              .anyMatch(entry -> entry != null && entry.requestState().equals("complete"));
      record.checkRule(Rule.RECEIVED_FILE_LOST, !received, read);
    }
  }
}
