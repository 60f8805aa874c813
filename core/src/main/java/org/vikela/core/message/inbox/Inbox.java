package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.cursor.CursorPublisher;
import org.vikela.core.message.cursor.RecencyMaps;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.HeaderExtension;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.Predecessors;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.wire.ByteReader;

/**
 * Orders arriving notes. Each epoch of a sender has a cursor, which advances in the commit that
 * appends to the log; that makes delivery at most once. A note with a predecessor at or after a
 * cursor is held back, past its own expiry if need be, until its predecessors arrive or have
 * certainly expired. A note that is appended in the commit that receives it needs no token.
 */
public final class Inbox {
  /** Receives the receipt of each note that is in the inbox. */
  @FunctionalInterface
  public interface ReceiptListener {
    void onReceiptIssued(NoteHeader header, byte[] receipt);
  }

  private static final int MAX_OLDEST_PENDING_IDS = 64;

  private final Kernel kernel;
  private final DeviceClock clock;
  private final Transaction transaction;
  private final NoteCipher cipher;
  private final InboxLog log;
  private final HeldBackNotes heldBack;
  private final CursorPublisher publisher;
  private final ReceiptListener receiptListener;
  private final Timers.Timer gapTimer;

  /** The sealed id of the note that each recent sender has named as its oldest pending one. */
  private final Map<Integer, Long> oldestPendingIds = new LinkedHashMap<>();

  private long nextReleaseMicros = Long.MAX_VALUE;
  private @Nullable List<MissingNotes> missingNotes;

  public Inbox(
      Kernel kernel,
      Membership membership,
      NoteCipher cipher,
      CursorPublisher publisher,
      ReceiptListener receiptListener) {
    this.kernel = kernel;
    this.cipher = cipher;
    this.publisher = publisher;
    this.receiptListener = receiptListener;
    clock = kernel.getClock();

    transaction = kernel.getTransaction();
    log = new InboxLog(kernel, membership);
    heldBack = new HeldBackNotes(kernel);
    if (transaction.getLostRows().affectsAny(MessageTables.INBOUND_STREAM)) {
      log.scanRows(
          row ->
              writeCursor(
                  row.source(), Math.max(readCursor(row.source(), 0), row.lastSequence() + 1)));
    }
    gapTimer = kernel.getTimers().createTimer(this::releaseGaps);
    kernel.addAgeListener(() -> scheduleRelease(0));
    if (heldBack.getCount() > 0) {
      kernel.requestAnchors();
      scheduleRelease(0);
    }
  }

  public static List<Long> readHeldBackIds(StoreReader store) {
    return HeldBackNotes.readNotes(store).stream()
        .map(ArrivedNote::sealedId)
        .collect(Collectors.toList());
  }

  public InboxLog getLog() {
    return log;
  }

  public int getHeldBackCount() {
    return heldBack.getCount();
  }

  public boolean isHeldBack(long sealedId) {
    return heldBack.containsId(sealedId);
  }

  /** Returns the headers of the held-back notes, grouped by sender. */
  public List<NoteHeader> listHeldBack() {
    return heldBack.listNotes().stream().map(ArrivedNote::header).collect(Collectors.toList());
  }

  /**
   * Returns, for each epoch of a sender, the notes that routine notes wait for and those that
   * urgent ones do. The result is cached until the inbox changes.
   */
  public List<MissingNotes> listMissing() {
    if (missingNotes == null) {
      missingNotes = new ArrayList<>(findMissing(Priority.URGENT));
      missingNotes.addAll(findMissing(Priority.ROUTINE));
    }
    return Collections.unmodifiableList(missingNotes);
  }

  /**
   * Takes the word of {@code sender} that its notes before {@code sealedId} are delivered or
   * expired.
   */
  public void acceptOldestPending(int sender, long sealedId) {
    RecencyMaps.putNewest(oldestPendingIds, sender, sealedId, MAX_OLDEST_PENDING_IDS);
    if (isHeldBack(sealedId)) {
      releaseGaps();
    }
  }

  /** Returns whether {@code sender} sealed {@code note} for this handset. */
  public boolean isAuthentic(SealedNote note, Member sender) {
    return cipher.open(note, sender) != null;
  }

  /**
   * Appends or holds back a note for this incarnation. A repeated note has its receipt issued
   * again; a forged one, or one whose gap was released, is ignored.
   *
   * @param tokenGiver the peer that debited a token for this transfer, or {@code NO_PEER}
   * @return false if the note must be held back and there is no token or no room for that
   */
  public boolean accept(SealedNote sealed, Member sender, Age age, int tokenGiver) {
    NoteHeader header = sealed.header();
    if (header.sequence() < readCursor(header.getSource(), header.firstSequence())) {
      acceptRepeat(sealed, sender);
      return true;
    }
    ArrivedNote held = heldBack.getNotes(header.getSource()).get(header.sequence());
    if (held != null) {
      // This device may have missed an outage that the giver has counted.
      if (held.sealedId() == sealed.getMessageId()
          && age.minimumMicros() > held.getAge(clock).minimumMicros()) {
        renewAge(held, age);
      }
      return true;
    }
    NoteCipher.Plaintext plaintext = cipher.open(sealed, sender);
    if (plaintext == null) {
      return true;
    }
    ArrivedNote note = describeArrival(sealed, plaintext.envelope(), age);
    if (computeWaitMicros(note) <= 0) {
      log.saveContent(header, plaintext);
      appendAfterPredecessors(note);
    } else if (tokenGiver != NoteEvent.CopyHeld.NO_PEER
        && heldBack.hasRoomFor(header.getSource())) {
      log.saveContent(header, plaintext);
      heldBack.saveNote(note);
      kernel.requestAnchors();
      transaction.audit(
          new NoteEvent.CopyHeld(
              note.sealedId(), 1, NoteEvent.CopyHeld.Cause.RECEIVED, tokenGiver));
    } else {
      return false;
    }
    releaseNotes(() -> heldBack.listFirstNotes(header.stream()));
    return true;
  }

  private ArrivedNote describeArrival(SealedNote sealed, NoteEnvelope envelope, Age age) {
    Long messageId = envelope.messageId();
    NoteContent content = envelope.content();
    return new ArrivedNote(
        sealed.getMessageId(),
        messageId == null ? sealed.getMessageId() : messageId,
        sealed.header(),
        clock.getAgeMicros(),
        age,
        content == null ? 0 : NoteEvent.computeBodyDigest(content.body()));
  }

  private void acceptRepeat(SealedNote sealed, Member sender) {
    byte[] receipt = log.findReceipt(sealed.header());
    NoteCipher.Plaintext replacement =
        receipt != null && receipt.length == 0 ? cipher.open(sealed, sender) : null;
    if (replacement != null) {
      log.saveContent(sealed.header(), replacement);
    }
    issueReceipt(sealed.header());
  }

  private void renewAge(ArrivedNote held, Age age) {
    ArrivedNote renewed = held.withAge(age, clock.getAgeMicros());
    if (computeWaitMicros(renewed) <= 0) {
      heldBack.removeNote(held);
      appendAfterPredecessors(renewed);
    } else {
      heldBack.saveNote(renewed);
    }
    releaseNotes(() -> heldBack.listFirstNotes(held.header().stream()));
  }

  private void releaseGaps() {
    nextReleaseMicros = Long.MAX_VALUE;
    releaseNotes(heldBack::listFirstNotes);
  }

  /** Appends each of {@code firstNotes} that need not wait, until all of them must. */
  private void releaseNotes(Supplier<List<ArrivedNote>> firstNotes) {
    missingNotes = null;
    long previousCount;
    do {
      previousCount = log.getEntryCount();
      firstNotes.get().forEach(first -> releaseSource(first.header().getSource()));
    } while (log.getEntryCount() > previousCount);
  }

  private void releaseSource(EpochStream source) {
    NavigableMap<Long, ArrivedNote> notes = heldBack.getNotes(source);
    while (!notes.isEmpty()) {
      ArrivedNote note = notes.firstEntry().getValue();
      long waitMicros = computeWaitMicros(note);
      if (waitMicros > 0) {
        scheduleRelease(waitMicros);
        return;
      }
      heldBack.removeNote(note);
      appendAfterPredecessors(note);
    }
  }

  private void scheduleRelease(long waitMicros) {
    nextReleaseMicros = Math.min(nextReleaseMicros, clock.getAgeMicros() + waitMicros);
    gapTimer.scheduleAtAge(nextReleaseMicros);
  }

  /** Returns the time until every missing predecessor of {@code note} has certainly expired. */
  private long computeWaitMicros(ArrivedNote note) {
    if (Objects.equals(oldestPendingIds.get(note.header().stream().sender()), note.sealedId())) {
      return 0;
    }
    long releaseSeconds = 0;
    for (Predecessors range : note.header().listPredecessors()) {
      long cursor = readCursor(range.source(), range.firstSequence());
      if (cursor <= range.lastSequence()) {
        releaseSeconds = Math.max(releaseSeconds, range.expiries().getExpirySeconds(cursor));
      }
    }
    return releaseSeconds * Micros.SECOND - note.getAge(clock).minimumMicros();
  }

  /**
   * A note that need not wait proves the same for its predecessors, whatever their own bounds say.
   */
  private void appendAfterPredecessors(ArrivedNote note) {
    long lastSeparateIndex = log.getEntryCount() + InboxEntry.MAX_SEPARATE_GAPS;
    List<Predecessors> ranges = note.header().listPredecessors();
    if (ranges.size() >= HeaderExtension.MAX_EARLIER_EPOCHS) {
      appendUnlistedGap(ranges.get(0));
    }
    for (Predecessors range : ranges) {
      for (ArrivedNote held :
          new ArrayList<>(
              heldBack.getNotes(range.source()).headMap(range.lastSequence(), true).values())) {
        appendGaps(range, held.header().sequence() - 1, lastSeparateIndex++);
        heldBack.removeNote(held);
        appendNote(held);
      }
      appendGaps(range, range.lastSequence(), lastSeparateIndex);
    }
    appendNote(note);
  }

  /**
   * Appends one gap for the epochs before {@code oldest} that a full header omits. Sequences
   * continue across epochs, so the log shows where they begin, unless an earlier incarnation had
   * the stream.
   */
  private void appendUnlistedGap(Predecessors oldest) {
    StreamId stream = oldest.source().stream();
    if (readCursor(oldest.source(), 0) > 0
        || heldBack.listFirstNotes(stream).stream()
            .anyMatch(held -> held.header().sequence() < oldest.firstSequence())) {
      return;
    }
    long firstMissing = log.findLastSequence(stream) + 1;
    if (firstMissing < oldest.firstSequence()
        && (firstMissing > 1 || kernel.getIncarnation() == 1)) {
      log.appendGap(oldest.source(), firstMissing, oldest.firstSequence() - 1);
    }
  }

  /** Appends a gap for each note, or one for all if they would pass {@code lastSeparateIndex}. */
  private void appendGaps(Predecessors range, long lastSequence, long lastSeparateIndex) {
    long cursor = readCursor(range.source(), range.firstSequence());
    long missingCount = lastSequence + 1 - cursor;
    if (missingCount <= 0) {
      return;
    }
    long width = log.getEntryCount() + missingCount > lastSeparateIndex ? missingCount : 1;
    for (long sequence = cursor; sequence <= lastSequence; sequence += width) {
      log.appendGap(range.source(), sequence, sequence + width - 1);
    }
    writeCursor(range.source(), lastSequence + 1);
  }

  private void appendNote(ArrivedNote note) {
    NoteHeader header = note.header();
    log.appendMessage(note);
    publisher.recordDelivery(header.stream().sender(), note.sealedId());
    writeCursor(header.getSource(), header.sequence() + 1);
    issueReceipt(header);
  }

  private void issueReceipt(NoteHeader header) {
    byte[] receipt = log.findReceipt(header);
    if (receipt != null && receipt.length > 0) {
      receiptListener.onReceiptIssued(header, receipt);
    }
  }

  private Collection<MissingNotes> findMissing(Priority priority) {
    Map<EpochStream, ArrivedNote> lastNotes = new TreeMap<>();
    for (ArrivedNote note : heldBack.listNotes()) {
      if (note.header().priority() == priority) {
        lastNotes.put(note.header().getSource(), note);
      }
    }
    Map<EpochStream, MissingNotes> missing = new TreeMap<>();
    for (ArrivedNote note : lastNotes.values()) {
      for (Predecessors range : note.header().listPredecessors()) {
        long cursor = readCursor(range.source(), range.firstSequence());
        long lastSequence = range.lastSequence();
        while (heldBack.getNotes(range.source()).containsKey(lastSequence)) {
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

  private long readCursor(EpochStream source, long firstSequence) {
    byte[] row = transaction.get(MessageTables.INBOUND_STREAM, source.encodeKey());
    return row == null ? firstSequence : new ByteReader(row).readLong();
  }

  private void writeCursor(EpochStream source, long nextSequence) {
    transaction.put(
        MessageTables.INBOUND_STREAM, source.encodeKey(), MessageTables.encodeKey(nextSequence));
  }
}
