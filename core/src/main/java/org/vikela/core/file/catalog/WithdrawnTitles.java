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
import org.vikela.core.identity.CatalogCut;
import org.vikela.core.identity.Member;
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

  /** The fingerprint of a listing that has ended with no statement of its own. */
  private static final long NO_FINGERPRINT = 0;

  /** A fingerprint is a varint of 6 bytes. */
  private static final int FINGERPRINT_BITS = 42;

  /**
   * The title's count of retractions, and the handset that ended it. {@code replaced} is stored as
   * the lowest bit of the count.
   *
   * @param fingerprint of the retraction's {@link HashedEntry#getHash}, or {@link #NO_FINGERPRINT}
   */
  private record Entry(
      long retractionCount,
      boolean replaced,
      int signerIndex,
      long signerGeneration,
      long fingerprint) {}

  private final Kernel kernel;
  private final Suspensions suspensions;
  private final Function<Title, @Nullable Listing> withdrawalFinder;
  private final Map<Integer, Entry> entriesByKey = new LinkedHashMap<>();
  private final Set<Title> retractedTitles = new LinkedHashSet<>();

  /** Includes the titles that have left the record for lack of space. */
  private final Map<Title, Entry> recordedTitles = new HashMap<>();

  private final Map<Integer, Entry> unrecordedAlerts = new LinkedHashMap<>();

  /** By {@link Listing#getStatementKey} of each retraction. */
  private final Map<Long, Long> fingerprintsByStatement = new HashMap<>();

  private boolean saved = true;

  WithdrawnTitles(
      Kernel kernel, Suspensions suspensions, Function<Title, @Nullable Listing> withdrawalFinder) {
    this.kernel = kernel;
    this.suspensions = suspensions;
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
        && entry.retractionCount() > countRetractions(title, entry)
        && (entry.replaced() ? title.isLive() : withdrawalFinder.apply(title) == null)
        && isInForce(entry);
  }

  /**
   * The entry of a replaced title may name the withdrawal of a later version. While that is in the
   * catalog, the title's own retractions that a cut has suspended since are not forgotten.
   */
  private long countRetractions(Title title, Entry entry) {
    long suspendedCount = suspensions.countRetractions(title.getId());
    return title.getRetractionCount()
        + (suspendedCount > 0 && fingerprintsByStatement.containsValue(entry.fingerprint())
            ? suspendedCount
            : 0);
  }

  /** This handset's publisher overrides a retraction that may have been lost with the store. */
  void onTitleReinstated(Title title) {
    entriesByKey.remove((int) title.getKey());
    saved = false;
  }

  /** The next load records {@code title} again if it has ended in a scope that remains. */
  void removeTitle(Title title) {
    retractedTitles.remove(title);
    onTitleReinstated(title);
  }

  boolean wasAlertWithdrawn(long alertId) {
    Entry entry = entriesByKey.get((int) alertId);
    return entry != null && isInForce(entry);
  }

  void onAlertWithdrawn(long alertId, LogId signer, long entryHash) {
    unrecordedAlerts.put((int) alertId, createEntry(1, false, signer, toFingerprint(entryHash)));
    saved = false;
  }

  void onListingRetracted(Listing retraction, long entryHash) {
    fingerprintsByStatement.put(retraction.getStatementKey(), toFingerprint(entryHash));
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

  private static long toFingerprint(long entryHash) {
    return entryHash >>> (Long.SIZE - FINGERPRINT_BITS);
  }

  private static Entry createEntry(
      long retractionCount, boolean replaced, LogId signer, long fingerprint) {
    return new Entry(
        retractionCount,
        replaced,
        signer.publisherIndex(),
        Member.getGenerationOf(signer.incarnation()),
        fingerprint);
  }

  /** Returns false if the signer's cut suspends the retraction. */
  private boolean isInForce(Entry entry) {
    CatalogCut cut =
        suspensions.getCut(new LogId.Handset(entry.signerIndex(), entry.signerGeneration()));
    return cut.keepsAllEntries()
        || cut.entryHashes().stream().anyMatch(hash -> toFingerprint(hash) == entry.fingerprint());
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
            fingerprintsByStatement.getOrDefault(end.getStatementKey(), NO_FINGERPRINT));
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
        .writeVarint(entry.fingerprint());
  }
}
