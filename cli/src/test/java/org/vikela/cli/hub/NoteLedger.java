package org.vikela.cli.hub;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.Priority;

/**
 * Checks that each note is shown once, at its destination, unchanged and in its sender's order, and
 * that its receipt comes only afterwards. Thread-safe.
 */
final class NoteLedger {
  private static final int NOTE_BYTES = 3_000;

  /** One note. Its latency counts from when it was due, so a slow generator hides no delay. */
  static final class Note {
    final long serial;
    final int senderIndex;
    final int destinationIndex;
    final Priority priority;
    final long dueNanos;
    volatile long shownNanos;
    volatile long receiptNanos;

    Note(long serial, int senderIndex, int destinationIndex, Priority priority, long dueNanos) {
      this.serial = serial;
      this.senderIndex = senderIndex;
      this.destinationIndex = destinationIndex;
      this.priority = priority;
      this.dueNanos = dueNanos;
    }

    byte[] createBody() {
      byte[] body = new byte[NOTE_BYTES];
      new SplittableRandom(serial).nextBytes(body);
      return ByteBuffer.wrap(body).putLong(serial).array();
    }
  }

  private record Stream(int senderIndex, int destinationIndex) {}

  private final Map<Long, Note> notesById = new ConcurrentHashMap<>();
  private final Map<Stream, Queue<Note>> unshownByStream = new ConcurrentHashMap<>();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private final AtomicLong receiptCount = new AtomicLong();

  void recordSaved(long messageId, Note note) {
    notesById.put(messageId, note);
    getUnshown(note.senderIndex, note.destinationIndex).add(note);
  }

  void recordEntry(int deviceIndex, InboxEntry entry) {
    Note expected = getUnshown(entry.sender().index(), deviceIndex).poll();
    if (expected == null
        || entry.kind() != InboxEntry.Kind.MESSAGE
        || !expected.equals(notesById.get(entry.messageId()))
        || !Arrays.equals(entry.message().content().body(), expected.createBody())) {
      violations.add("entry %d of device %d is unexpected".formatted(entry.index(), deviceIndex));
    } else {
      expected.shownNanos = System.nanoTime();
    }
  }

  void recordReceipt(long messageId) {
    Note note = notesById.get(messageId);
    if (note == null || note.shownNanos == 0 || note.receiptNanos != 0) {
      violations.add("the receipt of note %x is unexpected".formatted(messageId));
    } else {
      note.receiptNanos = System.nanoTime();
      receiptCount.incrementAndGet();
    }
  }

  void recordViolation(String description) {
    violations.add(description);
  }

  long countUnconfirmed() {
    return notesById.size() - receiptCount.get();
  }

  Collection<Note> getNotes() {
    return notesById.values();
  }

  Collection<String> getViolations() {
    return violations;
  }

  private Queue<Note> getUnshown(int senderIndex, int destinationIndex) {
    return unshownByStream.computeIfAbsent(
        new Stream(senderIndex, destinationIndex), stream -> new ConcurrentLinkedQueue<>());
  }
}
