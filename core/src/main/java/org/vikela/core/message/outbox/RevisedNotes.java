package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.note.Revision;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The own notes that are retracted or that correct others, by destination. */
public final class RevisedNotes {
  /** A key is the destination's index and the message id. A row has a correction's revisions. */
  private static final Table TABLE = new Table(1066, "revised_note");

  private final Transaction transaction;
  private final OutboxLog log;
  private final FacilityOutbox facilities;
  private final Map<Integer, Set<Long>> idsByDestination = new TreeMap<>();

  RevisedNotes(Transaction transaction, OutboxLog log, FacilityOutbox facilities) {
    this.transaction = transaction;
    this.log = log;
    this.facilities = facilities;
    transaction
        .getCommitted()
        .scan(
            TABLE,
            (key, row) -> {
              ByteReader reader = new ByteReader(key);
              indexNote(reader.readBounded(Integer.MAX_VALUE), reader.readLong());
            });
  }

  /** Records that the note with {@code retractionId} retracts that of {@code entry}. */
  public void markRetracted(OutboxEntry entry, long retractionId) {
    log.markRetracted(entry, retractionId);
    if (transaction.get(TABLE, encodeKey(entry)) == null) {
      saveRow(entry, List.of());
    }
  }

  /** Records which notes with its destination the new {@code entry} corrects, and returns it. */
  OutboxEntry recordCorrection(OutboxEntry entry, List<Long> correctedIds) {
    List<Revision> revisions = new ArrayList<>();
    for (long id : correctedIds) {
      OutboxEntry corrected = log.findEntry(id);
      if (corrected != null && corrected.destination().index() == entry.destination().index()) {
        revisions.add(new Revision(id, entry.messageId(), false));
      }
    }
    if (!revisions.isEmpty()) {
      saveRow(entry, revisions);
    }
    return entry;
  }

  /** Returns whether {@code entry} retracts or corrects another note. */
  public boolean isRevising(OutboxEntry entry) {
    return idsByDestination.containsKey(entry.destination().index())
        && (!readCorrections(entry).isEmpty() || log.isRetraction(entry.messageId()));
  }

  /**
   * Returns the state of the retraction of {@code entry}, or of that retraction's last resend. One
   * that the destination may have lost is {@code UNDELIVERABLE}.
   */
  public @Nullable OutboxState findRetractionState(OutboxEntry entry) {
    OutboxState state = null;
    for (Long nextId = entry.retractionId(); nextId != null && state != OutboxState.DELIVERED; ) {
      OutboxEntry retraction = log.findEntry(nextId);
      nextId = retraction == null ? null : retraction.resentAs();
      state =
          retraction == null || facilities.mayBeLost(retraction)
              ? OutboxState.UNDELIVERABLE
              : retraction.state();
    }
    return state;
  }

  public Set<Integer> getDestinations() {
    return idsByDestination.keySet();
  }

  /** Returns the revisions that are undeliverable, or that {@code destination} may have lost. */
  public List<Revision> listLostRevisions(int destination) {
    List<Revision> revisions = new ArrayList<>();
    for (long messageId : idsByDestination.getOrDefault(destination, Set.of())) {
      OutboxEntry entry = log.findEntry(messageId);
      if (entry == null || !log.hasPresentSenderIndex(messageId)) {
        continue;
      }
      Long retractionId = entry.retractionId();
      if (retractionId != null && findRetractionState(entry) == OutboxState.UNDELIVERABLE) {
        revisions.add(new Revision(messageId, retractionId, true));
      }
      if (entry.state() == OutboxState.UNDELIVERABLE || facilities.mayBeLost(entry)) {
        revisions.addAll(readCorrections(entry));
      }
    }
    return revisions;
  }

  private List<Revision> readCorrections(OutboxEntry entry) {
    byte[] row = transaction.get(TABLE, encodeKey(entry));
    return row == null ? List.of() : Revision.readAll(new ByteReader(row));
  }

  private void saveRow(OutboxEntry entry, List<Revision> corrections) {
    indexNote(entry.destination().index(), entry.messageId());
    transaction.put(TABLE, encodeKey(entry), Revision.encodeAll(corrections));
  }

  private static byte[] encodeKey(OutboxEntry entry) {
    return new ByteWriter()
        .writeVarint(entry.destination().index())
        .writeLong(entry.messageId())
        .toByteArray();
  }

  private void indexNote(int destination, long messageId) {
    idsByDestination.computeIfAbsent(destination, key -> new TreeSet<>()).add(messageId);
  }
}
