package org.vikela.cli.blackbox.validator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.cli.blackbox.validator.SampleRecord.createAge;
import static org.vikela.cli.blackbox.validator.SampleRecord.createCall;
import static org.vikela.cli.blackbox.validator.SampleRecord.createCarrierFlash;
import static org.vikela.cli.blackbox.validator.SampleRecord.createGap;
import static org.vikela.cli.blackbox.validator.SampleRecord.createMessage;
import static org.vikela.cli.blackbox.validator.SampleRecord.createMessageOnNewDisk;
import static org.vikela.cli.blackbox.validator.SampleRecord.createSenderFlash;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.Event.CopyHeader;
import org.vikela.cli.blackbox.log.Event.Epochs;
import org.vikela.cli.blackbox.log.Event.InboxEntry;
import org.vikela.cli.blackbox.log.Event.StatedAge;
import org.vikela.cli.blackbox.log.EventLog;

/** Every rule is reported, and no other, for records that break only that rule. */
class RecordValidatorTest {
  private static final String EXPIRED = "expired_unconfirmed";
  private static final String REFUSED = "ConnectException";
  private static final InboxEntry FIRST = createMessage(1, 1);
  private static final InboxEntry GAP = createGap(2, 2, 15);
  private static final InboxEntry THIRD = createMessage(3, 3);

  @ParameterizedTest
  @EnumSource(Rule.class)
  void reportsBrokenRecords(Rule rule) {
    assertThat(listCorruptions(rule))
        .isNotEmpty()
        .allSatisfy(corruption -> assertThat(findBrokenRules(corruption)).containsOnly(rule));
  }

  @Test
  void acceptsCorrectRecords() {
    List<Consumer<SampleRecord>> variations =
        List.of(
            sample -> {},
            RecordValidatorTest::skipNotesOnNewDisk,
            sample -> showWithNewSequence(sample).changeOutboxEntry(21, 3, "delivered", 4, 10),
            // A late receipt.
            sample -> sample.setSend(1, 1, 2, true).setOutbox(6, EXPIRED, "saved", "saved"),
            // A note whose answer was lost.
            sample ->
                sample
                    .setSend(4, 4, 99, false)
                    .setInbox(30, 0, FIRST, GAP, THIRD, createMessage(4, 4)),
            // Machines that were frozen at different times can both list one token.
            sample -> sample.setSnapshot(7, Map.of("c", createCarrierFlash(2))),
            // A listing with no changes.
            sample -> sample.addEvent(new Event.OutboxRead(createCall("a", 30), false, Map.of())),
            sample ->
                sample.setTitleTtl(9).setCatalog("a", 20, "expired", "none").setContent(409, ""),
            RecordValidatorTest::loseUnreadDisk,
            freezeAfterReset(new CopyHeader(0, 0, 1, 3)),
            interruptUpload(17, 17, 2),
            // The device's clock stood still until its host resumed.
            interruptUpload(7, 7, 2),
            failSlowUpload("the device is not running"),
            resolveAfterRecovery(10, EXPIRED),
            failCall(9, 0, "HttpTimeoutException"),
            failCall(21, 0, REFUSED),
            failCall(9, 0, REFUSED).andThen(killDevice("b", 7)),
            failCall(9, 503, "").andThen(killDevice("b", 7)),
            failCall(9, 507, "")
                .andThen(sample -> sample.addEvent(new Event.DiskMayFill(List.of("b")))));
    assertThat(variations)
        .allSatisfy(variation -> assertThat(findBrokenRules(variation)).isEmpty());
  }

  @Test
  void statisticsOmitWhatFollowsTheRecovery() {
    SampleRecord sample = skipNotesOnNewDisk(new SampleRecord()).setInbox(6, 0, FIRST, GAP);
    String[] names = {"gaps", "gaps_at_expiry", "streams_resumed", "content_status_200"};
    assertThat(new RecordValidator(sample.listEvents()).computeStatistics()).containsKeys(names);

    sample.setRecoveryEnd("b", 8).addEvent(new Event.RecoveryEnded(createCall("b", 5)));
    assertThat(new RecordValidator(sample.listEvents()).computeStatistics())
        .doesNotContainKeys(names);
  }

  @Test
  void readsLogThatWasResumedAfterTornLine(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("record.jsonl");
    List<Event> events = new SampleRecord().listEvents();
    for (Event event : events) {
      try (EventLog log = new EventLog(file)) {
        log.appendEvent(event);
      }
      Files.writeString(file, "{\"type\":\"Note", StandardOpenOption.APPEND);
    }
    assertThat(EventLog.readEvents(file)).isEqualTo(events);
  }

  private static SampleRecord loseUnreadDisk(SampleRecord sample) {
    return sample
        .replaceDisk("b", 8)
        .setInbox(20, 1)
        .setOutbox(20, "delivered", EXPIRED, "undeliverable");
  }

  /** Note 2 is readdressed, and {@code header} is that of the only candidate for note 3. */
  private static Consumer<SampleRecord> freezeAfterReset(CopyHeader header) {
    Event.Flash flash =
        new Event.Flash(
            Map.of("id1", 1, "resealed2", 1, "unknown", 1),
            Map.of("resealed2", new CopyHeader(0, 0, 1, 2), "unknown", header),
            createSenderFlash(true).completeFiles());
    return sample ->
        loseUnreadDisk(sample)
            .setSnapshot(9, Map.of("a", flash))
            .setOutbox(10, "saved", "saved", "saved");
  }

  private static Consumer<SampleRecord> interruptUpload(
      int faultSeconds, int deviceClockSeconds, long nextEpoch) {
    return interruptUpload("b", faultSeconds, deviceClockSeconds, nextEpoch);
  }

  /** An upload to device b fails at 18 s. Its epoch was 1 at 17 s. */
  private static Consumer<SampleRecord> interruptUpload(
      String pausedDevice, int faultSeconds, int deviceClockSeconds, long nextEpoch) {
    return sample ->
        sample
            .addStatus("b", 17, 1, deviceClockSeconds)
            .addEvent(
                new Event.FaultInjected(
                    createCall("b", faultSeconds).startMillis(),
                    "STOP_DEVICE",
                    1,
                    List.of(pausedDevice)))
            .addEvent(
                new Event.CallFailed(
                    createCall("b", 18),
                    "POST /v1/files?name=title",
                    503,
                    "the upload was interrupted"))
            .addStatus("b", 19, nextEpoch, 19);
  }

  /** The call lasts longer than the wait for a step, and the device does not reboot. */
  private static Consumer<SampleRecord> failSlowUpload(String detail) {
    Event.Call call =
        new Event.Call("b", createCall("b", 3).startMillis(), createCall("b", 18).endMillis());
    return sample ->
        sample
            .addStatus("b", 2, 1, 2)
            .addEvent(new Event.CallFailed(call, "POST /v1/files?name=title", 503, detail))
            .addStatus("b", 19, 1, 19);
  }

  /** Note 4 is saved at 21 s, and still pending after the recovery has ended at 29 s. */
  private static Consumer<SampleRecord> resolveAfterRecovery(int ttlSeconds, String state) {
    return sample ->
        sample
            .setRecoveryEnd("a", 29)
            .setSend(4, 21, ttlSeconds, true)
            .addEvent(new Event.NoteSaved(createCall("a", 21), "key4", "id4", 0, 4))
            .changeOutboxEntry(30, 4, "saved", 4, ttlSeconds)
            .changeOutboxEntry(39, 4, state, 4, ttlSeconds);
  }

  private static Consumer<SampleRecord> failCall(int seconds, int status, String detail) {
    Event failure = new Event.CallFailed(createCall("b", seconds), "GET /v1/inbox", status, detail);
    return sample -> sample.addEvent(failure);
  }

  private static Consumer<SampleRecord> killDevice(String device, int seconds) {
    long timeMillis = createCall(device, seconds).startMillis();
    return sample ->
        sample.addEvent(new Event.ProcessDown(List.of(device), timeMillis, timeMillis));
  }

  private static void failNoteAfterKnownReset(SampleRecord sample) {
    skipNotesOnNewDisk(sample)
        .setSend(4, 21, 99, true)
        .addEvent(new Event.NoteSaved(createCall("a", 21), "key4", "id4", 0, 4))
        .setOutbox(30, "undeliverable", "undeliverable", "delivered", "undeliverable");
  }

  private static SampleRecord skipNotesOnNewDisk(SampleRecord sample) {
    return sample
        .replaceDisk("b", 8)
        .setInbox(9, 1, createMessageOnNewDisk(1, 3, 3))
        .setInbox(20, 1, createMessageOnNewDisk(1, 3, 3))
        .setOutbox(20, "undeliverable", "undeliverable", "delivered");
  }

  private static SampleRecord showWithNewSequence(SampleRecord sample) {
    InboxEntry readdressed = createMessageOnNewDisk(1, 3, 4);
    return skipNotesOnNewDisk(sample).setInbox(9, 1, readdressed).setInbox(20, 1, readdressed);
  }

  private static Consumer<SampleRecord> stateAge(StatedAge age) {
    return sample ->
        sample.setInbox(20, 0, createMessage(1, 1, 1, FIRST.epochs(), age), GAP, THIRD);
  }

  private static List<Rule> findBrokenRules(Consumer<SampleRecord> change) {
    SampleRecord sample = new SampleRecord();
    change.accept(sample);
    return new RecordValidator(sample.listEvents())
        .findViolations().stream().map(Violation::rule).toList();
  }

  private static List<Consumer<SampleRecord>> listCorruptions(Rule rule) {
    return switch (rule) {
      case SAVED_NOTE_LOST ->
          List.of(
              sample -> sample.setOutbox(6, "saved", "saved"),
              sample -> sample.setOutbox(30, "delivered"),
              freezeAfterReset(new CopyHeader(2, 0, 1, 3)),
              freezeAfterReset(new CopyHeader(0, 1, 1, 3)),
              freezeAfterReset(new CopyHeader(0, 0, 2, 3)),
              freezeAfterReset(new CopyHeader(0, 0, 1, 4)),
              sample -> sample.setSnapshot(5, Map.of("a", createCarrierFlash(1))));
      case SAVED_FILE_LOST ->
          List.of(
              sample -> sample.setCatalog("a", 30, "partial", "none"),
              sample ->
                  sample
                      .setSnapshot(5, Map.of("a", createSenderFlash(false)))
                      .setSnapshot(5, Map.of("c", createCarrierFlash(1))));
      case SAVED_REQUEST_LOST -> List.of(sample -> sample.setCatalog("b", 20, "complete", "none"));
      case IDEMPOTENCY_BROKEN ->
          List.of(
              sample ->
                  sample.addEvent(new Event.NoteSaved(createCall("a", 9), "key1", "id4", 0, 4)));
      case COPY_LIMIT_EXCEEDED ->
          List.of(
              sample -> sample.setSnapshot(5, Map.of("c", createCarrierFlash(2))),
              sample ->
                  sample.setSnapshot(
                      5, Map.of("c", createCarrierFlash(0), "d", createCarrierFlash(0))));
      case LAST_COPY_DROPPED ->
          List.of(sample -> sample.setSnapshot(5, Map.of("a", createSenderFlash(false))));
      case WRONG_FILE_CONTENT ->
          List.of(
              sample -> sample.setContent(200, "truncated"),
              sample -> sample.setContent(206, "altered"),
              sample -> sample.setReturnedHash("other"));
      case RECEIVED_FILE_LOST ->
          List.of(
              sample -> sample.setContent(409, ""),
              sample -> sample.setCatalog("b", 30, "partial", "complete"));
      default -> listInboxCorruptions(rule);
    };
  }

  private static List<Consumer<SampleRecord>> listInboxCorruptions(Rule rule) {
    InboxEntry fourth = createMessage(4, 4);
    InboxEntry wrongId =
        new InboxEntry(
            3, false, "a", 0, 3, 3, "other", "body3", 3_000, THIRD.epochs(), THIRD.age());
    InboxEntry otherEpoch = createMessage(3, 3, 3, new Epochs(2, 1), createAge(3));
    return switch (rule) {
      case REFUSED_NOTE_SHOWN ->
          List.of(
              sample ->
                  sample
                      .setSend(4, 4, 99, false)
                      .addEvent(new Event.NoteRefused("key4"))
                      .setInbox(30, 0, FIRST, GAP, THIRD, fourth));
      case WRONG_INCARNATION ->
          List.of(
              sample -> sample.setInbox(30, 1, FIRST, GAP, THIRD),
              sample -> sample.replaceDisk("b", 25).setInbox(30, 0),
              sample ->
                  skipNotesOnNewDisk(sample)
                      .setInbox(6, 0, FIRST)
                      .setInbox(9, 1, createMessage(1, 3))
                      .setInbox(20, 1, createMessage(1, 3)));
      case NOTE_SHOWN_TWICE ->
          List.of(
              sample ->
                  sample.replaceDisk("b", 25).setInbox(30, 1, createMessageOnNewDisk(1, 1, 1)));
      case WRONG_NOTE_SHOWN ->
          List.of(
              sample -> sample.setInbox(30, 0, FIRST, GAP, THIRD, fourth),
              RecordValidatorTest::showWithNewSequence,
              sample -> sample.setInbox(20, 0, FIRST, GAP, wrongId));
      case INBOX_NOT_APPEND_ONLY ->
          List.of(
              sample ->
                  sample
                      .setSend(4, 4, 99, false)
                      .setInbox(30, 0, FIRST, GAP, THIRD, fourth)
                      .setInbox(31, 0, FIRST, GAP, THIRD),
              sample -> sample.setInbox(30, 0, FIRST, createMessage(2, 2), THIRD),
              sample -> sample.setInbox(20, 0, FIRST, GAP, createMessage(4, 3)));
      case OUT_OF_ORDER ->
          List.of(
              sample -> sample.setInbox(20, 0, FIRST, createMessage(2, 3)),
              sample -> sample.setInbox(20, 0, createMessage(1, 3), GAP, createMessage(3, 1)),
              sample -> skipNotesOnNewDisk(sample).setOutbox(10, "saved", "saved", "saved"),
              // The sender is not polled between the skip and the expiry.
              sample ->
                  skipNotesOnNewDisk(sample).setOutbox(20, "undeliverable", EXPIRED, "delivered"),
              sample ->
                  sample.setSend(4, 4, 99, false).setInbox(20, 0, FIRST, GAP, otherEpoch, fourth),
              sample -> sample.setSend(1, 4, 99, true));
      case EARLY_GAP ->
          List.of(
              sample -> sample.setInbox(6, 0, FIRST, GAP),
              // The sender extended the lifetime by its lag.
              sample ->
                  sample
                      .setOutbox(20, "delivered", "saved", "delivered")
                      .changeOutboxEntry(30, 2, EXPIRED, 2, 20),
              sample -> sample.setInbox(20, 0, FIRST, createGap(2, 2, 10), THIRD));
      default -> listReportCorruptions(rule);
    };
  }

  private static List<Consumer<SampleRecord>> listReportCorruptions(Rule rule) {
    InboxEntry understatedDelay =
        new InboxEntry(3, false, "a", 0, 3, 3, "id3", "body3", 64_000, THIRD.epochs(), THIRD.age());
    return switch (rule) {
      case FALSE_DELIVERY_REPORT ->
          List.of(
              sample -> sample.setOutbox(20, "delivered", "delivered", "delivered"),
              sample ->
                  loseUnreadDisk(sample).addEvent(new Event.LastInboxRead(createCall("b", 6))),
              sample -> sample.setOutbox(6, "delivered", "saved", "saved").moveFirstInboxRead(7));
      case FALSE_UNDELIVERABLE_REPORT ->
          List.of(
              sample -> sample.setOutbox(20, "delivered", "undeliverable", "delivered"),
              RecordValidatorTest::failNoteAfterKnownReset,
              sample -> sample.setCatalog("b", 20, "available", "undeliverable"));
      case EARLY_EXPIRY ->
          List.of(
              sample -> sample.setOutbox(6, "saved", EXPIRED, "saved"),
              sample -> sample.setTitleTtl(21).setCatalog("a", 20, "expired", "none"),
              sample -> sample.setCatalog("b", 20, "available", "expired"));
      case WRONG_AGE ->
          List.of(
              stateAge(new StatedAge(0, 0, 0, false, false)),
              sample -> sample.setInbox(20, 0, FIRST, GAP, understatedDelay),
              stateAge(new StatedAge(1_000, 3, 0, false, false)),
              stateAge(new StatedAge(1_000, 0, 3, false, false)),
              stateAge(new StatedAge(1_000, 0, 0, true, false)),
              stateAge(new StatedAge(1_000, 0, 0, false, true)));
      case OUTCOME_CHANGED ->
          List.of(
              sample ->
                  sample
                      .setOutbox(30, "saved", EXPIRED, "delivered")
                      .setOutbox(31, "delivered", EXPIRED, "delivered"),
              sample -> sample.setRequestTtl(5).setCatalog("b", 30, "complete", "expired"));
      case UNEXPECTED_STATUS ->
          List.of(
              failCall(9, 500, ""),
              failCall(9, 503, ""),
              // The epoch is unchanged; the fault is too early; the fault is too late.
              interruptUpload(17, 17, 1),
              interruptUpload(7, 17, 2),
              interruptUpload(19, 17, 2),
              // The fault is in another device's host; only the call's duration is unusual.
              interruptUpload("a", 17, 17, 2),
              failSlowUpload("the upload was interrupted"),
              failCall(9, 507, "").andThen(killDevice("b", 7)),
              failCall(9, 0, REFUSED).andThen(killDevice("a", 7)),
              // The device answered at 6 s.
              failCall(9, 0, REFUSED).andThen(killDevice("b", 5)));
      default -> listProgressCorruptions(rule);
    };
  }

  private static List<Consumer<SampleRecord>> listProgressCorruptions(Rule rule) {
    return switch (rule) {
      case DEVICE_UNRESPONSIVE ->
          List.of(
              sample -> sample.setDevices("a", "b", "c"),
              sample -> sample.setSend(4, 4, 99, true),
              sample -> sample.removeRecoveryEnd("b"),
              // The first confirmation follows the recovery.
              sample ->
                  sample
                      .setSend(4, 4, 10, true)
                      .addEvent(new Event.NoteSaved(createCall("a", 41), "key4", "id4", 0, 4))
                      .changeOutboxEntry(42, 4, EXPIRED, 4, 10));
      case NOTE_UNRESOLVED ->
          List.of(
              sample -> sample.setOutbox(20, "delivered", "saved", "delivered"),
              resolveAfterRecovery(2, EXPIRED),
              resolveAfterRecovery(10, EXPIRED)
                  .andThen(
                      sample ->
                          sample
                              .addStatus("a", 37, 1, 37)
                              .changeOutboxEntry(38, 4, "saved", 4, 10)),
              resolveAfterRecovery(10, "delivered")
                  .andThen(
                      sample -> sample.setInbox(35, 0, FIRST, GAP, THIRD, createMessage(4, 4))),
              // Note 4 does not extend the deadline of note 2.
              resolveAfterRecovery(10, EXPIRED)
                  .andThen(
                      sample ->
                          sample
                              .setOutbox(20, "delivered", "saved", "delivered")
                              .changeOutboxEntry(31, 2, EXPIRED, 2, 10)));
      case FILE_UNRESOLVED ->
          List.of(
              sample -> sample.setCatalog("b", 20, "partial", "open"),
              sample -> sample.setTitleTtl(9),
              sample -> sample.setRecoveryEnd("b", 18).setCatalog("b", 19, "partial", "open"),
              sample ->
                  sample
                      .setTitleTtl(9)
                      .setRecoveryEnd("a", 19)
                      .setCatalog("a", 30, "expired", "none"));
      default -> List.of();
    };
  }
}
