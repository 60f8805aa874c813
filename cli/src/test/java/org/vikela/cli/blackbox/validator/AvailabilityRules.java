package org.vikela.cli.blackbox.validator;

import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.vikela.cli.blackbox.log.Event;

/** Calls fail only as documented, and every device answers once the faults have stopped. */
record AvailabilityRules(ClientRecord record, NoteIndex notes) {
  /** No response, a device that is not running, and a full disk. */
  private static final Set<Integer> FAULT_STATUSES = Set.of(0, 503, 507);

  void checkRules() {
    for (Event.CallFailed failure : record.selectEvents(Event.CallFailed.class)) {
      boolean notWhole =
          failure.request().endsWith("/content")
              && FileRules.NOT_WHOLE_STATUSES.contains(failure.status());
      record.checkRule(
          Rule.UNEXPECTED_STATUS, notWhole || FAULT_STATUSES.contains(failure.status()), failure);
    }
    for (Event.NoteSent sent : notes.sentByBody.values()) {
      // A lost machine takes its clients with it, so they cannot retry.
      boolean clientLost = !record.isFinal(record.findDisk(sent.sender(), sent.timeMillis()));
      record.checkRule(
          Rule.DEVICE_UNRESPONSIVE,
          !sent.retried() || clientLost || notes.answersByKey.containsKey(sent.key()),
          sent);
    }
    Set<String> savedHashes =
        record.groupEvents(Event.FileSaved.class, Event.FileSaved::sha256).keySet();
    for (Event.FileSent sent : record.selectEvents(Event.FileSent.class)) {
      record.checkRule(Rule.DEVICE_UNRESPONSIVE, savedHashes.contains(sent.sha256()), sent);
    }
    checkFinalReads(
        "inbox", record.selectEvents(Event.InboxRead.class).stream().map(Event.InboxRead::call));
    checkFinalReads(
        "outbox", record.selectEvents(Event.OutboxRead.class).stream().map(Event.Listing::call));
    checkFinalReads(
        "catalog", record.selectEvents(Event.CatalogRead.class).stream().map(Event.Listing::call));
  }

  private void checkFinalReads(String listingName, Stream<Event.Call> calls) {
    Event.RunStarted settings = record.getSettings();
    Set<String> unreadDevices = new TreeSet<>(settings.devices());
    calls
        .filter(call -> call.startMillis() > settings.loadEndMillis())
        .forEach(call -> unreadDevices.remove(call.device()));
    record.checkRule(Rule.DEVICE_UNRESPONSIVE, unreadDevices.isEmpty(), listingName, unreadDevices);
  }
}
