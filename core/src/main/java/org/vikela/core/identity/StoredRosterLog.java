package org.vikela.core.identity;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteWriter;

/**
 * The roster that a device started with, and the later entries and group key in its store. Entries
 * stay on flash; the heap holds a bit for each, and the most recently used members.
 */
public final class StoredRosterLog implements RosterLog {
  public static final Table ENTRIES = new Table(2, "roster_update");
  static final Table STATE = new Table(8, "roster_state");

  private static final byte[] GROUP_KEY_ROW = {1};

  /** Precedes {@link Revocations#getId}, in the key of a withdrawal from another branch. */
  private static final byte FORKED_REVOCATION_PREFIX = 3;

  private static final int MAX_CACHED_MEMBERS = 4_096;

  private final RosterLog base;
  private final int baseVersion;
  private final Transaction transaction;
  private final Roster roster;

  /** By version, less {@link #baseVersion}. Entries may arrive out of order. */
  private final BitSet storedVersions = new BitSet();

  /** The subset of {@link #storedVersions} that revokes or replaces handsets. */
  private final BitSet storedWithdrawals = new BitSet();

  private final Map<Integer, Member> cachedMembers = new LinkedHashMap<>(2, 0.75f, true);

  /** By version: the restored entries for which the store has no space. */
  private final Map<Integer, byte[]> unsavedRows = new LinkedHashMap<>();

  private @Nullable GroupKey groupKey;
  private int version;
  private int revocationVersion;

  StoredRosterLog(Roster baseRoster, Transaction transaction) {
    this.transaction = transaction;
    base = baseRoster.getLog();
    baseVersion = base.getVersion();
    version = baseVersion;
    roster = new Roster(baseRoster, this);
    transaction
        .getCommitted()
        .scan(ENTRIES, (key, row) -> indexMember(RosterEntry.decode(row).getMember()));
    indexRevocationsAfter(baseVersion);
    scanForkedEntries(roster.getRevocations()::addForkedEntry);
    groupKey = base.findGroupKey();
    GroupKey storedKey = findStoredGroupKey();
    if (storedKey != null && isNewer(storedKey)) {
      groupKey = storedKey;
    }
  }

  @Override
  public PublicKeys getProgramKeys() {
    return base.getProgramKeys();
  }

  @Override
  public @Nullable GroupKey findGroupKey() {
    return groupKey;
  }

  @Override
  public int getVersion() {
    return version;
  }

  @Override
  public RosterEntry getEntry(int entryVersion) {
    if (entryVersion <= baseVersion) {
      return base.getEntry(entryVersion);
    }
    byte[] row =
        unsavedRows.containsKey(entryVersion)
            ? unsavedRows.get(entryVersion)
            : transaction.get(ENTRIES, encodeKey(entryVersion));
    if (row == null) {
      throw new IllegalStateException("the store has no roster entry " + entryVersion);
    }
    return RosterEntry.decode(row);
  }

  @Override
  public Member getMember(int entryVersion) {
    if (entryVersion <= baseVersion) {
      return base.getMember(entryVersion);
    }
    Member member = cachedMembers.get(entryVersion);
    if (member == null) {
      member = getEntry(entryVersion).getMember();
      cacheMember(member);
    }
    return member;
  }

  @Override
  public PublicKeys getKeys(int entryVersion) {
    return entryVersion <= baseVersion
        ? base.getKeys(entryVersion)
        : getEntry(entryVersion).getKeys();
  }

  Roster getRoster() {
    return roster;
  }

  /** Returns the version of the latest revocation that only the store has, or 0. */
  int getRevocationVersion() {
    return revocationVersion;
  }

  /** Passes the committed entries of this branch, and then of others, to {@code visitor}. */
  void scanCommittedEntries(Consumer<RosterEntry> visitor) {
    transaction.getCommitted().scan(ENTRIES, (key, row) -> visitor.accept(RosterEntry.decode(row)));
    scanForkedEntries(visitor);
  }

  /** Adds an {@code entry} of any branch, which joins the next commit if {@code hasSpace}. */
  void restoreEntry(RosterEntry entry, boolean hasSpace) {
    int entryVersion = entry.getMember().version();
    if (hasEntry(entryVersion)) {
      if (hasSpace) {
        transaction.writeDeferred(STATE, encodeForkedKey(entry), entry.getEncoded());
      }
      roster.getRevocations().addForkedEntry(entry);
      return;
    }
    if (hasSpace) {
      transaction.writeDeferred(ENTRIES, encodeKey(entryVersion), entry.getEncoded());
    } else {
      unsavedRows.put(entryVersion, entry.getEncoded());
    }
    indexEntry(entry);
  }

  boolean hasUnsavedEntries() {
    return !unsavedRows.isEmpty();
  }

  /**
   * Adds up to {@code maxBytes} of the restored entries that only the heap has to the next commit.
   */
  void saveRestoredEntries(long maxBytes) {
    long savedBytes = 0;
    for (Iterator<Map.Entry<Integer, byte[]>> rows = unsavedRows.entrySet().iterator();
        rows.hasNext(); ) {
      Map.Entry<Integer, byte[]> row = rows.next();
      savedBytes += row.getValue().length;
      if (savedBytes > maxBytes) {
        return;
      }
      transaction.writeDeferred(ENTRIES, encodeKey(row.getKey()), row.getValue());
      rows.remove();
    }
  }

  boolean hasEntry(int entryVersion) {
    return entryVersion <= version || storedVersions.get(entryVersion - baseVersion);
  }

  /** Returns the versions of the entries that follow a missing one. */
  IntStream listDetachedVersions() {
    return storedVersions.length() + baseVersion <= version + 1
        ? IntStream.empty()
        : storedVersions.stream()
            .map(offset -> offset + baseVersion)
            .filter(stored -> stored > version);
  }

  /** Returns the latest entries of the devices and facilities that follow a missing index. */
  List<Member> listDetachedMembers() {
    return listDetachedVersions()
        .map(detached -> getMember(detached).index())
        .filter(index -> index >= roster.getMembers().size())
        .distinct()
        .sorted()
        .mapToObj(roster::findMember)
        .filter(Objects::nonNull)
        .collect(Collectors.toList());
  }

  /** Returns whether the log has a different entry at the version of {@code entry}. */
  boolean hasOtherEntry(RosterEntry entry) {
    int entryVersion = entry.getMember().version();
    return hasEntry(entryVersion) && !getEntry(entryVersion).isSameChange(entry);
  }

  void requireSameProgram(RosterLog other) {
    if (!Arrays.equals(other.getProgramKeys().signingKey(), getProgramKeys().signingKey())) {
      throw new RequestRejectedException(Reason.INVALID, "the roster belongs to another programme");
    }
  }

  void requireSameEntries(RosterLog other, int firstVersion, int entryCount) {
    int lastVersion = Math.min(other.getVersion(), firstVersion + entryCount - 1);
    for (int entryVersion = firstVersion; entryVersion <= lastVersion; entryVersion++) {
      if (hasEntry(entryVersion)
          && !getEntry(entryVersion).isSameChange(other.getEntry(entryVersion))) {
        throw new RequestRejectedException(
            Reason.CONFLICT,
            String.format(
                Locale.ROOT,
                "the rosters have forked: version %d is a change to '%s' in this roster, and another change, to '%s', on the device. "
                    + "Restore the roster.bin from which the device got its changes, and repeat yours there. "
                    + "If it is lost, restore an earlier one, and push its programme directory to get the device's changes; see 'Managing a programme' in docs/deployment.md",
                entryVersion,
                other.getMember(entryVersion).enrolment().deviceId(),
                getMember(entryVersion).enrolment().deviceId()));
      }
    }
  }

  void saveEntry(RosterEntry entry) {
    transaction.put(ENTRIES, encodeKey(entry.getMember().version()), entry.getEncoded());
    indexEntry(entry);
  }

  private void indexEntry(RosterEntry entry) {
    int previousVersion = version;
    indexMember(entry.getMember());
    indexRevocationsAfter(previousVersion);
  }

  /**
   * Returns whether {@code entry}, whose version is stored, is a new withdrawal of another branch.
   */
  boolean isNewForkedRevocation(RosterEntry entry) {
    Member member = entry.getMember();
    return member.isWithdrawal()
        && !roster.getRevocations().containsHandset(member, entry.getKeys())
        && (member.version() <= version || !getEntry(member.version()).isSameChange(entry));
  }

  void saveForkedRevocation(RosterEntry entry) {
    transaction.put(STATE, encodeForkedKey(entry), entry.getEncoded());
    roster.getRevocations().addForkedEntry(entry);
  }

  boolean isNewer(GroupKey candidate) {
    return groupKey == null || candidate.getGeneration() > groupKey.getGeneration();
  }

  @Nullable GroupKey findStoredGroupKey() {
    byte[] row = transaction.get(STATE, GROUP_KEY_ROW);
    return row == null ? null : new GroupKey(row);
  }

  /** As {@link #restoreEntry}. */
  void restoreGroupKey(GroupKey newer, boolean hasSpace) {
    if (hasSpace) {
      transaction.writeDeferred(STATE, GROUP_KEY_ROW, newer.getEncoded());
    }
    groupKey = newer;
  }

  void saveGroupKey(GroupKey newer) {
    transaction.put(STATE, GROUP_KEY_ROW, newer.getEncoded());
    groupKey = newer;
  }

  private void indexMember(Member member) {
    if (hasEntry(member.version())) {
      return;
    }
    storedVersions.set(member.version() - baseVersion);
    if (member.revoked()) {
      revocationVersion = Math.max(revocationVersion, member.version());
    }
    storedWithdrawals.set(member.version() - baseVersion, member.isWithdrawal());
    cacheMember(member);
    roster.addMember(member);
    while (hasEntry(version + 1)) {
      roster.addToVillage(getMember(++version));
    }
  }

  /** Omits detached entries, so that equal versions of one branch have equal digests. */
  private void indexRevocationsAfter(int previousVersion) {
    for (int entryVersion = previousVersion + 1; entryVersion <= version; entryVersion++) {
      if (storedWithdrawals.get(entryVersion - baseVersion)) {
        roster.getRevocations().addLogEntry(getMember(entryVersion));
      }
    }
  }

  private void cacheMember(Member member) {
    cachedMembers.put(member.version(), member);
    if (cachedMembers.size() > MAX_CACHED_MEMBERS) {
      cachedMembers.remove(cachedMembers.keySet().iterator().next());
    }
  }

  private void scanForkedEntries(Consumer<RosterEntry> visitor) {
    transaction
        .getCommitted()
        .scan(
            STATE,
            (key, value) -> {
              if (key[0] == FORKED_REVOCATION_PREFIX) {
                visitor.accept(RosterEntry.decode(value));
              }
            });
  }

  private static byte[] encodeForkedKey(RosterEntry entry) {
    ByteWriter key = new ByteWriter().writeByte(FORKED_REVOCATION_PREFIX);
    return key.writeLong(Revocations.getId(entry.getMember(), entry.getKeys())).toByteArray();
  }

  private static byte[] encodeKey(int entryVersion) {
    return new ByteWriter(Integer.BYTES).writeInt(entryVersion).toByteArray();
  }
}
