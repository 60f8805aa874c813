package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.vikela.core.kernel.Kernel;

/** Combines the roster's standings with what this device may have forgotten. */
final class Standings {
  private final Kernel kernel;
  private final Roster roster;
  private final RosterRecovery recovery;
  private final RevokedHandsets revokedHandsets;
  private final List<IntConsumer> listeners = new ArrayList<>();
  private boolean wasProvedOutdated;

  Standings(
      Kernel kernel, Roster roster, RosterRecovery recovery, RevokedHandsets revokedHandsets) {
    this.kernel = kernel;
    this.roster = roster;
    this.recovery = recovery;
    this.revokedHandsets = revokedHandsets;
    wasProvedOutdated = isProvedOutdated();
    recovery.setListener(this::notifyAllIndexes);
  }

  Standing getStanding(int index, long incarnation) {
    Standing stated = roster.getStanding(index, Member.getGenerationOf(incarnation));
    if (stated == Standing.REVOKED || revokedHandsets.containsHandset(index, incarnation)) {
      return Standing.REVOKED;
    }
    return isStandingKnown(index) ? stated : Standing.UNVERIFIED;
  }

  /** An unverified handset has the cut that the roster states. */
  CatalogCut getCatalogCut(int index, long generation) {
    return revokedHandsets.containsHandset(index, Member.getFirstIncarnationOf((int) generation))
        ? new CatalogCuts(roster).getCut(index, generation, Standing.REVOKED)
        : new CatalogCuts(roster).getCut(index, generation);
  }

  boolean isStandingKnown(int index) {
    return !isProvedOutdated()
        && recovery.isStandingKnown(index)
        && !revokedHandsets.isRevocationForgotten(index);
  }

  /** Returns whether the commit counter proves that a recovering roster lacks a revocation. */
  boolean isProvedOutdated() {
    return recovery.isRecovering() && revokedHandsets.isRevocationMissingSinceLoad();
  }

  void addListener(IntConsumer listener) {
    listeners.add(listener);
  }

  /**
   * Lists the handsets that {@code entry} revokes in the commit counter, unless a delegated key has
   * signed it.
   */
  void recordRevocations(RosterEntry entry) {
    Member member = entry.getMember();
    if (member.isDelegated()) {
      return;
    }
    for (int generation : entry.listRevokedGenerations()) {
      Member handset = roster.findHandset(member.index(), generation, candidate -> true);
      if (handset != null && roster.getStanding(member.index(), generation) == Standing.REVOKED) {
        revokedHandsets.addHandset(handset);
        kernel.recordRevocation(member.version());
      }
    }
  }

  /** Calls the listeners for a new entry at {@code index}. */
  void notifyEntry(int index) {
    revokedHandsets.removeReinstatedHandsets().forEach(this::notifyIndex);
    if (wasProvedOutdated != isProvedOutdated()) {
      notifyAllIndexes();
    } else if (index != RosterEntry.SETTINGS_INDEX && roster.findFacility(index) == null) {
      notifyIndex(index);
    }
  }

  private void notifyAllIndexes() {
    wasProvedOutdated = isProvedOutdated();
    if (!listeners.isEmpty()) {
      roster.listDeviceIndexes().forEach(this::notifyIndex);
    }
  }

  private void notifyIndex(int index) {
    listeners.forEach(listener -> listener.accept(index));
  }
}
