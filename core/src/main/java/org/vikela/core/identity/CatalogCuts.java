package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.vikela.core.identity.CatalogCut.State;

/**
 * Derives each handset's {@link CatalogCut} from a roster. The latest whole cut since the handset's
 * last grant of the right to publish is in force. Replacement alone ends no right.
 */
public final class CatalogCuts {
  private final Roster roster;

  public CatalogCuts(Roster roster) {
    this.roster = roster;
  }

  /**
   * Returns the cut of one handset. For one that has lost its right, it reads every cut's entry.
   */
  public CatalogCut getCut(int index, long generation) {
    return getCut(index, generation, roster.getStanding(index, generation));
  }

  CatalogCut getCut(int index, long generation, Standing standing) {
    State missingState = getMissingState(index, generation, standing);
    List<RosterEntry> parts = missingState == State.NONE ? List.of() : listParts(index, generation);
    if (parts.isEmpty()) {
      return new CatalogCut(missingState);
    }
    Set<Long> hashes = new HashSet<>();
    parts.forEach(entry -> hashes.addAll(getPart(entry).hashes()));
    return new CatalogCut(getPart(parts.get(0)).isFinal() ? State.FINAL : State.SIGNED, hashes);
  }

  /** Returns the latest entry of each handset that has lost the right to publish, by index. */
  public List<Member> listFormerPublishers() {
    List<Member> handsets = new ArrayList<>();
    for (Member device : roster.getMembers()) {
      if (roster.hasOneEntry(device)) {
        continue;
      }
      for (int generation = 0; generation <= device.generation(); generation++) {
        Standing standing = roster.getStanding(device.index(), generation);
        if (getMissingState(device.index(), generation, standing) != State.NONE) {
          handsets.add(roster.findHandset(device.index(), generation, entry -> true));
        }
      }
    }
    return handsets;
  }

  /** Returns the entries from which another device derives the same cut. */
  public List<RosterEntry> listProof(int index, long generation) {
    List<RosterEntry> entries = roster.listEntriesOfAllBranches(index);
    int grantVersion = getGrantVersion(index, generation);
    entries.removeIf(entry -> entry.getMember().version() <= grantVersion && !isRevocation(entry));
    entries.addAll(listParts(index, generation));
    return entries;
  }

  /** Returns the signer's date of a handset's revocation, or {@link Long#MAX_VALUE}. */
  public long getRevocationWallMillis(int index, int generation) {
    return roster.listEntriesOfAllBranches(index).stream()
        .filter(entry -> entry.listRevokedGenerations().contains(generation))
        .mapToLong(RosterEntry::getSigningWallMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private State getMissingState(int index, long generation, Standing standing) {
    if (roster.findHandset(index, generation, entry -> entry.enrolment().publisher()) == null) {
      return State.NONE;
    }
    RosterEntry withdrawal =
        standing == Standing.ENROLLED ? null : roster.findFirstWithdrawal(index, generation);
    boolean withdrawnBeforeUpgrade = withdrawal != null && !withdrawal.statesHandsets();
    if (standing == Standing.REVOKED) {
      return withdrawnBeforeUpgrade && isRevocation(Objects.requireNonNull(withdrawal))
          ? State.MISSING_AFTER_UPGRADE
          : State.MISSING_AFTER_REVOCATION;
    } else if (withdrawnBeforeUpgrade) {
      return State.MISSING_AFTER_UPGRADE;
    }
    Member latest = Objects.requireNonNull(roster.findHandset(index, generation, entry -> true));
    return standing == Standing.RETIRED || !latest.enrolment().publisher()
        ? State.MISSING
        : State.NONE;
  }

  /** Returns the entries of the cut in force, the last first, or none. */
  private List<RosterEntry> listParts(int index, long generation) {
    int grantVersion = getGrantVersion(index, generation);
    List<RosterEntry> parts = new ArrayList<>();
    int firstVersion = 0;
    for (RosterEntry entry : roster.listEntries(RosterEntry.SETTINGS_INDEX)) {
      int version = entry.getMember().version();
      CutPart part = version > grantVersion ? entry.findCutPart() : null;
      if (part != null && part.index() == index && part.generation() == generation) {
        if (version - part.partIndex() != firstVersion) {
          firstVersion = version - part.partIndex();
          parts.clear();
        }
        parts.add(entry);
        if (parts.size() == part.partCount()) {
          return parts;
        }
      }
    }
    return List.of();
  }

  private int getGrantVersion(int index, long generation) {
    Member grant =
        roster.findHandset(index, generation, entry -> entry.grantsPublishing(generation));
    return grant == null ? 0 : grant.version();
  }

  private static boolean isRevocation(RosterEntry entry) {
    return entry.getMember().revoked();
  }

  private static CutPart getPart(RosterEntry entry) {
    return Objects.requireNonNull(entry.findCutPart());
  }
}
