package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Timers;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.NoteEvent.CopyHeld;
import org.vikela.core.message.api.NoteEvent.CopyHeld.Cause;
import org.vikela.core.message.cursor.CursorPublisher;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Orders arriving notes. A stream's cursor advances in the commit that appends to the log, which
 * makes delivery at most once. A note ahead of the cursor is held back, past its own expiry if need
 * be, until its predecessors arrive or have certainly expired. A held-back note is a copy and needs
 * a token; a note that is appended in the commit that receives it needs none.
 */
public final class Inbox {
  /** The limit on notes that wait for a predecessor. A note that need not wait is exempt. */
  static final int MAX_HELD_BACK = 32_768;

  /** Receives the receipt of each note that is in the inbox. */
  @FunctionalInterface
  public interface ReceiptListener {
    void onReceiptIssued(NoteHeader header, byte[] receipt);
  }

  private final Kernel kernel;
  private final Transaction transaction;
  private final NoteCipher cipher;
  private final InboxLog log;
  private final CursorPublisher publisher;
  private final ReceiptListener receiptListener;
  private final Timers.Timer gapTimer;
  private final Map<StreamId, TreeMap<Long, ArrivedNote>> heldBack = new TreeMap<>();
  private final Set<Long> heldBackIds = new HashSet<>();
  private long nextReleaseMicros = Long.MAX_VALUE;

  /** Loads the held-back notes; fencing drops them, as they may have been shown already. */
  public Inbox(
      Kernel kernel,
      Membership membership,
      NoteCipher cipher,
      CursorPublisher publisher,
      ReceiptListener receiptListener) {
    this.publisher = publisher;
    this.kernel = kernel;
    this.cipher = cipher;
    this.receiptListener = receiptListener;
    transaction = kernel.getTransaction();
    log = new InboxLog(kernel, membership);
    gapTimer = kernel.getTimers().createTimer(this::releaseGaps);
    for (ArrivedNote note : readHeldBack(transaction.getCommitted())) {
      if (kernel.isFencedAtBoot()) {
        deleteHeldBack(note);
        transaction.delete(MessageTables.INBOX_CONTENT, encodeKey(note));
      } else {
        index(note);
        gapTimer.scheduleAfter(0);
      }
    }
  }

  public static List<Long> readHeldBackIds(StoreReader store) {
    return readHeldBack(store).stream().map(ArrivedNote::messageId).collect(Collectors.toList());
  }

  public InboxLog getLog() {
    return log;
  }

  public int getHeldBackCount() {
    return heldBackIds.size();
  }

  public boolean isHeldBack(long messageId) {
    return heldBackIds.contains(messageId);
  }

  /**
   * Appends or holds back a note for this incarnation. A repeated note has its receipt issued
   * again; a forged one, or one whose gap was released, is ignored.
   *
   * @param tokenGiver the peer that debited a token for this transfer, or {@link CopyHeld#NO_PEER}
   * @return false if the note must be held back and there is no token or no room for that
   */
  public boolean accept(SealedNote sealed, Member sender, long createdMicros, int tokenGiver) {
    NoteHeader header = sealed.header();
    long nextSequence = readCursor(header);
    if (header.sequence() < nextSequence) {
      issueReceipt(header);
      return true;
    }
    TreeMap<Long, ArrivedNote> waiting = heldBack.get(header.stream());
    ArrivedNote held = waiting == null ? null : waiting.get(header.sequence());
    if (held != null) {
      // This device's bound on the note's age stood still while it was off; the giver's may not
      // have.
      if (held.messageId() == sealed.getMessageId() && createdMicros < held.createdMicros()) {
        ArrivedNote renewed =
            new ArrivedNote(held.messageId(), held.header(), createdMicros, held.bodyDigest());
        saveHeldBack(renewed);
        if (isReleasable(renewed, nextSequence)) {
          nextSequence = appendHeldBefore(header, nextSequence);
        }
        releaseStream(header.stream(), nextSequence);
      }
      return true;
    }
    NoteCipher.Plaintext plaintext = cipher.open(sealed, sender);
    if (plaintext == null) {
      return true;
    }
    long digest = NoteEvent.computeBodyDigest(NoteContent.decode(plaintext.content()).body());
    ArrivedNote note = new ArrivedNote(sealed.getMessageId(), header, createdMicros, digest);
    if (isReleasable(note, nextSequence)) {
      log.saveContent(header, plaintext);
      nextSequence = append(note, appendHeldBefore(header, nextSequence));
    } else if (tokenGiver != CopyHeld.NO_PEER && heldBackIds.size() < MAX_HELD_BACK) {
      log.saveContent(header, plaintext);
      saveHeldBack(note);
      transaction.audit(new CopyHeld(note.messageId(), 1, Cause.RECEIVED, tokenGiver));
    } else {
      return false;
    }
    releaseStream(header.stream(), nextSequence);
    return true;
  }

  private void releaseGaps() {
    nextReleaseMicros = Long.MAX_VALUE;
    for (TreeMap<Long, ArrivedNote> waiting : new ArrayList<>(heldBack.values())) {
      NoteHeader first = waiting.firstEntry().getValue().header();
      releaseStream(first.stream(), readCursor(first));
    }
  }

  private void releaseStream(StreamId stream, long cursor) {
    TreeMap<Long, ArrivedNote> waiting = heldBack.get(stream);
    long nextSequence = cursor;
    while (waiting != null && !waiting.isEmpty()) {
      ArrivedNote note = waiting.firstEntry().getValue();
      if (!isReleasable(note, nextSequence)) {
        nextReleaseMicros = Math.min(nextReleaseMicros, note.getReleaseMicros(nextSequence));
        gapTimer.scheduleAtAge(nextReleaseMicros);
        return;
      }
      nextSequence = appendFirst(waiting, nextSequence);
    }
    heldBack.remove(stream);
  }

  /** Appends the notes before a releasable one, which proves what their own bounds may not. */
  private long appendHeldBefore(NoteHeader releasable, long cursor) {
    TreeMap<Long, ArrivedNote> waiting = heldBack.get(releasable.stream());
    long nextSequence = cursor;
    while (waiting != null && waiting.lowerKey(releasable.sequence()) != null) {
      nextSequence = appendFirst(waiting, nextSequence);
    }
    return nextSequence;
  }

  private long appendFirst(NavigableMap<Long, ArrivedNote> waiting, long nextSequence) {
    ArrivedNote note = waiting.pollFirstEntry().getValue();
    deleteHeldBack(note);
    return append(note, nextSequence);
  }

  private boolean isReleasable(ArrivedNote note, long nextSequence) {
    return note.getReleaseMicros(nextSequence) <= kernel.getClock().getAgeMicros();
  }

  /** Appends {@code note} after gaps for its missing predecessors, and returns the new cursor. */
  private long append(ArrivedNote note, long nextSequence) {
    NoteHeader header = note.header();
    log.appendGaps(header.stream(), nextSequence, header.sequence());
    log.appendMessage(note);
    publisher.recordDelivery(header.stream().sender(), note.messageId());
    transaction.put(
        MessageTables.INBOUND_STREAM,
        encodeCursorKey(header),
        MessageTables.encodeKey(header.sequence() + 1));
    issueReceipt(header);
    return header.sequence() + 1;
  }

  private void issueReceipt(NoteHeader header) {
    byte[] receipt = log.findReceipt(header);
    if (receipt != null) {
      receiptListener.onReceiptIssued(header, receipt);
    }
  }

  private long readCursor(NoteHeader header) {
    byte[] row = transaction.get(MessageTables.INBOUND_STREAM, encodeCursorKey(header));
    return row == null ? header.firstSequence() : new ByteReader(row).readLong();
  }

  private void index(ArrivedNote note) {
    heldBack
        .computeIfAbsent(note.header().stream(), stream -> new TreeMap<>())
        .put(note.header().sequence(), note);
    heldBackIds.add(note.messageId());
  }

  private void saveHeldBack(ArrivedNote note) {
    index(note);
    transaction.put(MessageTables.HELD_BACK, encodeKey(note), note.encode());
  }

  private void deleteHeldBack(ArrivedNote note) {
    heldBackIds.remove(note.messageId());
    transaction.delete(MessageTables.HELD_BACK, encodeKey(note));
    transaction.audit(new CopyHeld(note.messageId(), 0, Cause.DROPPED, CopyHeld.NO_PEER));
  }

  private static List<ArrivedNote> readHeldBack(StoreReader store) {
    List<ArrivedNote> notes = new ArrayList<>();
    store.scan(MessageTables.HELD_BACK, (key, row) -> notes.add(ArrivedNote.decode(row)));
    return notes;
  }

  private static byte[] encodeKey(ArrivedNote note) {
    return InboxLog.encodeNoteKey(note.header().stream(), note.header().sequence());
  }

  private static byte[] encodeCursorKey(NoteHeader header) {
    return header.stream().write(new ByteWriter()).toByteArray();
  }
}
