package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.vikela.node.client.ForwardingHistory.Notice;
import org.vikela.node.client.InboxCursor.Position;
import org.vikela.runtime.odk.AnswerReader;

/**
 * Posts to a webhook what members may know differently about an entry, and so is not in its
 * payload. A notice has no mark on the device, so a refused one is posted again periodically.
 */
final class NoticeSender {
  private static final String REPEAT = "repeat";
  private static final String RETRACTION = "retraction";
  private static final String FORM_WITHDRAWAL = "form_withdrawal";
  private static final String EARLIER_REPEATS = "earlier_repeats";
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);

  private final DeviceInbox inbox;
  private final EntrySender sender;
  private final RecordsSystem system;
  private final ForwardingHistory history;
  private final Retrier retrier;
  private final Deque<Notice> dueNotices = new ArrayDeque<>();
  private Map<String, String> withdrawnKeysByHash = Map.of();
  private long nextRetryNanos = System.nanoTime();

  NoticeSender(
      DeviceInbox inbox,
      EntrySender sender,
      RecordsSystem system,
      ForwardingHistory history,
      Retrier retrier) {
    this.inbox = inbox;
    this.sender = sender;
    this.system = system;
    this.history = history;
    this.retrier = retrier;
  }

  /** Reads the withdrawn forms that need notices, and returns their hashes. */
  Set<String> refreshWithdrawnForms() throws IOException, InterruptedException {
    withdrawnKeysByHash = system instanceof Webhook ? inbox.listWithdrawnForms() : Map.of();
    return withdrawnKeysByHash.keySet();
  }

  /** Posts the notices that follow {@code entry}, which the system has just accepted. */
  void sendNotices(JsonNode entry) throws IOException, InterruptedException {
    recordForm(entry);
    if (isApplicable(entry, REPEAT)) {
      sendNotice(addEarlierRepeats(entry), REPEAT);
    }
    sendWithdrawalIfKnown(entry);
  }

  /** Records the form of the posted {@code entry}, which its deletion erases from the device. */
  void recordForm(JsonNode entry) {
    if (system instanceof Webhook && OpenRosaServer.isSubmission(entry)) {
      AnswerReader.findContentKey(Base64.getDecoder().decode(entry.path("body_base64").asText("")))
          .ifPresent(key -> history.addSubmission(Position.of(entry), key));
    }
  }

  void sendWithdrawalIfKnown(JsonNode entry) throws IOException, InterruptedException {
    if (system instanceof Webhook && isFormWithdrawn(entry)) {
      sendNotice(entry, FORM_WITHDRAWAL);
    }
  }

  void sendDeletedRetraction(JsonNode entry) throws IOException, InterruptedException {
    sendNotice(entry, RETRACTION);
  }

  /** Makes at most one attempt, and returns false if that is neither accepted nor refused. */
  boolean attemptWithdrawal(JsonNode entry) throws IOException, InterruptedException {
    return !isFormWithdrawn(entry) || attemptNotice(entry, FORM_WITHDRAWAL);
  }

  /**
   * Makes one attempt for a set-aside {@code entry}, which the system may have saved. A notice that
   * fails is retried with the refused ones, so it delays no later entry.
   */
  void sendOrDeferWithdrawal(JsonNode entry) throws IOException, InterruptedException {
    if (system instanceof Webhook && !attemptWithdrawal(entry)) {
      recordResult(entry, FORM_WITHDRAWAL, true);
    }
  }

  /**
   * Makes one attempt for each refused notice, and returns whether none is left. Unless {@code
   * toEnd}, it stops after a slice, so that new entries do not wait.
   */
  boolean retryRefusedIfDue(boolean toEnd) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    if (dueNotices.isEmpty() && startNanos - nextRetryNanos >= 0) {
      nextRetryNanos = startNanos + RETRY_INTERVAL_NANOS;
      dueNotices.addAll(history.listRefusedNotices());
    }
    if (dueNotices.isEmpty()) {
      return true;
    }
    refreshWithdrawnForms();
    do {
      Notice notice = dueNotices.remove();
      Optional<JsonNode> entry = inbox.findEntry(notice.position());
      if (entry.isPresent() && isApplicable(entry.get(), notice.kind())) {
        attemptNotice(addEarlierRepeats(entry.get()), notice.kind());
      } else {
        history.setRefused(notice, false);
      }
    } while (!dueNotices.isEmpty()
        && (toEnd || System.nanoTime() - startNanos < InboxReview.SLICE_NANOS));
    return dueNotices.isEmpty();
  }

  /** Returns {@code entry} with its repeats that may have been posted before they had the mark. */
  private JsonNode addEarlierRepeats(JsonNode entry) throws IOException, InterruptedException {
    ObjectNode extended = entry.deepCopy();
    for (JsonNode index : entry.path("repeated_as")) {
      for (JsonNode repeat : inbox.listEntries(index.asLong() - 1, 1)) {
        if (Position.of(repeat).index() == index.asLong() && repeat.hasNonNull("message_id")) {
          // A tombstone has no repeat_of.
          ((ObjectNode) repeat).set("repeat_of", entry.path("message_id"));
          extended.withArray(EARLIER_REPEATS).add(repeat);
        }
      }
    }
    return extended;
  }

  private boolean isApplicable(JsonNode entry, String kind)
      throws IOException, InterruptedException {
    return switch (kind) {
      case REPEAT -> entry.has("repeat_of") || entry.has("repeated_as");
      case FORM_WITHDRAWAL -> isFormWithdrawn(entry);
      default -> true;
    };
  }

  private boolean isFormWithdrawn(JsonNode entry) throws IOException, InterruptedException {
    return entry.path("kind").asText().equals("deleted")
        ? withdrawnKeysByHash.values().stream()
            .anyMatch(key -> history.hasSubmission(Position.of(entry), key))
        : OpenRosaServer.isSubmission(entry) && inbox.isFormWithdrawn(entry);
  }

  private void sendNotice(JsonNode entry, String kind) throws IOException, InterruptedException {
    recordResult(
        entry,
        kind,
        sender.sendWithRetries(entry, () -> postNotice(entry, kind)).refusal().isPresent());
  }

  /** Returns whether one attempt was accepted, or refused for its content. */
  private boolean attemptNotice(JsonNode entry, String kind) {
    try {
      postNotice(entry, kind);
      recordResult(entry, kind, false);
    } catch (IOException e) {
      if (!(e instanceof ApiException answer && answer.isContentRefused())) {
        retrier
            .log()
            .accept(
                "the %s of inbox entry %s failed: %s"
                    .formatted(kind, entry.path("index"), e.getMessage()));
        return false;
      }
      recordResult(entry, kind, true);
    }
    return true;
  }

  private void postNotice(JsonNode entry, String kind) throws IOException {
    if (system instanceof Webhook webhook) {
      switch (kind) {
        case REPEAT -> {
          for (JsonNode repeat :
              entry.has("repeat_of") ? List.of(entry) : entry.path(EARLIER_REPEATS)) {
            webhook.sendRepeat(repeat);
          }
        }
        case RETRACTION -> webhook.sendDeletedRetraction(entry);
        default -> webhook.sendFormWithdrawal(entry);
      }
    }
  }

  private void recordResult(JsonNode entry, String kind, boolean refused) {
    history.setRefused(new Notice(Position.of(entry), kind), refused);
    if (refused) {
      retrier
          .log()
          .accept(
              "the %s of inbox entry %s was refused; it is posted again every hour"
                  .formatted(kind, entry.path("index")));
    }
  }
}
