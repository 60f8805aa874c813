package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.InboxCursor.Position;
import org.vikela.node.client.RecordsSystem.AttachedFile;
import org.vikela.runtime.http.Json;

/**
 * Passes inbox entries to a records system in order, and their attachments as these arrive. An
 * entry that the system refuses is marked as set aside on the device, and holds back no other.
 */
public final class Forwarder implements InboxReader.Handler {
  private static final Pattern STATUS_TEXT = Pattern.compile("HTTP \\d{3}");
  private static final String FILE_REFUSAL_PREFIX = "Attachment '";

  private interface RequestRunner {
    EntrySender.Result runRequest(JsonNode entry, IORunnable request)
        throws IOException, InterruptedException;
  }

  private final DeviceInbox inbox;
  private final EntrySender sender;
  private final NoticeSender notices;
  private final InterimWithdrawals withdrawals;
  private final ForwardingHistory history;
  private final RecordsSystem system;
  private final InboxCursor cursor;
  private final Retrier retrier;
  private final InboxReader.Handler listener;
  private @Nullable InboxReview review;
  private boolean lateFilesFound;
  private long nextCheckNanos = System.nanoTime();
  private long nextLateFilesNanos = System.nanoTime();

  /** A failed commit is costly for the device, so a review repeats no mark after one. */
  private boolean markFailed;

  /** Passes each entry to {@code listener} after the attempt, with its new marks and no content. */
  public Forwarder(
      DeviceClient device,
      RecordsSystem system,
      InboxCursor cursor,
      Retrier retrier,
      InboxReader.Handler listener) {
    this.system = system;
    this.cursor = cursor;
    this.retrier = retrier;
    this.listener = listener;
    inbox = new DeviceInbox(device, cursor, retrier);
    sender = new EntrySender(inbox, system, cursor, retrier, this::sendLateFilesOfOthers);
    history = cursor.getHistory();
    notices = new NoticeSender(inbox, sender, system, history, retrier);
    withdrawals = new InterimWithdrawals(inbox, notices);
  }

  @Override
  public void startReading() throws IOException, InterruptedException {
    // Until the first page, the cursor's index may be from before a wipe of the device.
    inbox.reportPosition(0, system);
    if (cursor.getPosition().index() == 0) {
      cursor.setWithdrawnForms(notices.refreshWithdrawnForms());
    }
  }

  @Override
  public void handleEntry(JsonNode entry) throws IOException, InterruptedException {
    boolean sentAhead = sender.removeSentAhead(Position.of(entry));
    if (!sentAhead) {
      history.clearIndex(Position.of(entry));
    }
    boolean due = !sentAhead && sender.isForwardable(entry);
    cursor.setDeleted(Position.of(entry), false);
    if (!due) {
      recordSkipped(entry);
    }
    listener.handleEntry(redactEntry(due ? forwardEntry(entry) : entry));
    completeProbes();
  }

  @Override
  public void finishPage() throws IOException, InterruptedException {
    cursor.savePosition();
    inbox.reportPosition(cursor.getCompletedIndex(), system);
  }

  @Override
  public boolean reviewHandled(boolean toEnd) throws IOException, InterruptedException {
    boolean noticesRetried = notices.retryRefusedIfDue(toEnd);
    cursor.savePosition();
    if (!noticesRetried) {
      return true;
    }
    if (review == null) {
      if (!toEnd && System.nanoTime() - nextCheckNanos < 0) {
        return true;
      }
      markFailed = false;
      lateFilesFound = false;
      withdrawals.clearAnswers();
      review =
          new InboxReview(
              inbox,
              cursor,
              notices.refreshWithdrawnForms(),
              inbox.readIncarnation(),
              this::reviewEntry,
              notices::sendWithdrawalIfKnown,
              this::reviewMark);
    }
    boolean finished;
    do {
      finished = review.runSlice();
      completeProbes();
      finishPage();
    } while (toEnd && !finished);
    if (finished) {
      // More files are likely to follow those that a review has found.
      nextCheckNanos = System.nanoTime() + (lateFilesFound ? 0 : review.getPauseNanos());
      review = null;
    }
    return !finished || !cursor.listIncomplete().isEmpty();
  }

  /**
   * Makes one attempt for each late file and notice of the other entries, while {@code failing} is
   * retried.
   */
  private void sendLateFilesOfOthers(JsonNode failing) throws IOException, InterruptedException {
    if (System.nanoTime() - nextLateFilesNanos < 0) {
      return;
    }
    notices.retryRefusedIfDue(false);
    Set<String> reportedForms = cursor.getWithdrawnForms();
    InboxReview fileReview =
        new InboxReview(
            inbox,
            cursor,
            withdrawals.startPass(),
            cursor.getReviewedIncarnation(),
            entry -> {
              if (!Position.of(entry).equals(Position.of(failing)) && sender.isForwardable(entry)) {
                sendLateFiles(entry, this::attemptRequest);
              }
            },
            withdrawals::attemptWithdrawal,
            entry -> {});
    boolean finished;
    do {
      finished = fileReview.runSlice();
      if (withdrawals.hasFailures() && !cursor.getWithdrawnForms().isEmpty()) {
        cursor.setWithdrawnForms(reportedForms);
      }
      cursor.savePosition();
    } while (!finished);
    nextLateFilesNanos =
        System.nanoTime() + (withdrawals.isStopped() ? 0 : fileReview.getPauseNanos());
  }

  /** Leaves a request that fails in any way to the next review. */
  private EntrySender.Result attemptRequest(JsonNode entry, IORunnable request) {
    try {
      request.run();
      return EntrySender.Result.ACCEPTED;
    } catch (IOException e) {
      retrier
          .log()
          .accept(
              "forwarding a file of inbox entry "
                  + entry.path("index")
                  + " failed: "
                  + e.getMessage());
      return EntrySender.Result.OBSOLETE;
    }
  }

  /**
   * Records the {@code forwarded} mark of a handled entry, or sets one that a restore has erased.
   */
  private void reviewMark(JsonNode entry) throws IOException, InterruptedException {
    Position position = Position.of(entry);
    boolean marked = entry.path("forwarded").asBoolean();
    if (marked && !history.wasForwarded(position)) {
      history.addForwarded(position);
      notices.recordForm(entry);
    } else if (!marked && history.wasForwarded(position) && !markFailed && canBeMarked(entry)) {
      markFailed = inbox.markEntry(entry, Json.createObject().put("forwarded", true)).isEmpty();
    }
  }

  /** A retry removes the mark until it succeeds, which that of a retracted form never does. */
  private static boolean canBeMarked(JsonNode entry) {
    return !isDeleted(entry)
        && !entry.path("reason").asText().equals("damaged")
        && !entry.has("replaced_by")
        && (!entry.has("accepted_as") || entry.has("retracted_by"));
  }

  /**
   * A forwarder's output is a log, so it omits the body, attachments and the server's reason, which
   * may quote them.
   */
  private static JsonNode redactEntry(JsonNode entry) {
    ObjectNode redacted = entry.deepCopy();
    if (redacted.has("set_aside")) {
      redacted.putObject("set_aside");
    }
    return redacted.remove(List.of("body_base64", "quarantined_body_base64", "attachments"));
  }

  private JsonNode forwardEntry(JsonNode entry) throws IOException, InterruptedException {
    List<AttachedFile> files = inbox.downloadFiles(listUnsent(entry, List.of()));
    sender.pinOriginalFields(entry);
    AtomicBoolean filesSent = new AtomicBoolean();
    EntrySender.Result result =
        sender.sendWithRetries(entry, () -> filesSent.set(sender.sendEntry(entry, files)));
    if (result.refusal().isPresent()) {
      JsonNode marked = setAside(entry, result.refusal().get());
      notices.sendOrDeferWithdrawal(entry);
      return marked;
    } else if (!result.accepted()) {
      JsonNode current = inbox.findEntry(Position.of(entry)).orElse(entry);
      recordSkipped(current);
      return current;
    }
    notices.sendNotices(entry);
    return filesSent.get()
        ? sendFiles(
            entry,
            List.of(),
            files.stream().map(AttachedFile::name).toList(),
            false,
            sender::sendWithRetries)
        : sendFiles(entry, files, List.of(), false, sender::sendWithRetries);
  }

  /** A restore can bring a deleted note back, and a deleted retraction still applies. */
  private void recordSkipped(JsonNode entry) throws IOException, InterruptedException {
    recordRetraction(entry);
    if (isDeleted(entry)) {
      cursor.setDeleted(Position.of(entry), true);
      cursor.unpinFields(entry);
      if (entry.has("retracts")) {
        notices.sendDeletedRetraction(entry);
      }
    }
  }

  /**
   * Tracks an entry that only its retraction keeps from the system, as a quarantine undoes that.
   */
  private void recordRetraction(JsonNode entry) {
    boolean onlyRetracted =
        !sender.isForwardable(entry)
            && sender.isForwardable(((ObjectNode) entry.deepCopy()).without("retracted_by"));
    cursor.setRetractionId(
        Position.of(entry), onlyRetracted ? entry.path("retracted_by").asText() : null);
  }

  /** Returns whether a restore, and no quarantine, has removed the retraction of {@code entry}. */
  private boolean isRetractionErased(JsonNode entry) throws IOException, InterruptedException {
    String retractionId = cursor.findRetractionId(Position.of(entry));
    return retractionId != null && !(isSenderWithdrawn(entry) && inbox.hasNote(retractionId));
  }

  private static boolean isSenderWithdrawn(JsonNode entry) {
    return Set.of("revoked", "replaced").contains(entry.path("sender_status").asText());
  }

  static boolean isDeleted(JsonNode entry) {
    return entry.path("kind").asText().equals("deleted") || entry.has("deleted");
  }

  private void completeProbes() throws IOException, InterruptedException {
    for (JsonNode entry = sender.pollAcceptedProbe();
        entry != null;
        entry = sender.pollAcceptedProbe()) {
      history.clearIndex(Position.of(entry));
      notices.sendNotices(entry);
      sendFiles(
          entry,
          inbox.downloadFiles(listUnsent(entry, List.of())),
          List.of(),
          false,
          sender::sendWithRetries);
    }
  }

  private void reviewEntry(JsonNode entry) throws IOException, InterruptedException {
    Position position = Position.of(entry);
    InboxCursor.Outcome outcome = cursor.findOutcome(position);
    InboxCursor.Incomplete incomplete = cursor.findIncomplete(position);
    if (!sender.isForwardable(entry)) {
      recordRetraction(entry);
      if (isDeleted(entry)
          && ((outcome != null && !outcome.refusal().isEmpty())
              || (incomplete != null && !incomplete.expired()))) {
        cursor.setDeleted(position, true);
      }
      // The mark makes the app say that the records system may have the retracted note.
      if (entry.has("retracted_by")
          && (incomplete != null
              || history.wasAttempted(position)
              || (outcome != null && outcome.refusal().isEmpty()))) {
        markEntry(entry, "");
      } else if (cursor.isSettled(entry.path("accepted_as").asLong())) {
        // A restore can undo a retry, so the refusal stays until the retry has succeeded.
        cursor.removeOutcome(position);
      }
      cursor.removeIncomplete(position);
      if (!entry.has("accepted_as") || entry.path("forwarded").asBoolean()) {
        history.setAttempted(position, false);
      }
      return;
    } else if (isRetractionErased(entry)) {
      // A refusal in the cursor would post the entry after a deletion and another restore.
      if (isSenderWithdrawn(entry) && !entry.has("set_aside") && !markFailed) {
        markFailed = !inbox.setAsideForErasedRetraction(entry);
      }
      return;
    } else if (wasSkipped(position)
        || (outcome != null && outcome.marked() && !entry.has("set_aside"))) {
      // Each attempt saves the cursor, so the entry stays due until the last one has ended.
      JsonNode current = forwardEntry(entry);
      cursor.setDeleted(position, isDeleted(current));
      recordRetraction(current);
      return;
    } else if (outcome != null && !outcome.marked() && !markFailed) {
      markEntry(entry, outcome.refusal());
    }
    sendLateFiles(entry, sender::sendWithRetries);
  }

  private boolean wasSkipped(Position position) {
    return cursor.wasDeleted(position) || cursor.findRetractionId(position) != null;
  }

  private void sendLateFiles(JsonNode entry, RequestRunner runner)
      throws IOException, InterruptedException {
    InboxCursor.Outcome outcome = cursor.findOutcome(Position.of(entry));
    InboxCursor.Incomplete incomplete = cursor.findIncomplete(Position.of(entry));
    boolean refused = outcome != null && !outcome.refusal().isEmpty();
    List<String> sentNames = incomplete == null ? listInitialNames(entry) : incomplete.sentNames();
    List<JsonNode> unsent = listUnsent(entry, sentNames);
    if (incomplete == null
        ? !refused && !unsent.isEmpty() && !wasSkipped(Position.of(entry))
        : !incomplete.expired() || !unsent.isEmpty()) {
      List<AttachedFile> files = inbox.downloadFiles(unsent);
      lateFilesFound |= !files.isEmpty();
      sendFiles(entry, files, sentNames, refused, runner);
    }
  }

  /**
   * Sends {@code files}, records what the entry still lacks, and returns it with its new marks.
   *
   * @param refusedEarlier whether the system has refused one of {@code earlierNames}
   */
  private JsonNode sendFiles(
      JsonNode entry,
      List<AttachedFile> files,
      List<String> earlierNames,
      boolean refusedEarlier,
      RequestRunner runner)
      throws IOException, InterruptedException {
    JsonNode marked = entry;
    boolean refused = refusedEarlier;
    List<String> sentNames = new ArrayList<>(earlierNames);
    for (AttachedFile file : files) {
      EntrySender.Result result =
          runner.runRequest(entry, () -> system.sendAttachment(entry, file));
      if (result.refusal().isPresent()) {
        marked =
            setAside(entry, FILE_REFUSAL_PREFIX + file.name() + "': " + result.refusal().get());
        refused = true;
      } else if (!result.accepted()) {
        break;
      }
      sentNames.add(file.name());
    }
    Position position = Position.of(entry);
    if (!refused) {
      cursor.removeOutcome(position);
    }
    if (entry.path("attachments_pending").asBoolean() || !listUnsent(entry, sentNames).isEmpty()) {
      cursor.putIncomplete(new InboxCursor.Incomplete(position, sentNames, false));
      return marked;
    }
    // A cursor of release 0.4.0 does not record that an earlier file was refused.
    refused |=
        cursor.findIncomplete(position) != null
            && entry.at("/set_aside/reason").asText().startsWith(FILE_REFUSAL_PREFIX);
    if (!refused) {
      marked = markEntry(entry, "");
    }
    List<String> missing = describeMissingFiles(entry, sentNames);
    if (!refused && missing.isEmpty() && listInitialNames(entry).containsAll(sentNames)) {
      cursor.removeIncomplete(position);
    } else {
      cursor.putIncomplete(new InboxCursor.Incomplete(position, sentNames, true));
    }
    if (!missing.isEmpty()) {
      retrier
          .log()
          .accept(
              "inbox entry "
                  + position.index()
                  + " was forwarded without "
                  + String.join(", ", missing));
    }
    return marked;
  }

  private static List<String> describeMissingFiles(JsonNode entry, List<String> sentNames) {
    return entry
        .path("attachments")
        .valueStream()
        .filter(attachment -> !sentNames.contains(attachment.path("name").asText()))
        .map(attachment -> attachment.path("name") + " (" + attachment.path("state").asText() + ")")
        .toList();
  }

  private JsonNode setAside(JsonNode entry, String reason)
      throws IOException, InterruptedException {
    JsonNode marked = markEntry(entry, reason);
    retrier
        .log()
        .accept(
            "inbox entry "
                + entry.path("index")
                + " was refused and is set aside; 'vikela inbox --set-aside' shows the server's reason");
    return marked;
  }

  /** Marks {@code entry} as set aside for {@code refusal}, or as forwarded if that is empty. */
  private JsonNode markEntry(JsonNode entry, String refusal)
      throws IOException, InterruptedException {
    ObjectNode marks = Json.createObject();
    if (refusal.isEmpty()) {
      cursor.unpinFields(entry);
      marks.put("forwarded", true);
    } else {
      marks.putObject("set_aside").put("reason", refusal);
    }
    Optional<JsonNode> marked = inbox.markEntry(entry, marks);
    markFailed |= marked.isEmpty();
    if (marked.filter(stored -> stored.path("forwarded").asBoolean()).isPresent()) {
      history.addForwarded(Position.of(entry));
    }
    if (refusal.isEmpty() && marked.isPresent()) {
      cursor.removeOutcome(Position.of(entry));
    } else {
      cursor.putOutcome(
          new InboxCursor.Outcome(Position.of(entry), redactRefusal(refusal), marked.isPresent()));
    }
    return marked.orElse(entry);
  }

  /** The cursor file is not encrypted, so it gets only the status of {@code refusal}. */
  private static String redactRefusal(String refusal) {
    Matcher status = STATUS_TEXT.matcher(refusal);
    if (status.find()) {
      return status.group();
    }
    return refusal.isEmpty() ? "" : "No answer";
  }

  /** Returns the names of the attachments that the note had when it was saved. */
  private static List<String> listInitialNames(JsonNode entry) {
    return entry
        .path("attachments")
        .valueStream()
        .filter(attachment -> !attachment.path("added").asBoolean())
        .map(attachment -> attachment.path("name").asText())
        .toList();
  }

  private static List<JsonNode> listUnsent(JsonNode entry, List<String> sentNames) {
    return entry
        .path("attachments")
        .valueStream()
        .filter(attachment -> attachment.has("content_path"))
        .filter(attachment -> !sentNames.contains(attachment.path("name").asText()))
        .toList();
  }
}
