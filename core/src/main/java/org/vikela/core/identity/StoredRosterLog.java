package org.vikela.core.identity;

import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The roster that a device started with, and the later entries and group key in its store. Entries
 * stay on flash, in order of arrival; the heap holds the most recently used members.
 */
public final class StoredRosterLog implements RosterLog {
  /** By a row number that grows with each entry. */
  public static final Table ENTRIES = new Table(2, "roster_update");

  static final Table STATE = new Table(8, "roster_state");

  private static final byte[] GROUP_KEY_ROW = {1};
  private static final int MAX_CACHED_MEMBERS = 4_096;

  private final RosterLog base;
  private final int baseCount;
  private final Transaction transaction;
  private final Roster roster;
  private final Map<Integer, Member> cachedMembers = new LinkedHashMap<>(2, 0.75f, true);

  /** By row number: the restored entries for which the store has no space. */
  private final Map<Integer, byte[]> unsavedRows = new LinkedHashMap<>();

  /** By position, less {@link #baseCount}. */
  private int[] rowNumbers = new int[0];

  private int storedCount;
  private int lastRowNumber;
  private @Nullable GroupKey groupKey;
  private int revocationVersion;

  StoredRosterLog(Roster baseRoster, Transaction transaction) {
    this.transaction = transaction;
    base = baseRoster.getLog();
    baseCount = base.getEntryCount();
    roster = new Roster(baseRoster, this);
    transaction
        .getCommitted()
        .scan(
            ENTRIES,
            (key, row) -> {
              RosterEntry entry = RosterEntry.decode(row);
              lastRowNumber = new ByteReader(key).readInt();
              if (!baseRoster.containsEntry(entry)) {
                appendPosition(entry.getMember());
                roster.getState().addEntry(entry.getMember(), entry.getId());
              }
            });
    roster.getState().applyEntries();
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
  public int getEntryCount() {
    return baseCount + storedCount;
  }

  @Override
  public RosterEntry readEntry(int position) {
    if (position < baseCount) {
      return base.readEntry(position);
    }
    int rowNumber = rowNumbers[position - baseCount];
    byte[] row =
        unsavedRows.containsKey(rowNumber)
            ? unsavedRows.get(rowNumber)
            : transaction.get(ENTRIES, encodeKey(rowNumber));
    if (row == null) {
      throw new IllegalStateException("the store has no roster entry in row " + rowNumber);
    }
    return RosterEntry.decode(row);
  }

  @Override
  public Member readMember(int position) {
    if (position < baseCount) {
      return base.readMember(position);
    }
    Member member = cachedMembers.get(position);
    if (member == null) {
      member = readEntry(position).getMember();
      cacheMember(position, member);
    }
    return member;
  }

  @Override
  public PublicKeys readKeys(int position) {
    return position < baseCount ? base.readKeys(position) : readEntry(position).getKeys();
  }

  Roster getRoster() {
    return roster;
  }

  /** Returns the version of the programme's latest revocation that only the store has, or 0. */
  int getRevocationVersion() {
    return revocationVersion;
  }

  void scanCommittedEntries(Consumer<RosterEntry> visitor) {
    transaction.getCommitted().scan(ENTRIES, (key, row) -> visitor.accept(RosterEntry.decode(row)));
  }

  /** Adds a new {@code entry}, which joins the next commit if {@code hasSpace}. */
  void restoreEntry(RosterEntry entry, boolean hasSpace) {
    if (hasSpace) {
      transaction.writeDeferred(ENTRIES, encodeKey(++lastRowNumber), entry.getEncoded());
    } else {
      unsavedRows.put(++lastRowNumber, entry.getEncoded());
    }
    appendPosition(entry.getMember());
    roster.addEntry(entry);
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

  /** Stores a new {@code entry}; see {@link Roster#addEntry} for the result. */
  List<Integer> saveEntry(RosterEntry entry) {
    transaction.put(ENTRIES, encodeKey(++lastRowNumber), entry.getEncoded());
    appendPosition(entry.getMember());
    return roster.addEntry(entry);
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

  /** Gives the next position to the row {@link #lastRowNumber}. */
  private void appendPosition(Member member) {
    if (storedCount == rowNumbers.length) {
      rowNumbers = Arrays.copyOf(rowNumbers, storedCount + storedCount / 2 + 4);
    }
    cacheMember(getEntryCount(), member);
    rowNumbers[storedCount++] = lastRowNumber;
    if (member.revoked() && !member.isDelegated()) {
      revocationVersion = Math.max(revocationVersion, member.version());
    }
  }

  private void cacheMember(int position, Member member) {
    cachedMembers.put(position, member);
    if (cachedMembers.size() > MAX_CACHED_MEMBERS) {
      cachedMembers.remove(cachedMembers.keySet().iterator().next());
    }
  }

  private static byte[] encodeKey(int rowNumber) {
    return new ByteWriter(Integer.BYTES).writeInt(rowNumber).toByteArray();
  }
}
