package org.vikela.core.identity;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.StaleStoreException;

/** What a device's roster states about the handset that it runs on. */
final class OwnHandset {
  private final Kernel kernel;
  private final Roster roster;
  private final Member enrolled;
  private final PublicKeys keys;
  private final OwnIndexes indexes;
  private Member self;
  private boolean withdrawn;

  OwnHandset(Kernel kernel, Roster roster, Identity identity) {
    this.kernel = kernel;
    this.roster = roster;
    enrolled = identity.getMember();
    keys = identity.keys().getPublicKeys();
    indexes = OwnIndexes.find(roster, enrolled, keys);
    self = indexes.former().isEmpty() ? enrolled : getEntry().getMember();
    updateSelf();
  }

  Member getSelf() {
    return self;
  }

  OwnIndexes getIndexes() {
    return indexes;
  }

  boolean isWithdrawn() {
    return withdrawn;
  }

  boolean mayBeReinstated() {
    return withdrawn
        && roster.listEntries(indexes.current()).stream()
            .filter(
                entry -> !entry.getMember().isDelegated() && entry.findVoidEnrolmentId() == null)
            .noneMatch(
                entry ->
                    entry.listRevokedGenerations().contains(self.generation())
                        || entry.listRetiredGenerations().contains(self.generation())
                        || (!hasOwnKey(entry.getKeys())
                            && entry.getMember().generation() >= self.generation()));
  }

  /** Returns an entry of this handset, one of the programme's key if any, and then its proofs. */
  List<RosterEntry> listEntries() {
    RosterEntry preferred =
        roster.listEntries(indexes.current()).stream()
            .filter(entry -> hasOwnKey(entry.getKeys()))
            .filter(entry -> !entry.getMember().isDelegated() && !entry.getMember().revoked())
            .findFirst()
            .orElseGet(this::getEntry);
    return roster.addProofs(List.of(preferred));
  }

  /** Follows a new entry, which may have changed this handset's index if {@code isAtOwnIndex}. */
  void onEntryAdded(boolean isAtOwnIndex) {
    if (isAtOwnIndex) {
      boolean wasWithdrawn = withdrawn;
      updateSelf();
      if (withdrawn && !wasWithdrawn) {
        RecoveryWindow.recordStart(kernel);
      }
      fenceIfGenerationIsShared();
    }
    if (withdrawn && !OwnIndexes.find(roster, enrolled, keys).equals(indexes)) {
      kernel.requestReload();
    }
  }

  private void updateSelf() {
    Member latest = Objects.requireNonNull(roster.findMember(indexes.current()));
    withdrawn = latest.revoked() || !hasOwnKey(roster.getKeys(latest));
    self =
        !withdrawn
            ? latest
            : roster.listEntries(indexes.current()).stream()
                .filter(entry -> hasOwnKey(entry.getKeys()))
                .map(RosterEntry::getMember)
                .filter(entry -> !entry.revoked())
                .findFirst()
                .orElse(self);
  }

  /**
   * Two handsets that two laptops enrolled with one generation start with the same incarnation, and
   * so share their streams. The one that stays takes a new incarnation.
   */
  private void fenceIfGenerationIsShared() {
    if (!withdrawn
        && kernel.getIncarnation() == self.getFirstIncarnation()
        && roster.getHistory(self.index()).hasConcurrentHandset()) {
      throw new StaleStoreException(kernel.chooseCommitNumberAbove(0));
    }
  }

  private RosterEntry getEntry() {
    return Objects.requireNonNull(roster.findEntryByKey(indexes.current(), keys.agreementKey()));
  }

  private boolean hasOwnKey(PublicKeys other) {
    return Arrays.equals(other.agreementKey(), keys.agreementKey());
  }
}
