package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.CounterRecord;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Names the latest revoked or replaced handsets in the commit counter, so that a restored device
 * knows whose withdrawal it has forgotten. The record has each {@link Entry}, the latest first.
 */
public final class WithdrawnHandsets {
  private static final int MAX_RECORD_BYTES = 512;

  /** No record has more entries, since each takes at least 8 bytes. */
  private static final int MAX_ENTRY_COUNT = MAX_RECORD_BYTES / 8;

  /**
   * One withdrawal.
   *
   * @param keyPrefix 4 bytes of the handset's key, which identify it in every branch of the roster
   * @param revokedMillis the revocation's date; 0 for a replacement or an undated revocation
   * @param cutoffCode 1 plus the milliseconds from that date to the cutoff; 0 if that is unknown
   */
  private record Entry(int version, int index, int keyPrefix, long revokedMillis, long cutoffCode) {
    long getCutoffMillis() {
      return cutoffCode == 0 ? Long.MAX_VALUE : revokedMillis + cutoffCode - 1;
    }

    Entry withCutoff(long cutoffMillis) {
      long code =
          cutoffMillis == Long.MAX_VALUE ? 0 : Math.max(0, cutoffMillis - revokedMillis) + 1;
      return new Entry(version, index, keyPrefix, revokedMillis, code);
    }
  }

  /** Receives a revocation. An unknown {@code cutoffMillis} is {@link Long#MAX_VALUE}. */
  public interface RevocationVisitor {
    void visitRevocation(Member handset, long revokedMillis, long cutoffMillis);
  }

  private final Kernel kernel;
  private final Roster roster;
  private final List<Entry> entries = new ArrayList<>();
  private boolean saved = true;

  WithdrawnHandsets(Kernel kernel, StoredRosterLog log) {
    this.kernel = kernel;
    roster = log.getRoster();
    ByteReader record = new ByteReader(kernel.readCounterRecord(CounterRecord.WITHDRAWN_HANDSETS));
    while (record.hasRemaining()) {
      entries.add(
          new Entry(
              record.readBounded(Member.MAX_VERSION),
              record.readBounded(Member.MAX_VERSION),
              record.readInt(),
              record.readVarint(),
              record.readVarint()));
    }
    kernel.addCommitListener(this::saveRecord);
    // Release 0.4.0, or a crash after the commit, leaves a stored revocation unrecorded.
    log.listRevocationVersions(WithdrawnHandsets.MAX_ENTRY_COUNT)
        .forEach(version -> recordEntry(log.getMember(version), withdrawal -> Long.MAX_VALUE));
    saveRecord();
  }

  /**
   * Returns whether the commit counter names {@code handset} as withdrawn, and the roster does not.
   */
  public boolean isWithdrawalForgotten(Member handset) {
    return containsHandset(handset)
        && roster.findFirstWithdrawal(handset.index(), handset.generation()) == null;
  }

  /**
   * Passes each handset whose dated revocation only the counter has, and that date, to {@code
   * visitor}.
   */
  public void visitForgottenRevocations(RevocationVisitor visitor) {
    for (WithdrawnHandsets.Entry entry : entries) {
      roster.listEntries(entry.index()).stream()
          .map(RosterEntry::getMember)
          .filter(handset -> matchesHandset(entry, handset))
          .findFirst()
          .filter(
              handset -> entry.revokedMillis() > 0 && !roster.applyRevocation(handset).revoked())
          .ifPresent(
              handset ->
                  visitor.visitRevocation(handset, entry.revokedMillis(), entry.getCutoffMillis()));
    }
  }

  /** As {@link #isWithdrawalForgotten}, but only for a dated revocation, of any branch. */
  public boolean isRevocationForgotten(Member handset) {
    return entries.stream()
            .anyMatch(entry -> entry.revokedMillis() > 0 && matchesHandset(entry, handset))
        && !roster.applyRevocation(handset).revoked();
  }

  void recordEntry(Member entry, ToLongFunction<RosterEntry> cutoffFinder) {
    int generation = Membership.getWithdrawnGeneration(entry);
    Member handset =
        generation < 0 || entry.isFacility()
            ? null
            : roster.findHandset(entry.index(), generation, known -> true);
    if (handset != null) {
      RosterEntry withdrawal = roster.findFirstWithdrawal(entry.index(), generation);
      if (withdrawal != null) {
        addHandset(handset, withdrawal, cutoffFinder);
      }
    }
  }

  private boolean containsHandset(Member handset) {
    return entries.stream().anyMatch(entry -> matchesHandset(entry, handset));
  }

  private boolean matchesHandset(Entry entry, Member handset) {
    return entry.index() == handset.index() && entry.keyPrefix() == getKeyPrefix(handset);
  }

  private void addHandset(
      Member handset, RosterEntry withdrawal, ToLongFunction<RosterEntry> cutoffFinder) {
    long signedMillis = withdrawal.getSigningWallMillis();
    boolean datedRevocation = withdrawal.getMember().revoked() && signedMillis != Long.MAX_VALUE;
    Entry entry =
        new Entry(
            withdrawal.getMember().version(),
            handset.index(),
            getKeyPrefix(handset),
            datedRevocation ? Math.max(1, signedMillis) : 0,
            0);
    long cutoffMillis = datedRevocation ? cutoffFinder.applyAsLong(withdrawal) : Long.MAX_VALUE;
    for (int index = 0; index < entries.size(); index++) {
      Entry known = entries.get(index);
      if (known.withCutoff(Long.MAX_VALUE).equals(entry)) {
        if (cutoffMillis < known.getCutoffMillis()) {
          entries.set(index, entry.withCutoff(cutoffMillis));
          saved = false;
        }
        return;
      }
    }
    entries.add(entry.withCutoff(cutoffMillis));
    saved = false;
  }

  /** Replaces the record with the latest entries that fit. */
  private void saveRecord() {
    if (saved) {
      return;
    }
    entries.sort(Comparator.comparingInt(Entry::version).reversed());
    byte[] record;
    int entryCount = Math.min(entries.size(), MAX_ENTRY_COUNT);
    do {
      entries.subList(entryCount--, entries.size()).clear();
      record = encodeEntries();
    } while (record.length > MAX_RECORD_BYTES);
    if (!Arrays.equals(record, kernel.readCounterRecord(CounterRecord.WITHDRAWN_HANDSETS))) {
      kernel.writeCounterRecord(CounterRecord.WITHDRAWN_HANDSETS, record);
    }
    saved = true;
  }

  private byte[] encodeEntries() {
    ByteWriter record = new ByteWriter();
    for (Entry entry : entries) {
      record.writeVarint(entry.version()).writeVarint(entry.index());
      record.writeInt(entry.keyPrefix()).writeVarint(entry.revokedMillis());
      record.writeVarint(entry.cutoffCode());
    }
    return record.toByteArray();
  }

  private int getKeyPrefix(Member handset) {
    return new ByteReader(roster.getLog().getKeys(handset.version()).signingKey()).readInt();
  }
}
