package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.InboxCursor.Position;

/**
 * The unfinished entries, and which to attempt next. A note waits only for the earlier notes of its
 * sender. Each failed entry has its own backoff. Failures of different entries with no success
 * between them suggest an outage, and delay all. An update or a poll takes logarithmic time.
 */
final class EntryQueue {
  private static final Comparator<Task> INBOX_ORDER =
      Comparator.<Task>comparingLong(task -> task.position.index())
          .thenComparingLong(task -> task.position.epoch());
  private static final Comparator<Task> SEND_ORDER =
      Comparator.<Task>comparingLong(task -> task.incarnation)
          .thenComparingLong(task -> task.sequence)
          .thenComparing(INBOX_ORDER);

  /** An unfinished entry. */
  static final class Task {
    final Position position;

    /** The posts that wait for {@link #resumeAll}, since no mark shows their refusal. */
    final Set<String> deferredKeys = new HashSet<>();

    /** The entry of a failed attempt, which may be the note's only copy after a wipe. */
    @Nullable JsonNode failedEntry;

    private final long incarnation;
    private final long sequence;

    /** The tasks of the same sender and destination that have an ordered post. */
    private final NavigableSet<Task> stream;

    private String resumeCursor;
    private boolean needsEntry;
    private boolean awaitsFiles;
    private boolean awaitsRetractedNote;
    private int failureCount;
    private long answerCountAtFailure;

    /** Whether other posts were answered between its failures, which thus show no outage. */
    private boolean failsAlone;

    /** Changes only while the task is not in {@code failed}, which it orders. */
    private long retryNanos;

    /** Changes only while the task is not in {@code ready}, which it orders. */
    private boolean hasOnlyFollowUps;

    private Task(JsonNode entry, NavigableSet<Task> stream, String resumeCursor) {
      position = Position.of(entry);
      incarnation = entry.path("incarnation").asLong();
      sequence = entry.path("sequence").asLong();
      this.stream = stream;
      this.resumeCursor = resumeCursor;
    }

    boolean keepsFailingAlone() {
      return failsAlone && failureCount > PostSender.FAILURES_AFTER_ACCEPTANCE;
    }

    boolean isBlocking() {
      return stream.contains(this) && stream.size() > 1;
    }

    boolean isBlocked() {
      return stream.contains(this) && !equals(stream.first());
    }
  }

  /** In the order of their {@code resumeCursor}. */
  private final Map<Position, Task> tasks = new LinkedHashMap<>();

  private final Map<String, NavigableSet<Task>> streams = new HashMap<>();
  private final NavigableSet<Task> ready =
      new TreeSet<>(
          Comparator.<Task, Boolean>comparing(task -> task.hasOnlyFollowUps)
              .thenComparing(INBOX_ORDER));
  private final NavigableSet<Task> failed =
      new TreeSet<>(
          Comparator.<Task>comparingLong(task -> task.retryNanos).thenComparing(INBOX_ORDER));
  private final Retrier retrier;
  private final long startNanos = System.nanoTime();
  private @Nullable Task lastFailed;
  private long answerCount;
  private int sharedRetryCount;
  private long nextRetryNanos;
  private long nextFirstAttemptNanos;
  private boolean lastWasRetry;

  EntryQueue(Retrier retrier) {
    this.retrier = retrier;
  }

  /** Applies the present state of {@code entry}, which was read after {@code cursor}. */
  void updateEntry(JsonNode entry, DuePosts due, String cursor) {
    Task task = tasks.get(Position.of(entry));
    if (due.isFinished()) {
      Optional.ofNullable(task).ifPresent(this::removeTask);
      return;
    } else if (task == null) {
      String streamKey = entry.path("sender") + " " + entry.path("destination");
      task =
          new Task(
              entry, streams.computeIfAbsent(streamKey, key -> new TreeSet<>(SEND_ORDER)), cursor);
      tasks.put(task.position, task);
    }
    Set<String> deferredKeys = task.deferredKeys;
    Optional<Post> next =
        due.posts().stream().filter(post -> !deferredKeys.contains(post.key())).findFirst();
    task.failedEntry = task.failedEntry == null ? null : entry;
    task.needsEntry = due.needsEntry();
    task.awaitsFiles = due.awaitsFiles();
    ready.remove(task);
    task.hasOnlyFollowUps = next.isEmpty() || !next.get().isOrdered();
    if (task.hasOnlyFollowUps) {
      leaveStream(task);
    } else if (task.stream.add(task) && task.stream.first().awaitsRetractedNote) {
      markReady(task.stream.first());
    }
    if (next.isEmpty()) {
      failed.remove(task);
    }
    if (next.isPresent() || !due.marks().isEmpty()) {
      markReady(task);
    }
  }

  /** Returns whether an entry besides {@code entry} has not failed, and can be attempted. */
  boolean hasOtherReadyTask(JsonNode entry) {
    Position position = Position.of(entry);
    return ready.stream().anyMatch(task -> !task.isBlocked() && !task.position.equals(position));
  }

  /** Removes and returns the task that is to be attempted now, if any. */
  @Nullable Task pollTask() {
    while (!ready.isEmpty() && ready.first().isBlocked()) {
      ready.pollFirst();
    }
    long nowNanos = getNanos();
    boolean retryDue = !failed.isEmpty() && nowNanos >= getRetryNanos(failed.first());
    boolean firstAttemptDue = !ready.isEmpty() && nowNanos >= nextFirstAttemptNanos;
    if (!retryDue && !firstAttemptDue) {
      return null;
    }
    // Retries alternate with first attempts, so that neither can starve the other.
    lastWasRetry = retryDue && !(lastWasRetry && firstAttemptDue);
    return lastWasRetry ? failed.pollFirst() : ready.pollFirst();
  }

  /** Returns the time until the next attempt, or nothing if no task is due. */
  Optional<Duration> findDelay() {
    long nextNanos =
        Math.min(
            failed.isEmpty() ? Long.MAX_VALUE : getRetryNanos(failed.first()),
            ready.isEmpty() ? Long.MAX_VALUE : nextFirstAttemptNanos);
    return nextNanos == Long.MAX_VALUE
        ? Optional.empty()
        : Optional.of(Duration.ofNanos(Math.max(0, nextNanos - getNanos())));
  }

  /** Returns whether the last attempt of {@code entry} has failed. */
  boolean isFailing(JsonNode entry) {
    Task task = tasks.get(Position.of(entry));
    return task != null && task.failedEntry != null;
  }

  /** Ends an attempt without a failure. The task waits for a change, such as that of its mark. */
  void suspendTask(Task task) {
    resetTask(task, false);
    leaveStream(task);
  }

  /** Ends the attempt of a retraction that waits for its note, until another note waits for it. */
  void deferTask(Task task) {
    resetTask(task, true);
  }

  /** Records that the records system has answered a post for good. */
  void resetBackoff() {
    answerCount++;
    lastFailed = null;
    sharedRetryCount = 0;
    nextRetryNanos = 0;
    nextFirstAttemptNanos = 0;
  }

  /** Returns the delay before the next attempt of {@code task}. */
  Duration retryTask(Task task, JsonNode entry, IOException failure) {
    long nowNanos = getNanos();
    ready.remove(task);
    failed.remove(task);
    task.failsAlone |= task.failureCount > 0 && answerCount > task.answerCountAtFailure;
    task.answerCountAtFailure = answerCount;
    task.retryNanos = nowNanos + retrier.computeDelay(task.failureCount++, failure).toNanos();
    task.failedEntry = entry;
    failed.add(task);
    long delayNanos = task.failsAlone ? 0 : Retrier.getRequestedDelay(failure).toNanos();
    if (lastFailed != null && !lastFailed.equals(task)) {
      delayNanos = Math.max(delayNanos, retrier.computeBackoff(sharedRetryCount++).toNanos());
    }
    nextRetryNanos = Math.max(nextRetryNanos, nowNanos + delayNanos);
    if (!task.failsAlone && HttpFailures.isOutage(failure)) {
      nextFirstAttemptNanos = nowNanos + delayNanos;
    }
    lastFailed = task;
    lastWasRetry = true;
    return Duration.ofNanos(getRetryNanos(task) - nowNanos);
  }

  void removeTask(Task task) {
    suspendTask(task);
    failed.remove(task);
    tasks.remove(task.position);
  }

  /** Returns a cursor that precedes a change of each task, or {@code otherwise} if none is left. */
  String getResumeCursor(String otherwise) {
    return tasks.isEmpty() ? otherwise : tasks.values().iterator().next().resumeCursor;
  }

  /** Returns the index up to which no entry is needed, which is at most {@code lastIndex}. */
  long getFinishedIndex(long lastIndex) {
    return tasks.values().stream()
        .filter(task -> task.needsEntry)
        .mapToLong(task -> task.position.index() - 1)
        .reduce(lastIndex, Math::min);
  }

  /** Gives every suspended task and deferred post another attempt. */
  void resumeAll() {
    for (Task task : tasks.values()) {
      task.deferredKeys.clear();
      markReady(task);
    }
  }

  /** Has the entries that await a file or a note read again, since a timeout is no change. */
  void resumeWaiting() {
    tasks.values().stream()
        .filter(task -> task.awaitsFiles || task.awaitsRetractedNote)
        .forEach(this::markReady);
  }

  /** Records that the feed is being read again from its start. */
  void restartFeed() {
    tasks.values().forEach(task -> task.resumeCursor = "");
    resumeAll();
  }

  private long getNanos() {
    return System.nanoTime() - startNanos;
  }

  private long getRetryNanos(Task task) {
    return Math.max(task.retryNanos, nextRetryNanos);
  }

  private void resetTask(Task task, boolean awaitsRetractedNote) {
    task.awaitsRetractedNote = awaitsRetractedNote;
    task.failedEntry = null;
    task.failureCount = 0;
    task.failsAlone = false;
    ready.remove(task);
  }

  private void leaveStream(Task task) {
    if (task.stream.remove(task) && !task.stream.isEmpty()) {
      markReady(task.stream.first());
    }
  }

  private void markReady(Task task) {
    if (!failed.contains(task)) {
      ready.add(task);
    }
  }
}
