package org.vikela.core.kernel;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;

/**
 * What a device has done since its start or its latest fence. It is never stored, so a restore
 * cannot falsify it, and it outlives the reload that follows a failed commit.
 */
public final class ProcessHistory {
  private final Set<Long> epochs = new TreeSet<>();
  private final Set<Long> unreadCopyIds = new TreeSet<>();
  private final Map<Integer, Map<StoreKey, byte[]>> unsavedRows = new TreeMap<>();

  /** Returns whether a commit since the start or the latest fence had {@code epoch}. */
  public boolean containsEpoch(long epoch) {
    return epochs.contains(epoch);
  }

  /** Returns the mutable set of the ids of the own copies that were added and never read. */
  public Set<Long> getUnreadCopyIds() {
    return unreadCopyIds;
  }

  /** Returns the mutable map of the rows of {@code table} that wait for space on a full disk. */
  public Map<StoreKey, byte[]> getUnsavedRows(Table table) {
    return unsavedRows.computeIfAbsent(table.id(), id -> new TreeMap<>());
  }

  void addEpoch(long epoch) {
    epochs.add(epoch);
  }

  void clear() {
    epochs.clear();
    unreadCopyIds.clear();
    unsavedRows.clear();
  }
}
