package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.WithdrawalTimes;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.CounterRecord;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Names the latest withdrawn or replaced titles, and withdrawn alerts, in the commit counter, so
 * that a restored device knows which withdrawals it has forgotten. For each title, oldest first,
 * the record has 4 bytes of its key and the varints of an {@link Entry}. The key of an alert is its
 * id.
 */
final class WithdrawnTitles {
  private static final int MAX_RECORD_BYTES = 960;

  /** The release date of a listing that has ended with no statement of its own. */
  private static final long NO_DATE = 0;

  /**
   * The title's count of retractions, and the handset that ended it. {@code replaced} is stored as
   * the lowest bit of the count.
   *
   * @param releaseMillis the date at which the retraction left its signer, or {@link #NO_DATE}
   */
  private record Entry(
      long retractionCount,
      boolean replaced,
      int signerIndex,
      long signerGeneration,
      long releaseMillis) {}

  private final Kernel kernel;
  private final Membership membership;
  private final Function<Title, @Nullable Listing> withdrawalFinder;
  private final Map<Integer, Entry> entriesByKey = new LinkedHashMap<>();
  private final Set<Title> retractedTitles = new LinkedHashSet<>();

  /** Includes the titles that have left the record for lack of space. */
  private final Map<Title, Entry> recordedTitles = new HashMap<>();

  private final Map<Integer, Entry> unrecordedAlerts = new LinkedHashMap<>();

  /** By {@link Listing#getStatementKey} of each retraction. */
  private final Map<Long, Long> releaseMillisByStatement = new HashMap<>();

  private boolean saved = true;

  WithdrawnTitles(
      Kernel kernel, Membership membership, Function<Title, @Nullable Listing> withdrawalFinder) {
    this.kernel = kernel;
    this.membership = membership;
    this.withdrawalFinder = withdrawalFinder;
    ByteReader record = new ByteReader(kernel.readCounterRecord(CounterRecord.WITHDRAWN_TITLES));
    while (record.hasRemaining()) {
      int key = record.readInt();
      long countCode = record.readVarint();
      entriesByKey.put(
          key,
          new Entry(
              countCode >> 1,
              (countCode & 1) != 0,
              record.readBounded(Member.MAX_VERSION),
              record.readVarint(),
              record.readVarint()));
    }
  }

  boolean isWithdrawalForgotten(Title title) {
    Entry entry = entriesByKey.get((int) title.getKey());
    return entry != null
        && entry.retractionCount() > title.getRetractionCount()
        && (entry.replaced() ? title.isLive() : withdrawalFinder.apply(title) == null)
        && isInForce(entry);
  }

  /** This handset's publisher overrides a retraction that may have been lost with the store. */
  void onTitleReinstated(Title title) {
    entriesByKey.remove((int) title.getKey());
    saved = false;
  }

  boolean wasAlertWithdrawn(long alertId) {
    Entry entry = entriesByKey.get((int) alertId);
    return entry != null && isInForce(entry);
  }

  void onAlertWithdrawn(long alertId, LogId signer, long releaseMillis) {
    unrecordedAlerts.put((int) alertId, createEntry(1, false, signer, clampDate(releaseMillis)));
    saved = false;
  }

  void onListingRetracted(Listing retraction, long releaseMillis) {
    releaseMillisByStatement.put(retraction.getStatementKey(), clampDate(releaseMillis));
  }

  /**
   * Removes the retractions that left {@code signer} at {@code releaseMillis}, after its cutoff.
   */
  void onEntryDiscarded(LogId signer, long releaseMillis) {
    entriesByKey
        .values()
        .removeIf(
            entry ->
                entry.equals(
                    createEntry(
                        entry.retractionCount(),
                        entry.replaced(),
                        signer,
                        clampDate(releaseMillis))));
    saved = false;
  }

  void onTitleChanged(Title title) {
    if (title.hasRetractions()) {
      retractedTitles.add(title);
      saved = false;
    }
  }

  /** The stored withdrawals that the record lacks count as older than those in it. */
  void finishLoad() {
    Set<Integer> recordedKeys = new LinkedHashSet<>(entriesByKey.keySet());
    updateEntries();
    for (int key : recordedKeys) {
      Entry entry = entriesByKey.remove(key);
      if (entry != null) {
        entriesByKey.put(key, entry);
      }
    }
  }

  /** Replaces the record. Every applied entry must be committed, or exist on a peer. */
  void saveRecord() {
    if (saved) {
      return;
    }
    updateEntries();
    int excessBytes = -MAX_RECORD_BYTES;
    for (int key : entriesByKey.keySet()) {
      excessBytes += writeEntry(key, new ByteWriter()).size();
    }
    List<Integer> evictionOrder = new ArrayList<>(entriesByKey.keySet());
    // Replacements are frequent, and must not evict a withdrawal.
    evictionOrder.sort(
        Comparator.comparing(key -> !Objects.requireNonNull(entriesByKey.get(key)).replaced()));
    for (int key : evictionOrder) {
      if (excessBytes > 0) {
        excessBytes -= writeEntry(key, new ByteWriter()).size();
        entriesByKey.remove(key);
      }
    }
    ByteWriter record = new ByteWriter();
    entriesByKey.keySet().forEach(key -> writeEntry(key, record));
    if (!Arrays.equals(
        record.toByteArray(), kernel.readCounterRecord(CounterRecord.WITHDRAWN_TITLES))) {
      kernel.writeCounterRecord(CounterRecord.WITHDRAWN_TITLES, record.toByteArray());
    }
    saved = true;
  }

  private static long clampDate(long releaseMillis) {
    return Math.max(NO_DATE + 1, releaseMillis);
  }

  private static Entry createEntry(
      long retractionCount, boolean replaced, LogId signer, long releaseMillis) {
    return new Entry(
        retractionCount,
        replaced,
        signer.publisherIndex(),
        Member.getGenerationOf(signer.incarnation()),
        releaseMillis);
  }

  /** Peers discard a retraction that left its signer after that was revoked or replaced. */
  private boolean isInForce(Entry entry) {
    WithdrawalTimes.Cutoff cutoff =
        PublisherCutoffs.findEarliestCutoff(
            membership,
            entry.signerIndex(),
            Member.getFirstIncarnationOf((int) entry.signerGeneration()));
    return cutoff == null
        || (entry.releaseMillis() != NO_DATE && entry.releaseMillis() <= cutoff.wallMillis());
  }

  private void updateEntries() {
    entriesByKey.putAll(unrecordedAlerts);
    unrecordedAlerts.clear();
    retractedTitles.forEach(this::updateEntry);
  }

  private void updateEntry(Title title) {
    int key = (int) title.getKey();
    if (isWithdrawalForgotten(title)) {
      recordedTitles.remove(title);
      return;
    }
    Listing withdrawal = withdrawalFinder.apply(title);
    Listing end = withdrawal != null ? withdrawal : title.getMainListing();
    if (!end.isRetracted()) {
      recordedTitles.remove(title);
      entriesByKey.remove(key);
      return;
    }
    Entry entry =
        createEntry(
            title.getRetractionCount(),
            withdrawal == null,
            end.signer(),
            releaseMillisByStatement.getOrDefault(end.getStatementKey(), NO_DATE));
    if (!entry.equals(recordedTitles.put(title, entry))) {
      entriesByKey.remove(key);
      entriesByKey.put(key, entry);
    }
  }

  private ByteWriter writeEntry(int key, ByteWriter record) {
    Entry entry = Objects.requireNonNull(entriesByKey.get(key));
    return record
        .writeInt(key)
        .writeVarint(2 * entry.retractionCount() + (entry.replaced() ? 1 : 0))
        .writeVarint(entry.signerIndex())
        .writeVarint(entry.signerGeneration())
        .writeVarint(entry.releaseMillis());
  }
}
