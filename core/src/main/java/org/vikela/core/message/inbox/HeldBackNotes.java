package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DamagedItem;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.Correspondents;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.Predecessors;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.StoreReader;

/** The notes that wait for a predecessor. Each is a copy and has one token. */
final class HeldBackNotes {
  /** The heap that they may use: 32,768 notes that list no earlier epoch. */
  private static final int MAX_HEAP_BYTES = 8 << 20;

  private static final int HEAP_BYTES_PER_NOTE = 256;

  private final Transaction transaction;
  private final NavigableMap<EpochStream, NavigableMap<Long, ArrivedNote>> notesBySource =
      new TreeMap<>();
  private final Set<Long> sealedIds = new HashSet<>();
  private int heapBytes;
  private Consumer<ArrivedNote> saveListener = note -> {};
  private Runnable discardListener = () -> {};

  /**
   * Fencing removes the notes, as they may have been shown already. It passes them to {@code
   * restored}, and reports the senders of those that do not fit.
   */
  HeldBackNotes(Kernel kernel, Membership membership, RestoredNotes restored) {
    transaction = kernel.getTransaction();
    LostRows lostRows = transaction.getLostRows();
    // Content that belongs to no entry would yield a receipt once its gap is released.
    lostRows
        .listKeys(MessageTables.HELD_BACK)
        .forEach(key -> transaction.delete(MessageTables.INBOX_CONTENT, key));
    boolean contentLost = lostRows.affectsAny(MessageTables.INBOX_CONTENT);
    for (ArrivedNote note : readNotes(transaction.getCommitted(), false)) {
      kernel.getClock().observeStamp(note.arrivedMicros());
      indexNote(note);
      StreamId stream = note.header().stream();
      boolean damaged =
          contentLost && transaction.get(MessageTables.INBOX_CONTENT, note.encodeKey()) == null;
      if (kernel.isFencedAtBoot() && !damaged && restored.hasRoom()) {
        removeNote(note);
        restored.addNote(note, kernel.getClock());
      } else if (kernel.isFencedAtBoot()) {
        discardNote(note);
        Member sender = Correspondents.describeMember(membership, stream.sender());
        lostRows.reportItem(DamagedItem.Kind.DROPPED_NOTES, sender.enrolment().deviceId(), false);
      } else if (damaged) {
        removeNote(note);
        lostRows.reportItem(
            DamagedItem.Kind.HELD_BACK_NOTE, MessageIds.format(note.messageId()), true);
      }
    }
  }

  static List<ArrivedNote> readNotes(StoreReader store, boolean restored) {
    List<ArrivedNote> notes = new ArrayList<>();
    store.scan(
        MessageTables.HELD_BACK,
        (key, row) -> {
          if (ArrivedNote.isRestored(row) == restored) {
            notes.add(ArrivedNote.decode(row));
          }
        });
    return notes;
  }

  /** The listeners run at the end of {@link #saveNote} and of {@link #discardNote}. */
  void setListeners(Consumer<ArrivedNote> onSaved, Runnable onDiscarded) {
    saveListener = onSaved;
    discardListener = onDiscarded;
  }

  int getCount() {
    return sealedIds.size();
  }

  boolean containsId(long sealedId) {
    return sealedIds.contains(sealedId);
  }

  /** One source stops at four times the free space, so it never leaves the others none. */
  boolean hasRoomFor(EpochStream source) {
    return (long) getNotes(source).size() * HEAP_BYTES_PER_NOTE < 4L * (MAX_HEAP_BYTES - heapBytes);
  }

  /** Returns the notes of {@code source} by sequence. */
  NavigableMap<Long, ArrivedNote> getNotes(EpochStream source) {
    return notesBySource.getOrDefault(source, Collections.emptyNavigableMap());
  }

  /** Returns every note, grouped by source and in sequence order. */
  List<ArrivedNote> listNotes() {
    List<ArrivedNote> notes = new ArrayList<>();
    notesBySource.values().forEach(sourceNotes -> notes.addAll(sourceNotes.values()));
    return notes;
  }

  /** Returns the first note of each epoch of every sender. */
  List<ArrivedNote> listFirstNotes() {
    return listFirstNotesIn(notesBySource);
  }

  /** Returns the first note of each epoch of the sender of {@code stream}, in any incarnation. */
  List<ArrivedNote> listFirstNotes(StreamId stream) {
    return listFirstNotesIn(
        notesBySource.subMap(
            new EpochStream(new StreamId(stream.sender(), 0, stream.destination(), 0), 0),
            new EpochStream(new StreamId(stream.sender() + 1, 0, stream.destination(), 0), 0)));
  }

  /**
   * Returns what the notes with {@code priority} wait for, given {@link StreamAppender#readCursor}.
   */
  Collection<MissingNotes> findMissing(
      Priority priority, ToLongBiFunction<EpochStream, Long> cursorReader) {
    Map<EpochStream, ArrivedNote> lastNotes = new TreeMap<>();
    for (ArrivedNote note : listNotes()) {
      if (note.header().priority() == priority) {
        lastNotes.put(note.header().getSource(), note);
      }
    }
    Map<EpochStream, MissingNotes> missing = new TreeMap<>();
    for (ArrivedNote note : lastNotes.values()) {
      for (Predecessors range : note.header().listPredecessors()) {
        long cursor = cursorReader.applyAsLong(range.source(), range.firstSequence());
        long lastSequence = range.lastSequence();
        while (getNotes(range.source()).containsKey(lastSequence)) {
          lastSequence--;
        }
        if (cursor <= lastSequence) {
          missing.merge(
              range.source(),
              new MissingNotes(range.source().stream(), lastSequence, priority == Priority.URGENT),
              (first, second) -> first.lastSequence() >= second.lastSequence() ? first : second);
        }
      }
    }
    return missing.values();
  }

  /** Adds {@code note}, or replaces the one in its position. */
  void saveNote(ArrivedNote note) {
    indexNote(note);
    transaction.put(MessageTables.HELD_BACK, note.encodeKey(), note.encode());
    saveListener.accept(note);
  }

  /** Removes {@code note} with its content. */
  void discardNote(ArrivedNote note) {
    removeNote(note);
    transaction.delete(MessageTables.INBOX_CONTENT, note.encodeKey());
    discardListener.run();
  }

  void removeNote(ArrivedNote note) {
    NavigableMap<Long, ArrivedNote> notes = getNotes(note.header().getSource());
    notes.remove(note.header().sequence());
    if (notes.isEmpty()) {
      notesBySource.remove(note.header().getSource());
    }
    sealedIds.remove(note.sealedId());
    heapBytes -= estimateHeapBytes(note);
    transaction.delete(MessageTables.HELD_BACK, note.encodeKey());
    transaction.audit(
        new NoteEvent.CopyHeld(
            note.sealedId(), 0, NoteEvent.CopyHeld.Cause.DROPPED, NoteEvent.CopyHeld.NO_PEER));
  }

  private void indexNote(ArrivedNote note) {
    NoteHeader header = note.header();
    if (notesBySource
            .computeIfAbsent(header.getSource(), source -> new TreeMap<>())
            .put(header.sequence(), note)
        == null) {
      sealedIds.add(note.sealedId());
      heapBytes += estimateHeapBytes(note);
    }
  }

  private static int estimateHeapBytes(ArrivedNote note) {
    return HEAP_BYTES_PER_NOTE + note.header().extension().fields().length;
  }

  private static List<ArrivedNote> listFirstNotesIn(
      Map<EpochStream, NavigableMap<Long, ArrivedNote>> sources) {
    List<ArrivedNote> notes = new ArrayList<>();
    sources.values().forEach(sourceNotes -> notes.add(sourceNotes.firstEntry().getValue()));
    return notes;
  }
}
