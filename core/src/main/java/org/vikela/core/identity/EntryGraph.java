package org.vikela.core.identity;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The entries at one index, and which of them supersede which. An entry changes a value if one of
 * its parents has another, so concurrent changes of different values all apply. Immutable.
 */
final class EntryGraph {
  /** In {@link RosterEntry#ORDER}. The bits of the sets below are offsets in this list. */
  private final List<RosterEntry> entries;

  private final List<BitSet> parents = new ArrayList<>();
  private final List<BitSet> ancestors = new ArrayList<>();
  private final BitSet heads;

  EntryGraph(List<RosterEntry> unordered) {
    this(unordered, List.of());
  }

  /** The parents of {@code voidEntries} stand in for them as the parents of later entries. */
  EntryGraph(List<RosterEntry> unordered, List<RosterEntry> voidEntries) {
    Map<Long, RosterEntry> voidById = new HashMap<>();
    voidEntries.forEach(entry -> voidById.put(entry.getId(), entry));
    entries = new ArrayList<>(unordered);
    entries.sort(RosterEntry.ORDER);
    Map<Long, Integer> offsetsById = new HashMap<>();
    for (int offset = 0; offset < entries.size(); offset++) {
      BitSet own = findParents(offset, offsetsById, voidById);
      BitSet closure = (BitSet) own.clone();
      own.stream().forEach(parent -> closure.or(ancestors.get(parent)));
      parents.add(own);
      ancestors.add(closure);
      offsetsById.put(entries.get(offset).getId(), offset);
    }
    heads = selectMaximal(entries.size(), offset -> true);
  }

  /** Returns every entry, parents first. The caller must not modify the list. */
  List<RosterEntry> listEntries() {
    return entries;
  }

  /** Returns the entries that no other supersedes, the latest first. */
  List<RosterEntry> listHeads() {
    return select(heads);
  }

  /** Returns the entries that {@code filter} accepts, less their ancestors. */
  List<RosterEntry> listLatest(Predicate<RosterEntry> filter) {
    return select(selectMaximal(entries.size(), offset -> filter.test(entries.get(offset))));
  }

  /** Returns the entries that were in force at {@code version}, and all later ones. */
  List<RosterEntry> listEntriesSince(int version) {
    BitSet found = selectMaximal(entries.size(), offset -> getVersion(offset) <= version);
    for (int offset = 0; offset < entries.size(); offset++) {
      found.set(offset, found.get(offset) || getVersion(offset) > version);
    }
    return select(found);
  }

  /** Returns the entries that are no ancestor of one that {@code filter} accepts. */
  List<RosterEntry> listEntriesUnknownTo(Predicate<RosterEntry> filter) {
    BitSet unknown = new BitSet();
    unknown.set(0, entries.size());
    for (int offset = 0; offset < entries.size(); offset++) {
      if (filter.test(entries.get(offset))) {
        unknown.andNot(ancestors.get(offset));
      }
    }
    return select(unknown);
  }

  /**
   * Returns the values of the changes that no other change supersedes, the latest first, or else
   * {@code initial}. An entry without parents changes nothing by stating that value.
   */
  <T> List<T> listValues(Function<RosterEntry, T> field, T initial) {
    return listValues(field, initial, false);
  }

  private <T> List<T> listValues(Function<RosterEntry, T> field, T initial, boolean latestWins) {
    if (heads.cardinality() == 1) {
      return List.of(field.apply(entries.get(heads.nextSetBit(0))));
    }
    List<T> values = entries.stream().map(field).collect(Collectors.toList());
    BitSet changes = selectMaximal(entries.size(), findChanges(values, initial, latestWins)::get);
    return changes.isEmpty()
        ? List.of(initial)
        : select(changes).stream().map(field).collect(Collectors.toList());
  }

  /** Returns the value of the latest of the concurrent changes. */
  <T> T getValue(Function<RosterEntry, T> field) {
    return listValues(field, field.apply(entries.get(0)), true).get(0);
  }

  /** Returns a flag for which, of concurrent changes, the one that clears it wins. */
  boolean isSet(Predicate<RosterEntry> flag) {
    return !listValues(flag::test, false).contains(false);
  }

  /** Returns the entries that lack {@code flag}, although one of their parents has it. */
  List<RosterEntry> listClearingEntries(Predicate<RosterEntry> flag) {
    List<Boolean> values = entries.stream().map(flag::test).collect(Collectors.toList());
    BitSet found = new BitSet();
    for (int offset = 0; offset < entries.size(); offset++) {
      found.set(offset, !values.get(offset) && isChange(offset, values, false));
    }
    return select(found);
  }

  /** Returns the latest of the entries that change {@code flag} and that {@code filter} accepts. */
  List<RosterEntry> listLatestChanges(Predicate<RosterEntry> flag, Predicate<RosterEntry> filter) {
    BitSet changes =
        findChanges(entries.stream().map(flag::test).collect(Collectors.toList()), false, false);
    return select(
        selectMaximal(
            entries.size(), offset -> changes.get(offset) && filter.test(entries.get(offset))));
  }

  /** Returns the highest version of an entry that sets {@code flag}, or 0. */
  int findLastSetVersion(Predicate<RosterEntry> flag) {
    List<Boolean> values = entries.stream().map(flag::test).collect(Collectors.toList());
    for (int offset = entries.size() - 1; offset >= 0; offset--) {
      if (values.get(offset) && isChange(offset, values, false)) {
        return getVersion(offset);
      }
    }
    return 0;
  }

  /**
   * An entry that joins branches changes nothing by repeating the value of their latest changes. If
   * those differ and {@code latestWins}, that is the value of the last in order.
   */
  private <T> BitSet findChanges(List<T> values, T initial, boolean latestWins) {
    BitSet changes = new BitSet();
    for (int offset = 0; offset < entries.size(); offset++) {
      boolean isChange = isChange(offset, values, initial);
      if (isChange && parents.get(offset).cardinality() > 1) {
        BitSet known = ancestors.get(offset);
        BitSet latest =
            selectMaximal(offset, earlier -> known.get(earlier) && changes.get(earlier));
        if (latestWins && !latest.isEmpty()) {
          latest.clear(0, latest.length() - 1);
        }
        T value = values.get(offset);
        isChange =
            latest.isEmpty()
                || latest.stream().anyMatch(earlier -> !values.get(earlier).equals(value));
      }
      changes.set(offset, isChange);
    }
    return changes;
  }

  private <T> boolean isChange(int offset, List<T> values, T initial) {
    return parents.get(offset).isEmpty()
        ? !values.get(offset).equals(initial)
        : parents.get(offset).stream()
            .anyMatch(parent -> !values.get(parent).equals(values.get(offset)));
  }

  /**
   * An entry with a missing parent follows every entry with a lower version. One that names no
   * parents follows those of them that name none either.
   */
  private BitSet findParents(
      int offset, Map<Long, Integer> offsetsById, Map<Long, RosterEntry> voidById) {
    List<Long> named = entries.get(offset).findParentIds();
    Set<Long> ids = named == null ? null : skipVoidEntries(named, voidById);
    if (ids == null || !offsetsById.keySet().containsAll(ids)) {
      return selectMaximal(
          offset,
          earlier ->
              getVersion(earlier) < getVersion(offset)
                  && (ids != null || mayFollow(entries.get(earlier), entries.get(offset))));
    }
    BitSet found = new BitSet();
    ids.stream().map(offsetsById::get).forEach(found::set);
    return found;
  }

  private static Set<Long> skipVoidEntries(List<Long> named, Map<Long, RosterEntry> voidById) {
    Set<Long> ids = new HashSet<>();
    Deque<Long> pending = new ArrayDeque<>(named);
    while (!pending.isEmpty()) {
      long id = pending.remove();
      RosterEntry skipped = ids.add(id) ? voidById.get(id) : null;
      List<Long> earlier = skipped == null ? null : skipped.findParentIds();
      pending.addAll(earlier == null ? List.of() : earlier);
    }
    ids.removeAll(voidById.keySet());
    return ids;
  }

  /** A facility that loses a member gets a new key, so an entry without one is of another fork. */
  private static boolean mayFollow(RosterEntry earlier, RosterEntry later) {
    Facility before = earlier.getMember().facility();
    Facility after = later.getMember().facility();
    return earlier.findParentIds() == null
        && (before == null
            || after == null
            || later.getMember().revoked()
            || after.keyGeneration() > before.keyGeneration()
            || (after.keyGeneration() == before.keyGeneration()
                && after.memberIndexes().containsAll(before.memberIndexes())));
  }

  /** Returns the offsets below {@code end} that {@code filter} accepts, less their ancestors. */
  private BitSet selectMaximal(int end, IntPredicate filter) {
    BitSet selected = new BitSet();
    BitSet superseded = new BitSet();
    for (int offset = end - 1; offset >= 0; offset = superseded.previousClearBit(offset - 1)) {
      if (filter.test(offset)) {
        selected.set(offset);
        superseded.or(ancestors.get(offset));
      }
    }
    return selected;
  }

  private List<RosterEntry> select(BitSet offsets) {
    List<RosterEntry> selected = new ArrayList<>();
    offsets.stream().forEach(offset -> selected.add(0, entries.get(offset)));
    return selected;
  }

  private int getVersion(int offset) {
    return entries.get(offset).getMember().version();
  }
}
