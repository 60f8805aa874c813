package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.CounterRecord;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Names the latest withdrawn titles and alerts in the commit counter, so that a restored device
 * knows which withdrawals it has forgotten. For each title, oldest first, the record has 4 bytes of
 * its key and the varints of an {@link Entry}. The key of an alert is its id.
 */
final class WithdrawnTitles {
  private static final int MAX_RECORD_BYTES = 512;

  /** The title's count of retractions, and the handset that withdrew it. */
  private record Entry(long retractionCount, int signerIndex, long signerGeneration) {}

  private final Kernel kernel;
  private final Roster roster;
  private final Function<Title, @Nullable Listing> withdrawalFinder;
  private final Map<Integer, Entry> entriesByKey = new LinkedHashMap<>();
  private final Set<Title> retractedTitles = new LinkedHashSet<>();

  /** Includes the titles that have left the record for lack of space. */
  private final Set<Title> recordedTitles = new HashSet<>();

  private final Map<Integer, Entry> unrecordedAlerts = new LinkedHashMap<>();
  private boolean saved = true;

  WithdrawnTitles(
      Kernel kernel, Roster roster, Function<Title, @Nullable Listing> withdrawalFinder) {
    this.kernel = kernel;
    this.roster = roster;
    this.withdrawalFinder = withdrawalFinder;
    ByteReader record = new ByteReader(kernel.readCounterRecord(CounterRecord.WITHDRAWN_TITLES));
    while (record.hasRemaining()) {
      entriesByKey.put(
          record.readInt(),
          new Entry(
              record.readVarint(), record.readBounded(Member.MAX_VERSION), record.readVarint()));
    }
  }

  boolean isWithdrawalForgotten(Title title) {
    Entry entry = entriesByKey.get((int) title.getKey());
    return entry != null
        && entry.retractionCount() > title.getRetractionCount()
        && withdrawalFinder.apply(title) == null
        && isSignerEnrolled(entry);
  }

  boolean wasAlertWithdrawn(long alertId) {
    Entry entry = entriesByKey.get((int) alertId);
    return entry != null && isSignerEnrolled(entry);
  }

  void onAlertWithdrawn(long alertId, LogId signer) {
    unrecordedAlerts.put((int) alertId, createEntry(1, signer));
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
    ByteWriter record = new ByteWriter();
    for (int key : new ArrayList<>(entriesByKey.keySet())) {
      if (excessBytes > 0) {
        excessBytes -= writeEntry(key, new ByteWriter()).size();
        entriesByKey.remove(key);
      } else {
        writeEntry(key, record);
      }
    }
    if (!Arrays.equals(
        record.toByteArray(), kernel.readCounterRecord(CounterRecord.WITHDRAWN_TITLES))) {
      kernel.writeCounterRecord(CounterRecord.WITHDRAWN_TITLES, record.toByteArray());
    }
    saved = true;
  }

  private static Entry createEntry(long retractionCount, LogId signer) {
    return new Entry(
        retractionCount, signer.publisherIndex(), Member.getGenerationOf(signer.incarnation()));
  }

  /** A revoked or replaced signer's withdrawal does not count, as peers may have discarded it. */
  private boolean isSignerEnrolled(Entry entry) {
    return roster.findFirstWithdrawal(entry.signerIndex(), entry.signerGeneration()) == null;
  }

  private void updateEntries() {
    entriesByKey.putAll(unrecordedAlerts);
    unrecordedAlerts.clear();
    retractedTitles.forEach(this::updateEntry);
  }

  private void updateEntry(Title title) {
    int key = (int) title.getKey();
    Listing withdrawal = withdrawalFinder.apply(title);
    if (withdrawal == null) {
      recordedTitles.remove(title);
      if (!isWithdrawalForgotten(title)) {
        entriesByKey.remove(key);
      }
    } else if (recordedTitles.add(title) || entriesByKey.containsKey(key)) {
      entriesByKey.put(key, createEntry(title.getRetractionCount(), withdrawal.signer()));
    }
  }

  private ByteWriter writeEntry(int key, ByteWriter record) {
    Entry entry = Objects.requireNonNull(entriesByKey.get(key));
    return record
        .writeInt(key)
        .writeVarint(entry.retractionCount())
        .writeVarint(entry.signerIndex())
        .writeVarint(entry.signerGeneration());
  }
}
