package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.node.client.EntryQueue.Task;
import org.vikela.node.client.Ledger.Progress;
import org.vikela.node.client.PostSender.Failure;
import org.vikela.runtime.http.Json;

/**
 * Passes an inbox to a records system. It computes the {@link DuePosts} of each entry that the
 * device's change feed lists, and reads that feed to its end before each attempt, so that it knows
 * every earlier note of the entry's sender.
 */
public final class Forwarder implements Closeable {
  private static final long RESUME_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final Duration LONG_POLL = Duration.ofSeconds(InboxReader.LONG_POLL_SECONDS);

  /** Leaves room for the prefix that the app adds when a person skips the note. */
  private static final int MAX_REASON_LENGTH = InboxMarks.MAX_REASON_LENGTH - 100;

  private final Path cursorFile;
  private final RecordsSystem system;
  private final InboxReader.Handler listener;
  private final Ledger ledger;
  private final DeviceInbox inbox;
  private final PostSender sender;
  private final LedgerUpdater updater;
  private final EntryQueue queue;
  private Set<String> withdrawnForms;
  private String cursor;
  private long lastIndex;
  private boolean following;
  private long pollNanos = System.nanoTime();
  private long resumeNanos = System.nanoTime() + RESUME_INTERVAL_NANOS;

  /**
   * Opens the ledger in {@code cursorFile}. A new one skips the entries up to {@code initialIndex}.
   *
   * @param listener gets each new entry after its post, with its new marks and no content
   */
  public Forwarder(
      DeviceClient device,
      RecordsSystem system,
      Path cursorFile,
      long initialIndex,
      Retrier retrier,
      InboxReader.Handler listener)
      throws IOException, InterruptedException {
    this.cursorFile = cursorFile;
    this.system = system;
    this.listener = listener;
    ledger = new Ledger(cursorFile);
    queue = new EntryQueue(retrier);
    boolean opened = false;
    try {
      CursorOwner owner = ledger.findOwner();
      if (owner == null) {
        InboxCursor earlier = new InboxCursor(cursorFile, initialIndex);
        owner = CursorMigration.fillLedger(earlier, device, retrier, system, ledger);
      }
      inbox = new DeviceInbox(device, owner, retrier);
      sender =
          new PostSender(
              inbox, system, ledger, entry -> following || queue.hasOtherReadyTask(entry));
      updater = new LedgerUpdater(inbox, ledger, system.takesOnlySubmissions());
      Progress progress = ledger.getProgress();
      withdrawnForms = progress.withdrawnForms();
      lastIndex = progress.lastIndex();
      boolean restored =
          readPage(progress.lastCursor(), 1, Duration.ZERO).path("restarted").asBoolean();
      cursor = restored ? "" : progress.resumeCursor();
      ledger.openForWriting(owner);
      // Until the feed is read, the device may have a position from before a restore.
      reportPosition(0);
      readWithdrawnForms();
      opened = true;
    } finally {
      if (!opened) {
        ledger.close();
      }
    }
  }

  /** Returns once every entry that the inbox has is posted, refused, or waiting for a change. */
  public void forwardAvailable() throws IOException, InterruptedException {
    for (attemptAll(); queue.findDelay().isPresent(); attemptAll()) {
      waitForChange();
    }
  }

  /** Forwards entries as they arrive, through restarts of the device, until a permanent failure. */
  public void followInbox(InboxReader.PollListener pollListener)
      throws IOException, InterruptedException {
    following = true;
    while (true) {
      attemptAll();
      inbox
          .retrier()
          .runUntilSuccess(
              "calling the device",
              () -> {
                pollListener.onPoll();
                return true;
              });
      waitForChange();
    }
  }

  @Override
  public void close() throws IOException {
    ledger.close();
  }

  /** Reads the changes, and returns whether an entry could then be attempted. */
  boolean attemptNext() throws IOException, InterruptedException {
    boolean pollDue = System.nanoTime() - pollNanos >= 0;
    if (Thread.interrupted()) {
      throw new InterruptedException();
    } else if (System.nanoTime() - resumeNanos >= 0) {
      resumeNanos = System.nanoTime() + RESUME_INTERVAL_NANOS;
      queue.resumeAll();
    } else if (pollDue) {
      pollNanos = System.nanoTime() + LONG_POLL.toNanos();
      queue.resumeWaiting();
    }
    readChanges(Duration.ZERO);
    Task task = queue.pollTask();
    if (task == null || pollDue) {
      reportPosition(queue.getFinishedIndex(lastIndex));
    }
    if (task == null) {
      return readWithdrawnForms();
    }
    JsonNode entry = inbox.findEntry(task.position).orElse(null);
    if (entry == null && task.failedEntry != null) {
      entry = findLostEntry(task.failedEntry);
      if (entry != null && task.keepsFailingAlone()) {
        // No person can skip an entry that the inbox lacks.
        logEntry(entry, "was erased by a restore and keeps failing, so it is not posted");
        entry = null;
      }
    }
    if (entry == null) {
      queue.removeTask(task);
      return true;
    }
    DuePosts due = updateEntry(entry, cursor);
    if (!due.isFinished() && !task.isBlocked()) {
      boolean deferred = !task.isBlocking() && updater.deferRetraction(entry);
      attemptEntry(task, entry, deferred ? computeDuePosts(entry) : due, deferred);
    }
    return true;
  }

  /**
   * Returns what is to be posted of an entry that a restore has removed, or null if its note is at
   * another index now. A note is not posted without its retraction or correction.
   */
  private @Nullable JsonNode findLostEntry(JsonNode entry)
      throws IOException, InterruptedException {
    if (inbox.findNoteOrTombstone(entry.path("message_id").asText()).isPresent()) {
      return null;
    }
    return entry.has("retracted_by") || entry.has("corrected_by")
        ? entry.<ObjectNode>deepCopy().put("kind", "deleted")
        : entry;
  }

  private void attemptAll() throws IOException, InterruptedException {
    boolean attempted;
    do {
      attempted = attemptNext();
    } while (attempted);
  }

  /** Waits at most until the next retry. */
  private void waitForChange() throws IOException, InterruptedException {
    readChanges(
        queue.findDelay().filter(delay -> delay.compareTo(LONG_POLL) < 0).orElse(LONG_POLL));
  }

  /** Returns whether a form has been withdrawn, so that every entry must be read again. */
  private boolean readWithdrawnForms() throws IOException, InterruptedException {
    Set<String> earlier = withdrawnForms;
    withdrawnForms = system.takesOnlySubmissions() ? Set.of() : inbox.listWithdrawnForms();
    if (earlier.containsAll(withdrawnForms)) {
      return false;
    }
    cursor = "";
    queue.restartFeed();
    return true;
  }

  private void readChanges(Duration timeout) throws IOException, InterruptedException {
    JsonNode page = null;
    while (page == null || page.path("has_more").asBoolean()) {
      page = readPage(cursor, InboxReader.PAGE_SIZE, page == null ? timeout : Duration.ZERO);
      if (page.path("restarted").asBoolean()) {
        cursor = "";
        queue.restartFeed();
        reportPosition(0);
      }
      for (JsonNode entry : page.path("entries")) {
        DuePosts due = updateEntry(inbox.owner().addDeviceFields(entry), cursor);
        if (entry.path("index").asLong() > lastIndex
            && due.posts().stream().noneMatch(post -> post.type() == Post.Type.ENTRY)) {
          printEntry(entry);
        }
      }
      cursor = page.path("cursor").asText();
    }
    lastIndex = page.path("last_index").asLong();
    ledger.putProgress(
        new Progress(cursor, queue.getResumeCursor(cursor), lastIndex, withdrawnForms));
  }

  private JsonNode readPage(String after, int limit, Duration timeout)
      throws IOException, InterruptedException {
    JsonNode page =
        inbox.readJson(
            "/v1/changes?cursor="
                + after
                + "&limit="
                + limit
                + "&wait_s="
                + timeout.toMillis() / 1e3);
    inbox.owner().bindDevice(page, cursorFile.toString());
    return page;
  }

  private DuePosts updateEntry(JsonNode entry, String readAfter)
      throws IOException, InterruptedException {
    updater.recordEntry(entry);
    DuePosts due = computeDuePosts(entry);
    if (entry.has("failing")
        && queue.isFailing(entry)
        && due.posts().stream().noneMatch(Post::isOrdered)) {
      inbox.markEntry(entry, Json.createObject().put("failing", false));
    }
    queue.updateEntry(entry, due, readAfter);
    return due;
  }

  private DuePosts computeDuePosts(JsonNode entry) {
    return DuePosts.compute(entry, system.takesOnlySubmissions(), withdrawnForms, ledger);
  }

  /** Gives each post one attempt, and then sets the marks that the entry has earned. */
  private void attemptEntry(Task task, JsonNode entry, DuePosts initial, boolean deferred)
      throws IOException, InterruptedException {
    Set<String> attemptedKeys = new HashSet<>(task.deferredKeys);
    JsonNode marked = entry;
    Failure retry = null;
    boolean notePosted = false;
    DuePosts due = initial;
    // The outcome of a note's post makes its attachments and notices due.
    for (int pass = 0; pass < 2; pass++, due = computeDuePosts(entry)) {
      for (Post post : due.posts()) {
        if ((deferred && post.isOrdered()) || !attemptedKeys.add(post.key())) {
          continue;
        }
        Failure failure = sender.sendPost(post);
        if (failure != null && !failure.refusal()) {
          retry = failure;
          if (post.isOrdered() || HttpFailures.isOutage(failure.cause())) {
            markFailing(task, post, failure.cause());
            retryTask(task, entry, failure);
            return;
          }
          continue;
        }
        queue.resetBackoff();
        notePosted |= post.type() == Post.Type.ENTRY;
        if (failure != null) {
          marked = reportRefusal(task, post, failure.cause());
        } else if (post.type() == Post.Type.ENTRY && !entry.path("attachments").isEmpty()) {
          // The forwarded mark waits for the attachments.
          inbox.markEntry(entry, Json.createObject().put("handled", true));
        }
      }
    }
    if (notePosted && marked.has("failing")) {
      marked = inbox.markEntry(entry, Json.createObject().put("failing", false)).orElse(marked);
    }
    if (!due.marks().isEmpty()) {
      marked = inbox.markEntry(entry, due.marks()).orElse(marked);
      logMissingFiles(entry, due);
    }
    if (notePosted) {
      printEntry(inbox.owner().addDeviceFields(marked));
    }
    queue.updateEntry(entry, due, cursor);
    if (retry != null) {
      retryTask(task, entry, retry);
    } else if (deferred) {
      queue.deferTask(task);
    } else {
      queue.suspendTask(task);
    }
  }

  /** No answer tells a failing note from an outage, so a person must see it and decide. */
  private void markFailing(Task task, Post post, IOException cause)
      throws IOException, InterruptedException {
    if (task.failedEntry != null
        && post.isOrdered()
        && !HttpFailures.isUnreachable(cause)
        && !post.entry().has("failing")
        && !post.entry().has("set_aside")) {
      inbox.markEntry(post.entry(), createReasonMark("failing", post, cause));
    }
  }

  private static ObjectNode createReasonMark(String markName, Post post, IOException cause) {
    String file =
        post.header().has("name")
            ? "Attachment '" + post.header().path("name").asText() + "': "
            : "";
    String reason =
        cause instanceof ApiException answer
            ? answer.describeRefusal()
            : (cause instanceof PostSender.UnsendableException ? "Not sent: " : "No answer: ")
                + cause.getMessage();
    ObjectNode marks = Json.createObject();
    String text = file + reason;
    marks
        .putObject(markName)
        .put("reason", text.substring(0, Math.min(text.length(), MAX_REASON_LENGTH)));
    return marks;
  }

  private void retryTask(Task task, JsonNode entry, Failure failure) {
    long delayMillis = queue.retryTask(task, entry, failure.cause()).toMillis();
    String advice =
        task.isBlocking() && !HttpFailures.isUnreachable(failure.cause())
            ? ". Its sender's later notes wait for it, unless you run 'vikela inbox --skip "
                + entry.path("index")
                + "'"
            : "";
    logEntry(
        entry,
        "failed: "
            + failure.cause().getMessage()
            + "; retrying in "
            + delayMillis
            + " ms"
            + advice);
  }

  /** Returns the entry of {@code post}, with its mark if the device stored one. */
  private JsonNode reportRefusal(Task task, Post post, IOException cause)
      throws IOException, InterruptedException {
    JsonNode marked =
        post.setsEntryAside()
            ? inbox.markEntry(post.entry(), createReasonMark("set_aside", post, cause)).orElse(null)
            : null;
    if (marked == null) {
      task.deferredKeys.add(post.key());
      logEntry(
          post.entry(),
          "has a refused "
              + post.header().path("kind").asText()
              + " post, which is sent again every hour");
      return post.entry();
    }
    logEntry(
        marked,
        "was refused and is set aside; 'vikela inbox --set-aside' shows the server's reason");
    return marked;
  }

  private void logMissingFiles(JsonNode entry, DuePosts due) {
    for (JsonNode attachment : entry.path("attachments")) {
      if (due.marks().has("forwarded") && !attachment.has("content_path")) {
        logEntry(
            entry,
            "was forwarded without %s (%s)"
                .formatted(attachment.path("name"), attachment.path("state").asText()));
      }
    }
  }

  /** The output is a log, so it omits the content, and a server's reason, which may quote that. */
  private void printEntry(JsonNode entry) throws IOException, InterruptedException {
    ObjectNode redacted = entry.deepCopy();
    Stream.of("set_aside", "failing").filter(redacted::has).forEach(redacted::putObject);
    listener.handleEntry(
        redacted.remove(List.of("body_base64", "quarantined_body_base64", "attachments")));
  }

  /** An unchanged position is reported too, as the device may have forgotten this forwarder. */
  private void reportPosition(long index) throws IOException, InterruptedException {
    inbox.reportPosition(index, system.takesOnlySubmissions());
  }

  private void logEntry(JsonNode entry, String text) {
    inbox.retrier().log().accept("inbox entry " + entry.path("index") + " " + text);
  }
}
