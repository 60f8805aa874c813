package org.vikela.cli.blackbox.validator;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.Event.Call;
import org.vikela.cli.blackbox.log.Event.CatalogEntry;
import org.vikela.cli.blackbox.log.Event.StatusRead;
import org.vikela.cli.blackbox.validator.ClientRecord.Disk;

/**
 * Each write is confirmed, and has its outcome, when its device's clock reaches the end of the
 * recovery. Only an item whose own lifetime ends later may be pending then, and it must expire.
 */
final class DeadlineRules {
  private static final long EXPIRY_REPORT_TIMEOUT_MILLIS = 5_000;
  private static final Set<String> PENDING_STATES = Set.of("saved", "open");

  private final ClientRecord record;
  private final NoteIndex notes;
  private final Timelines<CatalogEntry> catalogs;
  private final Map<Disk, List<StatusRead>> statusesByDisk;

  DeadlineRules(ClientRecord record, NoteIndex notes, Timelines<CatalogEntry> catalogs) {
    this.record = record;
    this.notes = notes;
    this.catalogs = catalogs;
    statusesByDisk = record.groupEvents(StatusRead.class, read -> record.findDisk(read.call()));
  }

  void checkRules() {
    for (String device : record.getSettings().devices()) {
      boolean reached = record.findRecoveryEnd(record.findFinalDisk(device)).isPresent();
      record.checkRule(Rule.DEVICE_UNRESPONSIVE, reached, device, "has no RecoveryEnded event");
    }
    notes.savedByBody.values().forEach(this::checkNote);
    record.selectEvents(Event.FileSaved.class).forEach(this::checkTitle);
    record.selectEvents(Event.RequestSaved.class).forEach(this::checkRequest);
  }

  private void checkNote(NoteIndex.SavedNote note) {
    Call call = note.saved().call();
    checkConfirmation(call, note);
    long expiryMillis = computeExpiryMillis(call, note.sent().ttlSeconds());
    boolean late =
        isOutcomeLate(
            notes.outboxes,
            call,
            note.saved().messageId(),
            Event.OutboxEntry::state,
            Set.of("delivered", "undeliverable"),
            expiryMillis);
    record.checkRule(Rule.NOTE_UNRESOLVED, !late, note, "late outcome");
  }

  private void checkTitle(Event.FileSaved saved) {
    checkConfirmation(saved.call(), saved);
    long expiryMillis = findTitleExpiryMillis(saved.sha256());
    boolean late =
        isOutcomeLate(
            catalogs,
            saved.call(),
            saved.sha256(),
            CatalogEntry::fileState,
            Set.of(),
            expiryMillis);
    record.checkRule(Rule.FILE_UNRESOLVED, !late, saved, "late outcome");
  }

  private void checkRequest(Event.RequestSaved saved) {
    checkConfirmation(saved.call(), saved);
    String sha256 = saved.request().sha256();
    long expiryMillis =
        Math.min(
            computeExpiryMillis(saved.call(), saved.request().ttlSeconds()),
            findTitleExpiryMillis(sha256));
    boolean late =
        isOutcomeLate(
            catalogs,
            saved.call(),
            sha256,
            CatalogEntry::requestState,
            Set.of("complete"),
            expiryMillis);
    record.checkRule(Rule.FILE_UNRESOLVED, !late, saved, "late outcome");
  }

  private void checkConfirmation(Call call, Object item) {
    record.checkRule(
        Rule.DEVICE_UNRESPONSIVE, !record.isAfterRecovery(call), item, "late confirmation");
  }

  /** {@code contactStates} are the outcomes that no expiry causes. */
  private <T> boolean isOutcomeLate(
      Timelines<T> timelines,
      Call confirmation,
      String key,
      Function<T, String> stateReader,
      Set<String> contactStates,
      long expiryMillis) {
    Predicate<Call> isPendingAfter =
        call ->
            timelines
                .findFirstValue(call, key)
                .map(stateReader)
                .filter(PENDING_STATES::contains)
                .isPresent();
    Disk disk = record.findDisk(confirmation);
    if (record.findRecoveryEnd(disk).filter(isPendingAfter).isEmpty()) {
      return false;
    }
    Optional<String> finalState = timelines.findFinalValue(confirmation, key).map(stateReader);
    return finalState.filter(contactStates::contains).isPresent()
        || statusesByDisk.getOrDefault(disk, List.of()).stream()
            .filter(status -> record.isAfterRecovery(status.call()))
            .filter(status -> status.pacedMillis() - EXPIRY_REPORT_TIMEOUT_MILLIS >= expiryMillis)
            .map(StatusRead::call)
            .anyMatch(isPendingAfter);
  }

  /** Returns {@code Long.MAX_VALUE} for a title with no lifetime or no confirmation. */
  private long findTitleExpiryMillis(String sha256) {
    long ttlSeconds =
        record.selectEvents(Event.FileSent.class).stream()
            .filter(sent -> sent.sha256().equals(sha256))
            .mapToLong(Event.FileSent::ttlSeconds)
            .findFirst()
            .orElse(0);
    return record.selectEvents(Event.FileSaved.class).stream()
        .filter(saved -> ttlSeconds > 0 && saved.sha256().equals(sha256))
        .mapToLong(saved -> computeExpiryMillis(saved.call(), ttlSeconds))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * A lagging device adds its lag to a lifetime, which therefore starts by {@code confirmation}.
   */
  private long computeExpiryMillis(Call confirmation, long ttlSeconds) {
    return confirmation.endMillis()
        + TimeUnit.SECONDS.toMillis(ttlSeconds) / record.getSettings().speed();
  }
}
