package org.vikela.cli.blackbox.validator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.Event.Call;
import org.vikela.cli.blackbox.log.Event.CatalogEntry;
import org.vikela.cli.blackbox.log.Event.Epochs;
import org.vikela.cli.blackbox.log.Event.Flash;
import org.vikela.cli.blackbox.log.Event.InboxEntry;
import org.vikela.cli.blackbox.log.Event.OutboxEntry;
import org.vikela.cli.blackbox.log.Event.StatedAge;

/**
 * A correct record at speed 1 whose events a test can replace. Device a sends notes 1 to 3 to b and
 * publishes a title, which b requests. Note 2 expires after 10 s, and the rest arrive. Times are in
 * seconds: everything is sent by 4, inspected at 5, and read at 6 and at 20. The recovery ends at
 * 40.
 */
final class SampleRecord {
  private static final long LONG_TTL_SECONDS = 1_000;
  private static final Epochs FIRST_EPOCHS = new Epochs(1, 1);
  private static final String TITLE = "title";

  private final Map<String, Event> eventsByName = new TreeMap<>();

  SampleRecord() {
    setDevices("a", "b");
    for (int number = 1; number <= 3; number++) {
      setSend(number, number, number == 2 ? 10 : LONG_TTL_SECONDS, true);
      addEvent(
          new Event.NoteSaved(createCall("a", number), "key" + number, "id" + number, 0, number));
    }
    setTitleTtl(0).setRequestTtl(LONG_TTL_SECONDS).setReturnedHash(TITLE);
    setSnapshot(5, Map.of("a", createSenderFlash(true)));
    setInbox(6, 0).setInbox(20, 0, createMessage(1, 1), createGap(2, 2, 15), createMessage(3, 3));
    addEvent(new Event.InboxRead(createCall("a", 20), 0, 0, 0, List.of()));
    setOutbox(6, "saved", "saved", "saved");
    setOutbox(20, "delivered", "expired_unconfirmed", "delivered");
    addEvent(new Event.OutboxRead(createCall("b", 20), true, Map.of()));
    setCatalog("a", 20, "saved", "none").setCatalog("b", 20, "complete", "complete");
    setContent(200, TITLE);
    setRecoveryEnd("a", 40).setRecoveryEnd("b", 40);
  }

  static Call createCall(String device, long seconds) {
    return new Call(device, toMillis(seconds), toMillis(seconds) + 1);
  }

  static InboxEntry createMessage(int index, int number) {
    return createMessage(index, number, number, FIRST_EPOCHS, createAge(number));
  }

  static InboxEntry createMessage(
      int index, int number, int sequence, Epochs epochs, StatedAge age) {
    return new InboxEntry(
        index,
        false,
        "a",
        0,
        sequence,
        sequence,
        "id" + number,
        "body" + number,
        toMillis(number),
        epochs,
        age);
  }

  /** Returns an entry of the disk that replaced the destination's first one. */
  static InboxEntry createMessageOnNewDisk(int index, int number, int sequence) {
    return createMessage(index, number, sequence, new Epochs(1, 2), createAge(number));
  }

  /** By the handsets' clocks, each note arrives as it is saved. */
  static StatedAge createAge(int number) {
    return new StatedAge(toMillis(number), 0, 0, false, false);
  }

  static InboxEntry createGap(int index, int number, int deviceClockSeconds) {
    return new InboxEntry(
        index,
        true,
        "a",
        0,
        number,
        number,
        "",
        "",
        toMillis(deviceClockSeconds),
        FIRST_EPOCHS,
        null);
  }

  static Flash createSenderFlash(boolean hasTitle) {
    return new Flash(
        Map.of("id1", 1, "id2", 1, "id3", 1),
        Map.of("id1", new Event.CopyHeader(0, 0, 1, 1)),
        hasTitle ? Set.of(TITLE) : Set.of());
  }

  static Flash createCarrierFlash(int tokenCount) {
    return new Flash(Map.of("id1", tokenCount), Map.of(), Set.of(TITLE));
  }

  List<Event> listEvents() {
    return List.copyOf(eventsByName.values());
  }

  SampleRecord addEvent(Event event) {
    // The prefix sorts an added event after the named ones.
    return setEvent("~" + event, event);
  }

  SampleRecord setDevices(String... devices) {
    return setEvent("start", new Event.RunStarted(1, 5, 2, List.of(devices), toMillis(10)));
  }

  SampleRecord setRecoveryEnd(String device, int seconds) {
    setEvent("recovery " + device, new Event.RecoveryEnded(createCall(device, seconds)));
    return addStatus(device, seconds, 1, seconds);
  }

  SampleRecord addStatus(String device, int seconds, long epoch, int deviceClockSeconds) {
    return addEvent(
        new Event.StatusRead(createCall(device, seconds), epoch, toMillis(deviceClockSeconds)));
  }

  SampleRecord removeRecoveryEnd(String device) {
    eventsByName.remove("recovery " + device);
    return this;
  }

  SampleRecord setSend(int number, int seconds, long ttlSeconds, boolean retried) {
    String key = "key" + number;
    return setEvent(
        key,
        new Event.NoteSent(
            key, toMillis(seconds), "a", "b", false, ttlSeconds, 1, "body" + number, retried));
  }

  SampleRecord setInbox(int seconds, int incarnation, InboxEntry... entries) {
    Call call = createCall("b", seconds);
    return setEvent(
        formatName("inbox", call),
        new Event.InboxRead(call, incarnation, 0, entries.length, List.of(entries)));
  }

  SampleRecord moveFirstInboxRead(int seconds) {
    Event read = new Event.InboxRead(createCall("b", seconds), 0, 0, 0, List.of());
    return setEvent(formatName("inbox", createCall("b", 6)), read);
  }

  SampleRecord setOutbox(int seconds, String... states) {
    Map<String, OutboxEntry> entries = new HashMap<>();
    for (int number = 1; number <= states.length; number++) {
      String state = states[number - 1];
      String reason = state.equals("undeliverable") ? "destination_reset" : "";
      entries.put("id" + number, new OutboxEntry(state, reason, toMillis(number), number, 10));
    }
    Call call = createCall("a", seconds);
    return setEvent(formatName("outbox", call), new Event.OutboxRead(call, true, entries));
  }

  /** Adds a listing in which only note {@code number} has changed. */
  SampleRecord changeOutboxEntry(
      int seconds, int number, String state, int sequence, int ttlSeconds) {
    Call call = createCall("a", seconds);
    OutboxEntry entry = new OutboxEntry(state, "", toMillis(number), sequence, ttlSeconds);
    return setEvent(
        formatName("outbox", call),
        new Event.OutboxRead(call, false, Map.of("id" + number, entry)));
  }

  SampleRecord setTitleTtl(long ttlSeconds) {
    return setEvent("publish", new Event.FileSent(TITLE, 0, ttlSeconds));
  }

  SampleRecord setReturnedHash(String sha256) {
    return setEvent("published", new Event.FileSaved(createCall("a", 1), TITLE, sha256));
  }

  SampleRecord setRequestTtl(long ttlSeconds) {
    Event.RequestSent sent = new Event.RequestSent("b", TITLE, 0, ttlSeconds);
    return setEvent("request", new Event.RequestSaved(createCall("b", 1), sent));
  }

  SampleRecord setCatalog(String device, int seconds, String fileState, String requestState) {
    Call call = createCall(device, seconds);
    CatalogEntry entry = new CatalogEntry(fileState, requestState);
    return setEvent(
        formatName("catalog", call), new Event.CatalogRead(call, true, Map.of(TITLE, entry)));
  }

  SampleRecord setContent(int status, String receivedSha256) {
    return setEvent(
        "content",
        new Event.ContentRead(createCall("b", 21), TITLE, status, TITLE, receivedSha256));
  }

  /** Sets one machine's snapshot, which lasts half a second. */
  SampleRecord setSnapshot(int seconds, Map<String, Flash> flashByDevice) {
    return setEvent(
        "snapshot" + seconds + flashByDevice.keySet(),
        new Event.Snapshot(toMillis(seconds), toMillis(seconds) + 500, flashByDevice));
  }

  SampleRecord replaceDisk(String device, int seconds) {
    return addEvent(new Event.DiskReplaced(device, toMillis(seconds)));
  }

  private SampleRecord setEvent(String name, Event event) {
    eventsByName.put(name, event);
    return this;
  }

  /** Returns a name that sorts listings by time, as in a real record. */
  private static String formatName(String kind, Call call) {
    return "%s %09d %s".formatted(kind, call.startMillis(), call.device());
  }

  private static long toMillis(long seconds) {
    return TimeUnit.SECONDS.toMillis(seconds);
  }
}
