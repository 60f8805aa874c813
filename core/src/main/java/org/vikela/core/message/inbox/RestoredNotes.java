package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.core.kernel.DamagedItem;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.note.GracePeriod;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.platform.StoreKey;

/**
 * The notes that were held back at a fence. A lost branch of the store may have shown such a note
 * and its retraction, so it counts as absent, and any copy that arrives replaces it. If none does,
 * {@link Inbox} appends it as quarantined. It has no token, and is offered to no peer.
 */
final class RestoredNotes {
  /** Bounds the heap, and the commit of a fence. */
  private static final int MAX_NOTE_COUNT = 1_024;

  private final Transaction transaction;
  private final Map<StoreKey, ArrivedNote> notes = new TreeMap<>();

  RestoredNotes(Kernel kernel) {
    transaction = kernel.getTransaction();
    LostRows lostRows = transaction.getLostRows();
    boolean contentLost = lostRows.affectsAny(MessageTables.INBOX_CONTENT);
    for (ArrivedNote note : HeldBackNotes.readNotes(transaction.getCommitted(), true)) {
      kernel.getClock().observeStamp(note.arrivedMicros());
      notes.put(createKey(note.encodeKey()), note);
      if (contentLost && transaction.get(MessageTables.INBOX_CONTENT, note.encodeKey()) == null) {
        removeNote(note.encodeKey());
        lostRows.reportItem(
            DamagedItem.Kind.HELD_BACK_NOTE, MessageIds.format(note.messageId()), false);
      } else if (kernel.isFencedAtBoot()) {
        addNote(note, kernel.getClock());
      }
    }
  }

  /** Returns the time until {@code note} has expired, and a grace period has followed the fence. */
  static long computeRemainingMicros(ArrivedNote note, DeviceClock clock) {
    long lifetimeMicros = note.header().getLifetimeSeconds() * Micros.SECOND;
    long graceEndMicros = note.arrivedMicros() + GracePeriod.computeMicros(lifetimeMicros);
    return Math.max(
        lifetimeMicros - note.getAge(clock).minimumMicros(), graceEndMicros - clock.getAgeMicros());
  }

  boolean isEmpty() {
    return notes.isEmpty();
  }

  boolean hasRoom() {
    return notes.size() < MAX_NOTE_COUNT;
  }

  boolean containsKey(byte[] key) {
    return !isEmpty() && notes.containsKey(createKey(key));
  }

  /** Returns a new list of the notes, each sender's in send order. */
  List<ArrivedNote> listNotes() {
    List<ArrivedNote> sorted = new ArrayList<>(notes.values());
    // Keys are in order of epoch, which is random.
    sorted.sort(
        Comparator.<ArrivedNote>comparingInt(note -> note.header().stream().sender())
            .thenComparing(note -> SendOrder.of(note.header())));
    return sorted;
  }

  /** Adds {@code note}, whose content is saved, with this fence as its {@code arrivedMicros}. */
  void addNote(ArrivedNote note, DeviceClock clock) {
    ArrivedNote stamped = note.withAge(note.getAge(clock), clock.getAgeMicros());
    notes.put(createKey(note.encodeKey()), stamped);
    transaction.put(MessageTables.HELD_BACK, note.encodeKey(), stamped.encodeAsRestored());
  }

  /** Removes the note with {@code key}, but not its content. Returns false if there is none. */
  boolean removeNote(byte[] key) {
    if (!containsKey(key)) {
      return false;
    }
    notes.remove(createKey(key));
    transaction.delete(MessageTables.HELD_BACK, key);
    return true;
  }

  void eraseNote(ArrivedNote note) {
    removeNote(note.encodeKey());
    transaction.delete(MessageTables.INBOX_CONTENT, note.encodeKey());
    transaction.requireErasure();
  }

  private static StoreKey createKey(byte[] key) {
    return new StoreKey(MessageTables.HELD_BACK.id(), key);
  }
}
