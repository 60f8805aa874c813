package org.vikela.core.kernel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;

/**
 * The rows that the store dropped as damaged since the state was last loaded. A feature consults
 * this in its constructor, where it repairs, recomputes or reports what depended on them. Its
 * writes commit together with the deletion of the store's records, so each loss is handled once.
 */
public final class LostRows {
  private final List<byte[]> recordKeys = new ArrayList<>();
  private final Set<StoreKey> keys = new TreeSet<>();
  private final Set<DamagedItem> items = new LinkedHashSet<>();
  private boolean hasUnknownRows;

  public LostRows(StoreReader store) {
    store.scan(StoreDamage.TABLE, this::addRecord);
  }

  /**
   * Returns whether the store cannot name all that it lost. Any row of any table may then be
   * absent, or as it was at an earlier commit, so the device must fence itself.
   */
  public boolean hasUnknownRows() {
    return hasUnknownRows;
  }

  /** Returns the keys that {@code table} is known to have lost, in key order. */
  public List<byte[]> listKeys(Table table) {
    return keys.stream()
        .filter(key -> key.tableId() == table.id())
        .map(StoreKey::bytes)
        .collect(Collectors.toList());
  }

  /** Returns whether any of {@code tables} has, or may have, lost a row. */
  public boolean affectsAny(Table... tables) {
    return hasUnknownRows || Arrays.stream(tables).anyMatch(table -> !listKeys(table).isEmpty());
  }

  /** Names an affected item in the report that the app shows. See {@link DamagedItem}. */
  public void reportItem(DamagedItem.Kind kind, String id, boolean recoverable) {
    items.add(new DamagedItem(kind, id, recoverable));
  }

  int getRowCount() {
    return keys.size();
  }

  /** Returns the reported items, and the store itself if they do not account for the damage. */
  Set<DamagedItem> listItems() {
    Set<DamagedItem> allItems = new LinkedHashSet<>(items);
    if (hasUnknownRows || (items.isEmpty() && !recordKeys.isEmpty())) {
      allItems.add(new DamagedItem(DamagedItem.Kind.STORE, "", !hasUnknownRows));
    }
    return allItems;
  }

  void deleteRecords(Transaction transaction) {
    recordKeys.forEach(key -> transaction.delete(StoreDamage.TABLE, key));
  }

  private void addRecord(byte[] recordKey, byte[] row) {
    StoreDamage damage = StoreDamage.decode(row);
    recordKeys.add(recordKey);
    hasUnknownRows |= damage.extent() == StoreDamage.Extent.UNKNOWN;
    if (damage.lostKey() != null) {
      keys.add(damage.lostKey());
    }
  }
}
