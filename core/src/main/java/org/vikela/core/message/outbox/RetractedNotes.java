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
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The own notes that are retracted, by destination, and the states of their retractions. */
public final class RetractedNotes {
  /** A key is the destination's index and the message id. */
  private static final Table TABLE = new Table(1066, "retracted_note");

  private final Transaction transaction;
  private final OutboxLog log;
  private final FacilityOutbox facilities;
  private final Map<Integer, Set<Long>> idsByDestination = new TreeMap<>();

  RetractedNotes(Transaction transaction, OutboxLog log, FacilityOutbox facilities) {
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
    int destination = entry.destination().index();
    indexNote(destination, entry.messageId());
    byte[] key =
        new ByteWriter().writeVarint(destination).writeLong(entry.messageId()).toByteArray();
    transaction.put(TABLE, key, new byte[0]);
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

  /** Returns the notes to {@code destination} whose retraction is {@code UNDELIVERABLE}. */
  public List<OutboxEntry> listWithLostRetraction(int destination) {
    List<OutboxEntry> entries = new ArrayList<>();
    for (long messageId : idsByDestination.getOrDefault(destination, Set.of())) {
      OutboxEntry entry = log.findEntry(messageId);
      if (entry != null
          && log.hasPresentSenderIndex(messageId)
          && findRetractionState(entry) == OutboxState.UNDELIVERABLE) {
        entries.add(entry);
      }
    }
    return entries;
  }

  private void indexNote(int destination, long messageId) {
    idsByDestination.computeIfAbsent(destination, key -> new TreeSet<>()).add(messageId);
  }
}
