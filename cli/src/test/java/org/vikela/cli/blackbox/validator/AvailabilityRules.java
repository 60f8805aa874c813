package org.vikela.cli.blackbox.validator;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.vikela.cli.blackbox.log.Event;

/** Calls fail only as documented, and every device answers once the faults have stopped. */
record AvailabilityRules(ClientRecord record, NoteIndex notes) {
  /** A replayed device refuses a call that has waited four failure timeouts for a step. */
  private static final long STEP_TIMEOUT_MILLIS = 12_000;

  /** The longest pause of a process. */
  private static final long MAX_FAULT_MILLIS = 6_000;

  void checkRules() {
    Map<String, List<Event.InboxRead>> readsByDevice =
        record.groupEvents(Event.InboxRead.class, read -> read.call().device());
    for (Event.CallFailed failure : record.selectEvents(Event.CallFailed.class)) {
      boolean notWhole =
          failure.request().endsWith("/content")
              && FileRules.NOT_WHOLE_STATUSES.contains(failure.status());
      List<Event.InboxRead> reads = readsByDevice.getOrDefault(failure.call().device(), List.of());
      record.checkRule(Rule.UNEXPECTED_STATUS, notWhole || hasCause(failure, reads), failure);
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

  /**
   * A slow machine can cause a timeout, and a server may close an idle connection. A refused
   * connection or a prompt 503 needs a process that is down. An interrupted upload needs that or a
   * fault that rebooted its device, however long the call took.
   */
  private boolean hasCause(Event.CallFailed failure, List<Event.InboxRead> reads) {
    Event.Call call = failure.call();
    long durationMillis = call.endMillis() - call.startMillis();
    return switch (failure.status()) {
      case 0 -> !isRefusedRead(failure) || mayBeDown(call, reads);
      case 503 ->
          mayBeDown(call, reads)
              || (isInterruptedUpload(failure)
                  ? wasRebootedByFault(call)
                  : durationMillis + ClientRecord.CLOCK_TOLERANCE_MILLIS >= STEP_TIMEOUT_MILLIS);
      case 507 ->
          record.selectEvents(Event.DiskMayFill.class).stream()
              .anyMatch(disk -> disk.devices().contains(call.device()));
      default -> false;
    };
  }

  private static boolean isInterruptedUpload(Event.CallFailed failure) {
    return failure.request().startsWith("POST /v1/files")
        && failure.detail().contains("the upload was interrupted");
  }

  /**
   * A replayer's failure, a pause or a freeze reboots devices whose processes keep running. The
   * epoch must change across {@code call}, and the device's clock must not have passed the fault.
   */
  private boolean wasRebootedByFault(Event.Call call) {
    List<Event.StatusRead> statuses =
        record.selectEvents(Event.StatusRead.class).stream()
            .filter(status -> status.call().device().equals(call.device()))
            .toList();
    Optional<Event.StatusRead> before =
        statuses.stream()
            .filter(status -> status.call().endMillis() < call.startMillis())
            .max(Comparator.comparingLong(status -> status.call().endMillis()));
    Optional<Event.StatusRead> after =
        statuses.stream()
            .filter(status -> status.call().startMillis() > call.endMillis())
            .min(Comparator.comparingLong(status -> status.call().endMillis()));
    return !before.map(Event.StatusRead::epoch).equals(after.map(Event.StatusRead::epoch))
        && hasFaultBetween(
            call.device(),
            before.map(Event.StatusRead::pacedMillis).orElse(0L) - MAX_FAULT_MILLIS,
            call.endMillis());
  }

  private boolean hasFaultBetween(String device, long startMillis, long endMillis) {
    return record.selectEvents(Event.FaultInjected.class).stream()
            .filter(fault -> fault.devices().contains(device))
            .anyMatch(fault -> startMillis <= fault.timeMillis() && fault.timeMillis() <= endMillis)
        || record.selectEvents(Event.Snapshot.class).stream()
            .anyMatch(
                freeze -> startMillis <= freeze.endMillis() && freeze.startMillis() <= endMillis);
  }

  /** A note's short timeout can also abort a connection attempt. */
  private static boolean isRefusedRead(Event.CallFailed failure) {
    return failure.request().startsWith("GET") && failure.detail().equals("ConnectException");
  }

  /** A device is down from its launch or kill until it answers again, and after the run's end. */
  private boolean mayBeDown(Event.Call call, List<Event.InboxRead> reads) {
    long upMillis =
        reads.stream()
            .filter(read -> read.call().endMillis() < call.startMillis())
            .mapToLong(read -> read.call().startMillis())
            .max()
            .orElse(0);
    boolean ended =
        call.endMillis() > record.getSettings().loadEndMillis()
            && reads.stream().noneMatch(read -> read.call().startMillis() > call.endMillis());
    return ended
        || record.selectEvents(Event.ProcessDown.class).stream()
            .filter(down -> down.devices().contains(call.device()))
            .anyMatch(
                down ->
                    down.startMillis() <= call.endMillis()
                        && upMillis <= down.endMillis() + ClientRecord.CLOCK_TOLERANCE_MILLIS);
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
