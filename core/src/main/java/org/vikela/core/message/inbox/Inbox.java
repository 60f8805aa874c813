package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.cursor.CursorPublisher;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.note.CancelledRanges;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.HeaderExtension;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.Predecessors;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.StoreReader;

/**
 * Orders arriving notes. Each epoch of a sender has a cursor, which advances in the commit that
 * appends to the log; that makes delivery at most once. A note with a predecessor at or after a
 * cursor is held back, past its own expiry if need be, until its predecessors arrive or have
 * certainly expired. A note that is appended in the commit that receives it needs no token.
 *
 * <p>A member of a facility does not wait for predecessors that another member has provably passed.
 * It appends a body that arrives below the cursor as recovered, unless that position has content or
 * a tombstone.
 *
 * <p>No note waits for a position that its sender has cancelled.
 */
public final class Inbox {
  /** The receipts that this device knows. */
  public interface ReceiptStore {
    /** Adds a note's receipt. It names this device if {@code isHolder}, where that is of use. */
    void issueReceipt(NoteHeader header, byte[] receipt, boolean isHolder);

    boolean hasReceipt(long sealedId);
  }

  private final Kernel kernel;
  private final DeviceClock clock;
  private final Transaction transaction;
  private final Membership membership;
  private final NoteCipher cipher;
  private final InboxLog log;
  private final HeldBackNotes heldBack;
  private final RestoredNotes restored;
  private final CursorPublisher publisher;
  private final ReceiptStore receipts;
  private final PredecessorProofs proofs;
  private final ExpiryCorrections corrections;
  private final ChangeLog changeLog;
  private final StreamAppender appender;
  private final Timers.Timer gapTimer;
  private final Timers.Timer proofTimer;

  /** The senders of the receipts that this step has learned. */
  private final Set<Integer> receiptedSenders = new TreeSet<>();

  private long nextReleaseMicros = Long.MAX_VALUE;
  private @Nullable List<MissingNotes> missingNotes;

  public Inbox(
      Kernel kernel,
      Membership membership,
      NoteCipher cipher,
      CursorPublisher publisher,
      ChangeLog changeLog,
      ReceiptStore receipts) {
    this.membership = membership;
    this.changeLog = changeLog;
    this.kernel = kernel;
    this.cipher = cipher;
    this.publisher = publisher;
    this.receipts = receipts;
    proofs = new PredecessorProofs(membership.getSelf().index(), receipts::hasReceipt);
    clock = kernel.getClock();

    transaction = kernel.getTransaction();
    corrections = new ExpiryCorrections(transaction);
    log = new InboxLog(kernel, membership, changeLog);
    restored = log.getRestoredNotes();
    heldBack = new HeldBackNotes(kernel, membership, restored);
    // Damage of unknown extent can revive the held-back row of a note that has an entry.
    restored.listNotes().stream()
        .filter(note -> log.getRecords().findNote(note.messageId()) != null)
        .forEach(note -> restored.removeNote(note.encodeKey()));
    appender =
        new StreamAppender(kernel, membership.getOwnIndexes(), log, heldBack, this::onNoteAppended);
    proofTimer = kernel.getTimers().createTimer(this::releaseProvenNotes);
    gapTimer = kernel.getTimers().createTimer(this::releaseGaps);
    kernel.addAgeListener(() -> scheduleRelease(0));
    membership.addListener(
        member -> {
          if (member.isFacility() && hasUnreleasedNotes()) {
            scheduleRelease(0);
          }
        });
    if (hasUnreleasedNotes()) {
      kernel.requestAnchors();
      scheduleRelease(0);
    }
  }

  public static List<Long> readHeldBackIds(StoreReader store) {
    return HeldBackNotes.readNotes(store, false).stream()
        .map(ArrivedNote::sealedId)
        .collect(Collectors.toList());
  }

  public InboxLog getLog() {
    return log;
  }

  HeldBackNotes getHeldBackNotes() {
    return heldBack;
  }

  public int getHeldBackCount() {
    return heldBack.getCount();
  }

  public boolean isHeldBack(long sealedId) {
    return heldBack.containsId(sealedId);
  }

  /** Returns the headers of the held-back notes and the {@link RestoredNotes}. */
  public List<NoteHeader> listUnreleasedNotes() {
    List<NoteHeader> headers = new ArrayList<>();
    heldBack.listNotes().forEach(note -> headers.add(note.header()));
    restored.listNotes().forEach(note -> headers.add(note.header()));
    return headers;
  }

  /**
   * Returns, for each epoch of a sender, the notes that routine notes wait for and those that
   * urgent ones do. The result is cached until the inbox changes.
   */
  public List<MissingNotes> listMissing() {
    if (missingNotes == null) {
      missingNotes = new ArrayList<>(heldBack.findMissing(Priority.URGENT, appender::readCursor));
      missingNotes.addAll(heldBack.findMissing(Priority.ROUTINE, appender::readCursor));
    }
    return Collections.unmodifiableList(missingNotes);
  }

  /**
   * Takes the word of {@code sender} that its notes before {@code sealedId} are delivered or
   * expired.
   *
   * @param receipted for a facility's note, the last one that is delivered
   */
  public void acceptOldestPending(int sender, long sealedId, SendOrder receipted) {
    proofs.addOldestPending(sender, sealedId, receipted);
    if (isHeldBack(sealedId) || proofs.hasPlaceholder(sealedId)) {
      releaseGaps();
      onReceiptLearned(sender);
    }
  }

  /** Releases, at the end of the step, the notes that waited for a note of {@code sender}. */
  public void onReceiptLearned(int sender) {
    if (heldBack.getCount() > 0 && receiptedSenders.add(sender)) {
      proofTimer.scheduleAfter(0);
    }
  }

  public NoteCipher getCipher() {
    return cipher;
  }

  public boolean lacksReceiptedNote(NoteHeader header) {
    return appender.lacksReceiptedNote(header);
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
    CancelledRanges cancelled = CancelledRanges.readFrom(sealed.header());
    boolean placeholder = cancelled.containsNote(sealed.header());
    if (!cancelled.ranges().isEmpty() && isAuthentic(sealed, sender)) {
      acceptCancellations(sealed.header().stream(), cancelled);
      if (placeholder) {
        acceptPlaceholder(sealed, age);
      }
    }
    return placeholder || acceptNote(sealed, sender, age, tokenGiver);
  }

  /**
   * Releases the notes of the sender of {@code stream} that waited only for {@code cancelled} ones.
   */
  void acceptCancellations(StreamId stream, CancelledRanges cancelled) {
    if (log.getCancelledNotes().addRanges(cancelled)) {
      releaseNotes(() -> heldBack.listFirstNotes(stream));
    }
  }

  /**
   * A placeholder waits for nothing, so it gets no receipt, which would prove its predecessors
   * shown.
   */
  private void acceptPlaceholder(SealedNote placeholder, Age age) {
    NoteHeader header = placeholder.header();
    long sealedId = placeholder.getMessageId();
    corrections.addPlaceholder(header);
    proofs.addPlaceholder(new ArrivedNote(sealedId, sealedId, header, clock.getAgeMicros(), age));
    releaseNotes(() -> heldBack.listFirstNotes(header.stream()));
  }

  private boolean acceptNote(SealedNote sealed, Member sender, Age age, int tokenGiver) {
    NoteHeader header = sealed.header();
    if (isBelowCursor(header)) {
      acceptBelowCursor(sealed, sender, age);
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

  /** Appends another member's verified note, which proves that its predecessors are resolved. */
  void acceptCopy(CopiedNote copy) {
    NoteHeader header = copy.header();
    acceptCancellations(header.stream(), CancelledRanges.readFrom(header));
    if (!hasEntry(header.getSource(), header.sequence())) {
      appender.appendCopy(copy);
      releaseNotes(() -> heldBack.listFirstNotes(header.stream()));
      return;
    }
    // A carrier may have brought the note since this member asked for it.
    log.getEditor().mergeRecord(copy.record());
    if (copy.record().isNote() && isContentLost(header)) {
      restoreContent(header, copy.getPlaintext(), copy.record().messageId());
    }
  }

  /** Gives the positions of another member's {@code gap} a gap here too. */
  void acceptGap(InboxRecord gap) {
    appender.mergeGap(gap);
  }

  /** Returns whether the note in a position, or its tombstone, has been appended. */
  boolean hasEntry(EpochStream source, long sequence) {
    return log.hasArrived(source, sequence) && !heldBack.getNotes(source).containsKey(sequence);
  }

  boolean isContentLost(NoteHeader header) {
    byte[] receipt = log.findReceipt(header);
    return receipt != null && receipt.length == 0;
  }

  private ArrivedNote describeArrival(SealedNote sealed, NoteEnvelope envelope, Age age) {
    long messageId = Objects.requireNonNullElse(envelope.messageId(), sealed.getMessageId());
    return new ArrivedNote(
        sealed.getMessageId(), messageId, sealed.header(), clock.getAgeMicros(), age);
  }

  private void acceptBelowCursor(SealedNote sealed, Member sender, Age age) {
    NoteHeader header = sealed.header();
    boolean recovered =
        appender.isForFacility(header.stream())
            && !log.hasArrived(header.getSource(), header.sequence());
    NoteCipher.Plaintext plaintext =
        recovered || isContentLost(header) ? cipher.open(sealed, sender) : null;
    if (plaintext != null && recovered) {
      log.saveContent(header, plaintext);
      appender.appendNote(describeArrival(sealed, plaintext.envelope(), age));
      return;
    } else if (plaintext != null) {
      restoreContent(
          header, plaintext, describeArrival(sealed, plaintext.envelope(), age).messageId());
    }
    issueReceipt(header, !log.isDeletedOnlyLocally(sealed.getMessageId()));
  }

  private void restoreContent(NoteHeader header, NoteCipher.Plaintext plaintext, long messageId) {
    log.saveContent(header, plaintext);
    log.getEditor().recordRepair(header.stream().sender(), messageId, plaintext.envelope());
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
    restored.listNotes().forEach(this::releaseRestoredNote);
    releaseNotes(heldBack::listFirstNotes);
  }

  private boolean hasUnreleasedNotes() {
    return heldBack.getCount() > 0 || !restored.isEmpty();
  }

  /**
   * Appends {@code note} as quarantined once it has expired, and peers have had a grace period
   * since the fence to bring another copy. No peer brings a personal note to a later incarnation,
   * so that is appended at once, with no receipt.
   */
  private void releaseRestoredNote(ArrivedNote note) {
    NoteHeader header = note.header();
    long waitMicros =
        Math.max(RestoredNotes.computeRemainingMicros(note, clock), computeWaitMicros(note));
    if (!appender.isForFacility(header.stream())) {
      log.appendMessage(note, false);
    } else if (isFormerMember(header.stream())) {
      restored.eraseNote(note);
    } else if (waitMicros > 0) {
      scheduleRelease(waitMicros);
    } else if (isBelowCursor(header)) {
      appender.appendNote(note);
    } else {
      appendAfterPredecessors(note);
    }
  }

  private boolean isBelowCursor(NoteHeader header) {
    return header.sequence() < appender.readCursor(header.getSource(), header.firstSequence());
  }

  /** A former member's receipt would report a note as delivered that no member has. */
  private boolean isFormerMember(StreamId stream) {
    return membership.findFacility(stream.destination()) != null
        && !membership.isRecipient(membership.getSelf().index(), stream.destination());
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
    if (isFormerMember(source.stream())) {
      new ArrayList<>(notes.values()).forEach(heldBack::discardNote);
      transaction.requireErasure();
    }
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

  /**
   * A receipt or its sender can prove that a note need not wait, although an earlier held-back one
   * has no proof.
   */
  private void releaseProvenNotes() {
    int selfIndex = membership.getSelf().index();
    List<Integer> destinations = new ArrayList<>(List.of(selfIndex));
    membership.listFacilities(selfIndex).forEach(facility -> destinations.add(facility.index()));
    for (int sender : new ArrayList<>(receiptedSenders)) {
      for (int destination : destinations) {
        StreamId stream = new StreamId(sender, 0, destination, 0);
        heldBack
            .listFirstNotes(stream)
            .forEach(first -> releaseAnyNotes(first.header().getSource()));
        releaseNotes(() -> heldBack.listFirstNotes(stream));
      }
    }
    receiptedSenders.clear();
  }

  private void releaseAnyNotes(EpochStream source) {
    for (ArrivedNote note : new ArrayList<>(heldBack.getNotes(source).values())) {
      if (computeWaitMicros(note) <= 0) {
        heldBack.removeNote(note);
        appendAfterPredecessors(note);
      }
    }
  }

  private void scheduleRelease(long waitMicros) {
    nextReleaseMicros = Math.min(nextReleaseMicros, clock.getAgeMicros() + waitMicros);
    gapTimer.scheduleAtAge(nextReleaseMicros);
  }

  /** Returns the time until every missing predecessor of {@code note} has certainly expired. */
  long computeWaitMicros(ArrivedNote note) {
    if (proofs.isOldestPending(note)) {
      return 0;
    }
    SendOrder resolved = proofs.findLastFinished(note);
    long releaseSeconds = 0;
    List<Predecessors> ranges = note.header().listPredecessors();
    for (Predecessors range : ranges) {
      long cursor =
          Math.max(
              appender.readCursor(range.source(), range.firstSequence()),
              resolved.getLastSequenceIn(range) + 1);
      if (cursor > range.lastSequence()) {
        continue;
      }
      // The oldest bounds of a full header also cover the epochs that it omits.
      long expirySeconds =
          ranges.size() >= HeaderExtension.MAX_EARLIER_EPOCHS && range.equals(ranges.get(0))
              ? range.expiries().getExpirySeconds(cursor)
              : corrections.computeExpirySeconds(
                  range, cursor, log.getCancelledNotes().findRanges(range.source()));
      releaseSeconds = Math.max(releaseSeconds, expirySeconds);
    }
    return releaseSeconds * Micros.SECOND - note.getAge(clock).minimumMicros();
  }

  private void appendAfterPredecessors(ArrivedNote note) {
    appender.appendPredecessors(note.header(), proofs.findLastShown(note));
    appender.appendNote(note);
  }

  private void onNoteAppended(ArrivedNote note) {
    StreamId stream = note.header().stream();
    if (appender.isForFacility(stream)) {
      changeLog.markUnreplicated(stream.destination());
    } else {
      publisher.recordDelivery(stream.sender(), note.sealedId());
    }
    issueReceipt(note.header(), true);
  }

  private void issueReceipt(NoteHeader header, boolean isHolder) {
    byte[] receipt = log.findReceipt(header);
    if (receipt != null && receipt.length > 0) {
      receipts.issueReceipt(header, receipt, isHolder);
    }
  }
}
