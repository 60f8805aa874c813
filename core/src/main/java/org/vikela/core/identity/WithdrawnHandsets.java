package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjLongConsumer;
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

  /** No record has more entries, since each takes at least 7 bytes. */
  private static final int MAX_ENTRY_COUNT = MAX_RECORD_BYTES / 7;

  /**
   * One withdrawal.
   *
   * @param keyPrefix 4 bytes of the handset's key, which identify it in every branch of the roster
   * @param revokedMillis the revocation's date; 0 for a replacement or an undated revocation
   */
  private record Entry(int version, int index, int keyPrefix, long revokedMillis) {}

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
              record.readVarint()));
    }
    kernel.addCommitListener(this::saveRecord);
    // Release 0.4.0, or a crash after the commit, leaves a stored revocation unrecorded.
    log.listRevocationVersions(WithdrawnHandsets.MAX_ENTRY_COUNT)
        .forEach(version -> recordEntry(log.getMember(version)));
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
  public void visitForgottenRevocations(ObjLongConsumer<Member> visitor) {
    for (WithdrawnHandsets.Entry entry : entries) {
      roster.listEntries(entry.index()).stream()
          .map(RosterEntry::getMember)
          .filter(handset -> matchesHandset(entry, handset))
          .findFirst()
          .filter(
              handset -> entry.revokedMillis() > 0 && !roster.applyRevocation(handset).revoked())
          .ifPresent(handset -> visitor.accept(handset, entry.revokedMillis()));
    }
  }

  /** As {@link #isWithdrawalForgotten}, but only for a dated revocation, of any branch. */
  public boolean isRevocationForgotten(Member handset) {
    return entries.stream()
            .anyMatch(entry -> entry.revokedMillis() > 0 && matchesHandset(entry, handset))
        && !roster.applyRevocation(handset).revoked();
  }

  void recordEntry(Member entry) {
    int generation = Membership.getWithdrawnGeneration(entry);
    Member handset =
        generation < 0 || entry.isFacility()
            ? null
            : roster.findHandset(entry.index(), generation, known -> true);
    if (handset != null) {
      RosterEntry withdrawal = roster.findFirstWithdrawal(entry.index(), generation);
      if (withdrawal != null) {
        addHandset(handset, withdrawal);
      }
    }
  }

  private boolean containsHandset(Member handset) {
    return entries.stream().anyMatch(entry -> matchesHandset(entry, handset));
  }

  private boolean matchesHandset(Entry entry, Member handset) {
    return entry.index() == handset.index() && entry.keyPrefix() == getKeyPrefix(handset);
  }

  private void addHandset(Member handset, RosterEntry withdrawal) {
    long signedMillis = withdrawal.getSigningWallMillis();
    boolean datedRevocation = withdrawal.getMember().revoked() && signedMillis != Long.MAX_VALUE;
    Entry entry =
        new Entry(
            withdrawal.getMember().version(),
            handset.index(),
            getKeyPrefix(handset),
            datedRevocation ? Math.max(1, signedMillis) : 0);
    if (!entries.contains(entry)) {
      entries.add(entry);
      saved = false;
    }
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
    }
    return record.toByteArray();
  }

  private int getKeyPrefix(Member handset) {
    return new ByteReader(roster.getLog().getKeys(handset.version()).signingKey()).readInt();
  }
}
