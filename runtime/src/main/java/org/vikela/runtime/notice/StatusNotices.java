package org.vikela.runtime.notice;

import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import org.vikela.core.Services;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.Messages;
import org.vikela.core.message.SentStatuses;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.ReferralState;

/** Finds the notices of unseen urgent notes, and of outcomes that their sender must act on. */
final class StatusNotices {
  /** A reminder follows this long after the latest arrival, and the interval then doubles. */
  private static final long FIRST_REMINDER_MICROS = 5 * Micros.MINUTE;

  private static final long MAX_REMINDER_MICROS = Micros.HOUR;

  /** Outcomes are announced for this many of the last sent notes. */
  private static final int RECENT_NOTE_COUNT = 256;

  private final NoticeCursor cursor;
  private long lastUnseenIndex;
  private long intervalMicros;
  private long nextReminderMicros;
  private long examinedChangeCount = -1;

  StatusNotices(NoticeCursor cursor) {
    this.cursor = cursor;
  }

  /** Adds one reminder for all the unseen notes, if it is due. It opens the oldest. */
  void collectReminder(Messages messages, long nowMicros, List<Notice> notices) {
    List<Long> indexes = messages.getInbox().listUnseenIndexes();
    long lastIndex = indexes.isEmpty() ? 0 : indexes.get(indexes.size() - 1);
    if (lastIndex > lastUnseenIndex) {
      intervalMicros = FIRST_REMINDER_MICROS;
      nextReminderMicros = nowMicros + intervalMicros;
    } else if (lastIndex > 0 && nowMicros >= nextReminderMicros) {
      intervalMicros = Math.min(MAX_REMINDER_MICROS, 2 * intervalMicros);
      nextReminderMicros = nowMicros + intervalMicros;
      notices.add(new Notice(Notice.Kind.UNSEEN, "inbox/" + indexes.get(0), ""));
    }
    lastUnseenIndex = lastIndex;
  }

  /**
   * Adds each correction, and each outcome with instructions, a date or a patient who is absent.
   */
  void collectOutcomes(Messages messages, List<Notice> notices) {
    SentStatuses statuses = messages.getStatuses();
    if (statuses.getChangeCount() == examinedChangeCount) {
      return;
    }
    examinedChangeCount = statuses.getChangeCount();
    long afterIndex = Math.max(0, messages.getStatistics().outboxCount() - RECENT_NOTE_COUNT);
    for (OutboxEntry entry : messages.listOutbox(afterIndex, RECENT_NOTE_COUNT)) {
      boolean announced = false;
      for (NoteStatus.Statement statement : statuses.getStatus(entry).statements()) {
        if (statement.replacedById() != null) {
          announced |= cursor.addAnnounced(~statement.id());
        } else if (statement.state() == ReferralState.DID_NOT_ARRIVE
            || !statement.instructions().isEmpty()
            || statement.followUpDay() != null) {
          announced |= cursor.addAnnounced(statement.id());
        }
      }
      // A new generation cannot tell which outcomes the user knows.
      if (announced && cursor.isGenerationStarted()) {
        notices.add(createNotice(Notice.Kind.OUTCOME, entry));
      }
    }
  }

  /** Adds each open follow-up whose day has come in this device's time zone. */
  void collectFollowUps(Services services, List<Notice> notices) {
    long wallMillis = services.status().getReading().wallMillis();
    long today =
        Instant.ofEpochMilli(wallMillis).atZone(ZoneId.systemDefault()).toLocalDate().toEpochDay();
    SentStatuses statuses = services.messages().getStatuses();
    for (OutboxEntry entry : statuses.listFollowUps(0, Integer.MAX_VALUE)) {
      long day = Objects.requireNonNull(statuses.findOpenFollowUp(entry));
      if (day <= today && cursor.addAnnounced(entry.messageId() + day)) {
        notices.add(createNotice(Notice.Kind.FOLLOW_UP, entry));
      }
    }
  }

  private static Notice createNotice(Notice.Kind kind, OutboxEntry entry) {
    return new Notice(
        kind,
        "outbox/" + MessageIds.format(entry.messageId()),
        entry.destination().enrolment().name());
  }
}
