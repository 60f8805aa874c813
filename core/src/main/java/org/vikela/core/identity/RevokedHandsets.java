package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.CounterRecord;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Identifies the latest revoked handsets in the commit counter. A version does not identify a
 * revocation, because a restored programme signs other entries under the versions that it lost.
 */
public final class RevokedHandsets {
  private static final int MAX_RECORD_BYTES = 40;
  private static final int FINGERPRINT_BYTES = 2;

  /** {@code fingerprint} distinguishes the handsets that two branches enrol at one index. */
  private record Handset(int index, int generation, long fingerprint) {}

  private final Kernel kernel;
  private final Roster roster;
  private final int versionAtLoad;
  private final List<Handset> handsets = new ArrayList<>();

  /** The highest version of a revocation that {@link #handsets} omits, or 0. */
  private int omittedVersion;

  /** The highest version of a revocation among the log's first {@link #scannedCount} entries. */
  private int latestRosterRevocation;

  private int scannedCount;

  /** {@code storedVersion} is that of the store's latest revocation, which the counter may lack. */
  RevokedHandsets(Kernel kernel, Roster roster, int storedVersion) {
    this.kernel = kernel;
    this.roster = roster;
    byte[] formerRecord = kernel.readCounterRecord(CounterRecord.WITHDRAWN_HANDSETS);
    ByteReader record =
        new ByteReader(
            formerRecord.length > 0
                ? formerRecord
                : kernel.readCounterRecord(CounterRecord.REVOKED_HANDSETS));
    omittedVersion =
        record.hasRemaining() ? (int) record.readVarint() : kernel.getRevocationVersion();
    while (record.hasRemaining()) {
      handsets.add(
          new Handset(
              (int) record.readVarint(),
              (int) record.readVarint(),
              record.readFixed(FINGERPRINT_BYTES)));
    }
    if (formerRecord.length > 0) {
      // A roster that is behind the counter may lack a revocation that followed the retirement.
      if (roster.getVersion() >= kernel.getRevocationVersion()) {
        handsets.removeIf(
            handset ->
                roster.getStanding(handset.index(), handset.generation()) == Standing.RETIRED);
      }
      saveRecord();
    }
    if (storedVersion > kernel.getRevocationVersion()) {
      omittedVersion = Math.max(omittedVersion, storedVersion);
      if (!handsets.isEmpty()) {
        saveRecord();
      }
      kernel.recordRevocation(storedVersion);
    }
    versionAtLoad = kernel.getRevocationVersion();
    removeReinstatedHandsets();
  }

  /**
   * Removes the handsets whose conditional revocation has lapsed, and returns their indexes. A
   * roster that is behind the counter may lack a final revocation that followed, and removes none.
   */
  List<Integer> removeReinstatedHandsets() {
    List<Integer> indexes = new ArrayList<>();
    if (roster.getDelegations().getRevokedCount() > 0
        && roster.getVersion() >= kernel.getRevocationVersion()
        && handsets.removeIf(handset -> isReinstated(handset) && indexes.add(handset.index()))) {
      saveRecord();
    }
    return indexes;
  }

  private boolean isReinstated(Handset handset) {
    MemberHistory history = roster.getState().findHistory(handset.index());
    Member entry = findEntry(handset);
    return history != null
        && entry != null
        && identifyHandset(entry).equals(handset)
        && history.getEnds().hasLapsedEnd(handset.generation())
        && history.getStanding(handset.generation()) != Standing.REVOKED;
  }

  /** Durably adds {@code member}, and evicts the oldest revocations that the roster has. */
  void addHandset(Member member) {
    Handset added = identifyHandset(member);
    if (handsets.contains(added)) {
      return;
    }
    handsets.add(added);
    while (encodeRecord().length > MAX_RECORD_BYTES) {
      Handset evicted =
          Collections.min(handsets, Comparator.comparingInt(this::getWithdrawalVersion));
      int version = getWithdrawalVersion(evicted);
      omittedVersion =
          Math.max(
              omittedVersion,
              version == Integer.MAX_VALUE ? kernel.getRevocationVersion() : version);
      handsets.remove(evicted);
    }
    saveRecord();
  }

  /** Returns whether the counter lists the handset that had {@code incarnation} as revoked. */
  public boolean containsHandset(int index, long incarnation) {
    if (handsets.stream().noneMatch(listed -> listed.index() == index)) {
      return false;
    }
    Member handset = roster.findHandset(index, Member.getGenerationOf(incarnation), entry -> true);
    return handset != null && handsets.contains(identifyHandset(handset));
  }

  /** Returns whether only the counter has a revocation of the latest handset at {@code index}. */
  boolean isRevocationForgotten(int index) {
    Member latest = roster.findMember(index);
    return latest != null
        && !latest.revoked()
        && containsHandset(index, latest.getFirstIncarnation());
  }

  /** Returns whether the roster may lack a revocation that the counter had at this load. */
  boolean isRevocationMissingSinceLoad() {
    return isRevocationMissing(versionAtLoad, handset -> true);
  }

  /** Returns whether the roster may lack a revocation at {@code senderIndex} that it once had. */
  public boolean isRevocationMissing(int senderIndex) {
    return isRevocationMissing(
        kernel.getRevocationVersion(), handset -> handset.index() == senderIndex);
  }

  private boolean isRevocationMissing(int latestVersion, Predicate<Handset> filter) {
    int version = roster.getVersion();
    return isOmittedRevocationMissing()
        || (version < latestVersion
            && handsets.stream()
                .anyMatch(
                    handset -> filter.test(handset) && getWithdrawalVersion(handset) > version));
  }

  /** Nothing names that handset, so only a revocation at its version or later can stand for it. */
  private boolean isOmittedRevocationMissing() {
    RosterLog log = roster.getLog();
    for (;
        latestRosterRevocation < omittedVersion && scannedCount < log.getEntryCount();
        scannedCount++) {
      Member member = log.readMember(scannedCount);
      if (!member.isDelegated()
          && (member.revoked()
              || (member.isReplacement()
                  && !log.readEntry(scannedCount).listRevokedGenerations().isEmpty()))) {
        latestRosterRevocation = Math.max(latestRosterRevocation, member.version());
      }
    }
    return latestRosterRevocation < omittedVersion;
  }

  /**
   * Returns 0 if another handset has the index and generation of {@code handset}, and {@link
   * Integer#MAX_VALUE} if the roster has no withdrawal of it.
   */
  private int getWithdrawalVersion(Handset handset) {
    Member entry = findEntry(handset);
    if (entry != null && !identifyHandset(entry).equals(handset)) {
      return 0;
    }
    MemberHistory history = roster.getState().findHistory(handset.index());
    RosterEntry withdrawal =
        history == null ? null : history.getEnds().findFirstWithdrawal(handset.generation());
    return withdrawal == null ? Integer.MAX_VALUE : withdrawal.getMember().version();
  }

  private @Nullable Member findEntry(Handset handset) {
    return roster.findHandset(handset.index(), handset.generation(), entry -> true);
  }

  private Handset identifyHandset(Member member) {
    ByteReader key = new ByteReader(roster.getKeys(member).signingKey());
    return new Handset(member.index(), member.generation(), key.readFixed(FINGERPRINT_BYTES));
  }

  private void saveRecord() {
    byte[] record = encodeRecord();
    if (!Arrays.equals(record, kernel.readCounterRecord(CounterRecord.REVOKED_HANDSETS))) {
      kernel.writeCounterRecord(CounterRecord.REVOKED_HANDSETS, record);
    }
  }

  private byte[] encodeRecord() {
    ByteWriter record = new ByteWriter().writeVarint(omittedVersion);
    for (Handset handset : handsets) {
      record.writeVarint(handset.index()).writeVarint(handset.generation());
      record.writeFixed(handset.fingerprint(), FINGERPRINT_BYTES);
    }
    return record.toByteArray();
  }
}
