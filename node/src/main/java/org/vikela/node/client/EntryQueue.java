package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.InboxCursor.Position;

/**
 * The unfinished entries, and which to attempt next. A note waits only for the earlier notes of its
 * sender. Entries that failed take turns under one backoff, which delays the others only during an
 * outage. An update or a poll takes logarithmic time.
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

    /** Changes only while the task is not in {@code ready}, which it orders. */
    private boolean hasOnlyFollowUps;

    private Task(JsonNode entry, NavigableSet<Task> stream, String resumeCursor) {
      position = Position.of(entry);
      incarnation = entry.path("incarnation").asLong();
      sequence = entry.path("sequence").asLong();
      this.stream = stream;
      this.resumeCursor = resumeCursor;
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
  private final Set<Task> failed = new LinkedHashSet<>();
  private final Retrier retrier;
  private int retryCount;
  private long retryNanos = System.nanoTime();
  private boolean outage;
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
    task.needsEntry = due.needsEntry();
    task.awaitsFiles = due.awaitsFiles();
    ready.remove(task);
    task.hasOnlyFollowUps = next.isEmpty() || !next.get().isOrdered();
    if (task.hasOnlyFollowUps) {
      leaveStream(task);
    } else {
      task.stream.add(task);
    }
    if (next.isEmpty()) {
      failed.remove(task);
    }
    if (next.isPresent() || !due.marks().isEmpty()) {
      markReady(task);
    }
  }

  /** Removes and returns the task that is to be attempted now, if any. */
  @Nullable Task pollTask() {
    boolean retryDue = System.nanoTime() - retryNanos >= 0;
    while (!ready.isEmpty() && ready.first().isBlocked()) {
      ready.pollFirst();
    }
    // Retries alternate with first attempts, so that neither can starve the other.
    lastWasRetry = retryDue && !failed.isEmpty() && (!lastWasRetry || ready.isEmpty());
    if (lastWasRetry) {
      Task task = failed.iterator().next();
      failed.remove(task);
      return task;
    }
    return retryDue || !outage ? ready.pollFirst() : null;
  }

  /** Returns the time until the backoff ends, or nothing if no task is due. */
  Optional<Duration> findDelay() {
    return failed.isEmpty() && ready.isEmpty()
        ? Optional.empty()
        : Optional.of(Duration.ofNanos(Math.max(0, retryNanos - System.nanoTime())));
  }

  /** Ends an attempt without a failure. The task waits for a change, such as that of its mark. */
  void suspendTask(Task task) {
    task.failedEntry = null;
    ready.remove(task);
    leaveStream(task);
  }

  /** Records that the records system has answered a post for good. */
  void resetBackoff() {
    retryCount = 0;
    outage = false;
  }

  void retryTask(Task task, JsonNode entry, IOException failure) {
    outage = HttpFailures.isOutage(failure);
    if (outage || failed.isEmpty() || task.failedEntry != null) {
      retryNanos = System.nanoTime() + retrier.computeDelay(retryCount++, failure).toNanos();
    }
    task.failedEntry = entry;
    ready.remove(task);
    failed.add(task);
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

  /** Has the entries that await a file read again, since the end of its lifetime is no change. */
  void resumeAwaitingFiles() {
    tasks.values().stream().filter(task -> task.awaitsFiles).forEach(this::markReady);
  }

  /** Records that the feed is being read again from its start. */
  void restartFeed() {
    tasks.values().forEach(task -> task.resumeCursor = "");
    resumeAll();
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
