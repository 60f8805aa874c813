package org.vikela.core.identity;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one device that end its handsets.
 *
 * @param entries the valid entries, parents first
 * @param lapsedFilter accepts the entries whose revocations and retirements do not count
 */
record HandsetEnds(List<RosterEntry> entries, Predicate<RosterEntry> lapsedFilter) {
  /** Returns the first revocation of {@code generation} that has not lapsed. */
  @Nullable RosterEntry findRevocation(long generation) {
    return findEntry(entry -> revokes(entry, generation) && !hasLapsed(entry));
  }

  @Nullable RosterEntry findRetirement(long generation) {
    return findEntry(entry -> retires(entry, generation) && !hasLapsed(entry));
  }

  /** Returns the first entry that revoked, retired or replaced {@code generation}. */
  @Nullable RosterEntry findFirstWithdrawal(long generation) {
    boolean hasLapsed = hasLapsedEnd(generation);
    RosterEntry revocation = findRevocation(generation);
    RosterEntry retirement = findRetirement(generation);
    return findEntry(
        entry ->
            entry.getMember().generation() > generation
                || entry.equals(revocation)
                || entry.equals(retirement)
                || (!hasLapsed && statesEnd(entry, generation)));
  }

  /** An entry can repeat an end whose own entry is missing, or one that has lapsed. */
  boolean hasRepeatedEnd(long generation) {
    return findEntry(entry -> statesEnd(entry, generation)) != null && !hasLapsedEnd(generation);
  }

  boolean hasLapsedEnd(long generation) {
    return findEntry(
            entry -> hasLapsed(entry) && (revokes(entry, generation) || retires(entry, generation)))
        != null;
  }

  /** Returns how many handsets have a revocation that has lapsed. */
  int countLapsedRevocations() {
    return (int)
        entries.stream()
            .filter(this::hasLapsed)
            .flatMap(entry -> entry.listRevokedGenerations().stream())
            .distinct()
            .count();
  }

  private boolean hasLapsed(RosterEntry entry) {
    return lapsedFilter.test(entry);
  }

  private @Nullable RosterEntry findEntry(Predicate<RosterEntry> filter) {
    return entries.stream().filter(filter).findFirst().orElse(null);
  }

  private static boolean revokes(RosterEntry entry, long generation) {
    return entry.listRevokedGenerations().contains((int) generation);
  }

  private static boolean retires(RosterEntry entry, long generation) {
    return entry.listRetiredGenerations().contains((int) generation);
  }

  private static boolean statesEnd(RosterEntry entry, long generation) {
    return entry.getMember().generation() == generation && entry.getMember().revoked();
  }
}
