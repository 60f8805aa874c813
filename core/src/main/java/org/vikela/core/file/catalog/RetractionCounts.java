package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.vikela.core.identity.Scope;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.CounterRecord;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Counts the catalog's withdrawals and replacements in the commit counter, so that a restored
 * device knows that it has forgotten some. Titles are hashed into buckets, so that the retraction
 * of another title seldom passes for a forgotten one. The record is a varint for each bucket.
 */
final class RetractionCounts {
  private static final int BUCKET_COUNT = 64;

  private final Kernel kernel;
  private final int[] counts = new int[BUCKET_COUNT];

  /** The retractions that apply only through a {@link RetractionCopy}, by statement key. */
  private final Map<Long, Listing> copiedByKey = new HashMap<>();

  private boolean saved;

  RetractionCounts(Kernel kernel) {
    this.kernel = kernel;
  }

  void addRetractions(Title title, int count) {
    addRetractions(title.getKey(), count);
  }

  /**
   * Cancels the count of a retraction that a copy has added to its title. Whether a copy applies
   * depends on other entries, so counting it would let a cut lower the counts.
   */
  void excludeCopy(Listing copied) {
    copiedByKey.put(copied.getStatementKey(), copied);
    addRetractions(copied.getId().word0(), -1);
  }

  /** Counts {@code original} if its copy was applied first, as its title then gains none. */
  void includeOriginal(Listing original) {
    if (copiedByKey.remove(original.getStatementKey()) != null) {
      addRetractions(original.getId().word0(), 1);
    }
  }

  /** Undoes {@link #excludeCopy} before all retractions of {@code scope} are subtracted. */
  void includeCopies(Scope scope) {
    new ArrayList<>(copiedByKey.values())
        .stream().filter(copied -> copied.getScope().equals(scope)).forEach(this::includeOriginal);
  }

  /** Counts a suspended retraction too, so that a cut makes none look forgotten. */
  void addSuspended(HashedEntry suspended) {
    countSuspended(suspended, 1);
  }

  void removeSuspended(HashedEntry suspended) {
    countSuspended(suspended, -1);
  }

  private void countSuspended(HashedEntry suspended, int count) {
    if (suspended.entry().statement() instanceof TitleStatement statement
        && (statement.ttlMicros() == 0 || statement.replacedBy() != null)) {
      addRetractions(statement.descriptor().id().word0(), count);
    }
  }

  private void addRetractions(long titleKey, int count) {
    counts[(int) titleKey & (BUCKET_COUNT - 1)] += count;
    saved &= count == 0;
  }

  /** Returns whether the catalog lacks a retraction that this handset once had. */
  boolean isAnyForgotten() {
    ByteReader record = new ByteReader(kernel.readCounterRecord(CounterRecord.TITLE_RETRACTIONS));
    for (int count : counts) {
      if (record.hasRemaining() && record.readVarint() > count) {
        return true;
      }
    }
    return false;
  }

  /** Replaces the record. Every counted entry must be committed, or exist on a peer. */
  void saveCounts() {
    if (saved) {
      return;
    }
    ByteWriter record = new ByteWriter();
    if (Arrays.stream(counts).anyMatch(count -> count > 0)) {
      Arrays.stream(counts).forEach(record::writeVarint);
    }
    if (!Arrays.equals(
        record.toByteArray(), kernel.readCounterRecord(CounterRecord.TITLE_RETRACTIONS))) {
      kernel.writeCounterRecord(CounterRecord.TITLE_RETRACTIONS, record.toByteArray());
    }
    saved = true;
  }
}
