package org.vikela.runtime.notice;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.vikela.core.Services;
import org.vikela.core.file.model.Alert;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.Messages;
import org.vikela.core.message.ReceivedNotes;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.runtime.driver.DeviceAccess;

/**
 * Publishes each {@link Notice} but a reminder once in a generation, across restarts of the
 * process. The cursor is saved after publishing, so a crash in between repeats a notice and never
 * loses one. Not thread-safe.
 */
public final class NoticeFeed {
  /** A note becomes overdue with no commit. */
  private static final long OVERDUE_CHECK_MICROS = Micros.MINUTE;

  /** Bounds the entries that a restart examines again, at one write for this many routine notes. */
  private static final int MAX_UNSAVED_ENTRY_COUNT = 64;

  private static final int OUTBOX_BATCH_SIZE = 256;
  private static final long URGENT_LIFETIME_MILLIS =
      Priority.URGENT.getDefaultTtlMicros() / Micros.MILLISECOND;
  private static final InboxFilter UNANSWERED_UNDECIDED =
      new InboxFilter(null, Priority.URGENT, false, null, null, null, null, true);

  private final NoticeCursor cursor;
  private final StatusNotices statuses;
  private final Consumer<Notice> listener;
  private long nextOverdueCheckMicros = Long.MIN_VALUE;
  private int unsavedEntryCount;
  private long searchedChangeCount = -1;

  /**
   * Continues from {@code cursorFile}, which need not exist.
   *
   * @param generation changes when the system has discarded the notifications, so that those of
   *     unread notes, overdue notes and unopened alerts are published again
   */
  public NoticeFeed(Path cursorFile, long generation, Consumer<Notice> listener) {
    cursor = new NoticeCursor(cursorFile, generation);
    statuses = new StatusNotices(cursor);
    this.listener = listener;
  }

  /** Call it after each step, with whether the step committed, and the monotonic time. */
  public void publishNotices(DeviceAccess device, boolean committed, long nowMicros) {
    boolean overdueCheckDue = nowMicros >= nextOverdueCheckMicros;
    List<Notice> notices = new ArrayList<>();
    try {
      if (overdueCheckDue) {
        nextOverdueCheckMicros = nowMicros + OVERDUE_CHECK_MICROS;
        queryUnlocked(
            device,
            services -> {
              collectOverdue(services.messages(), notices);
              statuses.collectReminder(services.messages(), nowMicros, notices);
              statuses.collectOutcomes(services.messages(), notices);
              statuses.collectFollowUps(services, notices);
            });
      }
      if (committed || overdueCheckDue) {
        queryUnlocked(
            device,
            services -> {
              collectArrivals(services.messages(), notices);
              collectDisputes(services, notices);
            });
      }
    } finally {
      // The cursor has passed these notices even if a later read found damage.
      notices.forEach(listener);
    }
    boolean startsGeneration = !cursor.isGenerationStarted();
    if (startsGeneration) {
      listUnopenedAlerts(device).stream()
          .filter(Alert::rung)
          .map(NoticeFeed::createNotice)
          .forEach(listener);
    }
    if (startsGeneration || !notices.isEmpty() || unsavedEntryCount >= MAX_UNSAVED_ENTRY_COUNT) {
      cursor.saveFile();
      unsavedEntryCount = 0;
    }
    if (committed || overdueCheckDue) {
      publishAlerts(device);
    }
  }

  /** The device records which alerts have rung, so that the web app does not ring them again. */
  private void publishAlerts(DeviceAccess device) {
    for (Alert alert : listUnopenedAlerts(device)) {
      if (!alert.rung()) {
        listener.accept(createNotice(alert));
        device.run(services -> services.files().getAlerts().markRung(alert.id()));
      }
    }
  }

  private static List<Alert> listUnopenedAlerts(DeviceAccess device) {
    return device.query(services -> services.files().getAlerts().listUnopenedAlerts());
  }

  private static Notice createNotice(Alert alert) {
    boolean withdrawn = alert.state() == Alert.State.WITHDRAWN;
    return new Notice(
        withdrawn ? Notice.Kind.WITHDRAWAL : Notice.Kind.ALERT,
        "alerts/" + MessageIds.format(alert.id()) + (withdrawn ? "-withdrawn" : ""),
        alert.publisher().name());
  }

  private void collectArrivals(Messages messages, List<Notice> notices) {
    long lastIndex = messages.getStatistics().inboxCount();
    if (cursor.getInboxIndex() > lastIndex
        || messages.findInboxEpoch(cursor.getInboxIndex()) != cursor.getInboxEpoch()) {
      // A restored or wiped store reuses indexes.
      cursor.setInboxPosition(0, 0);
    }
    for (long index = cursor.getInboxIndex() + 1; index <= lastIndex; index++) {
      messages.readInbox(index - 1, 1).forEach(entry -> findNotice(entry).ifPresent(notices::add));
      cursor.setInboxPosition(index, messages.findInboxEpoch(index));
      unsavedEntryCount++;
    }
  }

  /**
   * Announces each urgent referral whose retraction is disputed, even a read one, since its reader
   * may have seen it as retracted. It must still be open: unanswered, and received within the
   * lifetime of an urgent note.
   */
  private void collectDisputes(Services services, List<Notice> notices) {
    ReceivedNotes inbox = services.messages().getInbox();
    boolean unchanged = inbox.getChangeCount() == searchedChangeCount;
    searchedChangeCount = inbox.getChangeCount();
    long oldestMillis = services.status().getReading().wallMillis() - URGENT_LIFETIME_MILLIS;
    long beforeIndex = unchanged || inbox.getCounts().undecidedCount() == 0 ? 0 : Long.MAX_VALUE;
    while (beforeIndex > 0) {
      InboxFilter.Batch batch = inbox.searchEntries(UNANSWERED_UNDECIDED, beforeIndex, 1);
      for (InboxEntry entry : batch.entries()) {
        InboxEntry.Message message = entry.message();
        if (entry.appendedWallMillis() < oldestMillis) {
          return;
        } else if (message != null
            && message.disputedRetractionId() != null
            && message.correctionId() == null
            && cursor.addAnnounced(message.disputedRetractionId())) {
          notices.add(createNotice(Notice.Kind.URGENT_NOTE, entry));
        }
      }
      beforeIndex = batch.nextBeforeIndex();
    }
  }

  private void collectOverdue(Messages messages, List<Notice> notices) {
    for (long index = 0;
        index < messages.getStatistics().outboxCount();
        index += OUTBOX_BATCH_SIZE) {
      for (OutboxEntry entry : messages.listOverdue(index, OUTBOX_BATCH_SIZE)) {
        OutboxEntry resend = messages.getRecalls().findResend(entry);
        if (!entry.dismissed()
            && (resend == null || resend.state() == OutboxState.CANCELLED)
            && messages.getCorrections().findCorrectionId(entry.messageId()) == null
            && cursor.addAnnounced(entry.messageId())) {
          notices.add(
              new Notice(
                  Notice.Kind.OVERDUE,
                  "outbox/" + MessageIds.format(entry.messageId()),
                  entry.destination().enrolment().name()));
        }
      }
    }
  }

  private static Optional<Notice> findNotice(InboxEntry entry) {
    InboxEntry.Message message = entry.message();
    if (message == null
        || entry.marks().read()
        || entry.acceptedFromIndex() != 0
        || message.retractionId() != null
        || message.disputedRetractionId() != null
        || message.correctionId() != null
        || (message.content().retraction() && entry.kind() == InboxEntry.Kind.QUARANTINED)) {
      return Optional.empty();
    }
    boolean urgent = message.priority() == Priority.URGENT;
    if (!urgent && message.content().inReplyTo() == null) {
      return Optional.empty();
    }
    Notice.Kind kind = urgent ? Notice.Kind.URGENT_NOTE : Notice.Kind.REPLY;
    return Optional.of(
        createNotice(message.content().retraction() ? Notice.Kind.RETRACTION : kind, entry));
  }

  private static Notice createNotice(Notice.Kind kind, InboxEntry entry) {
    return new Notice(kind, "inbox/" + entry.index(), entry.sender().enrolment().name());
  }

  private static void queryUnlocked(DeviceAccess device, Consumer<Services> action) {
    device.query(
        services -> {
          if (!services.messages().getLock().isLocked()) {
            action.accept(services);
          }
          return true;
        });
  }
}
