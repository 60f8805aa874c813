package org.vikela.core.message.buffer;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.CounterRecord;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Proves, from the commit counter, that an own note has not given away its last spare token since a
 * restored store was written. That token was lost with the newer store, so keeping it duplicates
 * none (journal/bugs/one-token-note-blocks-urgent-note.md).
 */
final class SpareTokenRecord {
  private static final int BUCKET_BITS = 7;
  private static final int MAX_LOADS = 64;
  private static final int COMMIT_NUMBER_BYTES = 5;
  private static final long FIBONACCI_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** A load of the device's state, and the last commit that the counter had before it. */
  private record Load(long epoch, long previousCommitNumber) {}

  private final Kernel kernel;
  private final Runnable writer = this::saveRecord;

  /** For each bucket of notes, the latest commit in which one lost its last spare token. */
  private final long[] debitCommitNumbers = new long[1 << BUCKET_BITS];

  /** Oldest first. */
  private final List<Load> loads = new ArrayList<>();

  /** The last commit of the loaded store, or -1 unless the counter has seen all later ones. */
  private final long provenCommitNumber;

  SpareTokenRecord(Kernel kernel) {
    this.kernel = kernel;
    ByteReader reader = new ByteReader(kernel.readCounterRecord(CounterRecord.SPARE_TOKENS));
    for (int bucket = 0; bucket < debitCommitNumbers.length && reader.hasRemaining(); bucket++) {
      debitCommitNumbers[bucket] = reader.readFixed(COMMIT_NUMBER_BYTES);
    }
    while (reader.hasRemaining()) {
      loads.add(new Load(reader.readFixed(Epochs.BYTES), reader.readFixed(COMMIT_NUMBER_BYTES)));
    }
    loads.add(new Load(kernel.getEpoch(), Math.max(0, kernel.getPreviousCommitNumber())));
    provenCommitNumber = findProvenCommitNumber();
    if (loads.size() > MAX_LOADS) {
      loads.remove(0);
    }
    kernel.getTransaction().runBeforeNextCommit(writer);
  }

  /**
   * Returns whether no commit after the loaded store's took the last spare token of {@code note}.
   */
  boolean isUnspent(Copy note) {
    return debitCommitNumbers[getBucket(note)] <= provenCommitNumber;
  }

  /** Records, ahead of the next commit, that it takes the last spare token of {@code note}. */
  void recordDebit(Copy note) {
    debitCommitNumbers[getBucket(note)] = kernel.getCommitNumber() + 1;
    kernel.getTransaction().runBeforeNextCommit(writer);
  }

  /** A counter that was itself restored lacks the store's epoch, or that epoch's later commits. */
  private long findProvenCommitNumber() {
    Transaction transaction = kernel.getTransaction();
    long storedNumber = Kernel.readCommitNumber(transaction.getCommitted());
    for (int index = 1; index < loads.size(); index++) {
      if (loads.get(index - 1).epoch == kernel.getCommittedEpoch()
          && storedNumber <= loads.get(index).previousCommitNumber
          && !transaction.getLostRows().hasUnknownRows()) {
        return storedNumber;
      }
    }
    return -1;
  }

  /** All sealed forms of a note have one stamp, and share their tokens. */
  private static int getBucket(Copy note) {
    return (int) ((note.getStampMicros() * FIBONACCI_MULTIPLIER) >>> (Long.SIZE - BUCKET_BITS));
  }

  private void saveRecord() {
    ByteWriter record = new ByteWriter();
    for (long commitNumber : debitCommitNumbers) {
      record.writeFixed(commitNumber, COMMIT_NUMBER_BYTES);
    }
    for (Load load : loads) {
      record
          .writeFixed(load.epoch, Epochs.BYTES)
          .writeFixed(load.previousCommitNumber, COMMIT_NUMBER_BYTES);
    }
    kernel.writeCounterRecord(CounterRecord.SPARE_TOKENS, record.toByteArray());
  }
}
