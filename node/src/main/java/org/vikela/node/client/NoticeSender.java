package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.function.IORunnable;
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
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);

  private final DeviceInbox inbox;
  private final EntrySender sender;
  private final RecordsSystem system;
  private final ForwardingHistory history;
  private final Retrier retrier;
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
    if (entry.has("repeat_of")) {
      sendNotice(entry, REPEAT);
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

  void retryRefusedIfDue() throws IOException, InterruptedException {
    if (System.nanoTime() - nextRetryNanos < 0) {
      return;
    }
    nextRetryNanos = System.nanoTime() + RETRY_INTERVAL_NANOS;
    for (Notice notice : history.listRefusedNotices()) {
      Optional<JsonNode> entry =
          inbox
              .findEntry(notice.position())
              .filter(found -> !notice.kind().equals(REPEAT) || found.has("repeat_of"));
      if (entry.isPresent()) {
        sendNotice(entry.get(), notice.kind());
      } else {
        history.setRefused(notice, false);
      }
    }
  }

  private boolean isFormWithdrawn(JsonNode entry) throws IOException, InterruptedException {
    return entry.path("kind").asText().equals("deleted")
        ? withdrawnKeysByHash.values().stream()
            .anyMatch(key -> history.hasSubmission(Position.of(entry), key))
        : OpenRosaServer.isSubmission(entry) && inbox.isFormWithdrawn(entry);
  }

  private void sendNotice(JsonNode entry, String kind) throws IOException, InterruptedException {
    if (!(system instanceof Webhook webhook)) {
      return;
    }
    IORunnable request =
        switch (kind) {
          case REPEAT -> () -> webhook.sendRepeat(entry);
          case RETRACTION -> () -> webhook.sendDeletedRetraction(entry);
          default -> () -> webhook.sendFormWithdrawal(entry);
        };
    boolean refused = sender.sendWithRetries(entry, request).refusal().isPresent();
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
