package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.vikela.core.identity.CatalogCut.State;

/**
 * Derives each handset's {@link CatalogCut} from a roster. The latest whole cut since the handset's
 * last grant of the right to publish is in force. Of concurrent cuts, only what each keeps applies.
 * Replacement alone ends no right.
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
    List<List<RosterEntry>> cuts =
        missingState == State.NONE ? List.of() : listCuts(index, generation);
    if (cuts.isEmpty()) {
      return new CatalogCut(missingState);
    }
    Set<Long> hashes = collectHashes(cuts.get(0));
    cuts.stream().skip(1).forEach(parts -> hashes.retainAll(collectHashes(parts)));
    boolean isFinal = cuts.stream().allMatch(parts -> getPart(parts.get(0)).isFinal());
    return new CatalogCut(isFinal ? State.FINAL : State.SIGNED, hashes);
  }

  /** Returns the latest entry of each handset that has lost the right to publish, by index. */
  public List<Member> listFormerPublishers() {
    List<Member> handsets = new ArrayList<>();
    MemberTable members = roster.getState().getMembers();
    for (int rank = 0; rank < members.getMemberCount(); rank++) {
      if (roster.getState().findSolePosition(members.getIndex(rank)) != LongIntMap.ABSENT) {
        continue;
      }
      Member device = roster.getMembers().get(rank);
      for (int generation = 0; generation <= device.generation(); generation++) {
        Standing standing = roster.getStanding(device.index(), generation);
        if (getMissingState(device.index(), generation, standing) != State.NONE) {
          handsets.add(roster.findHandset(device.index(), generation, entry -> true));
        }
      }
    }
    return handsets;
  }

  /** Returns the {@link #listFormerPublishers} that have no signed cut. */
  public List<Member> listPublishersWithoutCut() {
    List<Member> handsets = listFormerPublishers();
    handsets.removeIf(handset -> getCut(handset.index(), handset.generation()).isSigned());
    return handsets;
  }

  /** Returns the entries from which another device derives the same cut. */
  public List<RosterEntry> listProof(int index, long generation) {
    List<RosterEntry> entries = roster.listEntries(index);
    int grantVersion = getGrantVersion(index, generation);
    entries.removeIf(entry -> entry.getMember().version() <= grantVersion && !isRevocation(entry));
    listCuts(index, generation).forEach(entries::addAll);
    return roster.addProofs(entries);
  }

  /** Returns the signer's date of a handset's revocation, or {@link Long#MAX_VALUE}. */
  public long getRevocationWallMillis(int index, int generation) {
    return roster.listEntries(index).stream()
        .filter(entry -> entry.listRevokedGenerations().contains(generation))
        .mapToLong(RosterEntry::getSigningWallMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private State getMissingState(int index, long generation, Standing standing) {
    if (!hadRight(index, generation)) {
      return State.NONE;
    }
    RosterEntry withdrawal =
        standing == Standing.ENROLLED
            ? null
            : roster.getHistory(index).getEnds().findFirstWithdrawal(generation);
    boolean withdrawnBeforeUpgrade = withdrawal != null && !withdrawal.statesHandsets();
    if (standing == Standing.REVOKED) {
      return withdrawnBeforeUpgrade && isRevocation(Objects.requireNonNull(withdrawal))
          ? State.MISSING_AFTER_UPGRADE
          : State.MISSING_AFTER_REVOCATION;
    } else if (withdrawnBeforeUpgrade) {
      return State.MISSING_AFTER_UPGRADE;
    }
    Member latest =
        standing == Standing.ENROLLED
            ? roster.findMember(index)
            : roster.findHandset(index, generation, entry -> true);
    return standing == Standing.RETIRED || !Objects.requireNonNull(latest).enrolment().publisher()
        ? State.MISSING
        : State.NONE;
  }

  /** Either of two handsets that two laptops enrolled with one generation may have had it. */
  private boolean hadRight(int index, long generation) {
    return roster.findHandset(index, generation, entry -> entry.enrolment().publisher()) != null
        || (generation > 0
            && roster.listEntries(index).stream()
                .anyMatch(entry -> entry.getMember().grantsPublishing(generation)));
  }

  /** Returns the entries of each whole cut that no other supersedes. */
  private List<List<RosterEntry>> listCuts(int index, long generation) {
    int grantVersion = getGrantVersion(index, generation);
    EntryGraph graph = roster.getState().readProgramGraph();
    List<RosterEntry> entries = graph.listEntries();
    Map<Long, List<RosterEntry>> cutsByLastId = new HashMap<>();
    Map<Long, Map<Integer, RosterEntry>> partsByCut = new HashMap<>();
    for (int offset = entries.size() - 1; offset >= 0; offset--) {
      RosterEntry entry = entries.get(offset);
      CutPart part = entry.getMember().version() > grantVersion ? entry.findCutPart() : null;
      if (part != null && part.index() == index && part.generation() == generation) {
        Map<Integer, RosterEntry> parts =
            partsByCut.computeIfAbsent(part.cutId(), id -> new LinkedHashMap<>());
        parts.putIfAbsent(part.partIndex(), entry);
        if (parts.size() == part.partCount()) {
          List<RosterEntry> cut = new ArrayList<>(parts.values());
          cutsByLastId.put(cut.get(0).getId(), cut);
          partsByCut.remove(part.cutId());
        }
      }
    }
    return graph.listLatest(entry -> cutsByLastId.containsKey(entry.getId())).stream()
        .map(entry -> Objects.requireNonNull(cutsByLastId.get(entry.getId())))
        .collect(Collectors.toList());
  }

  private static Set<Long> collectHashes(List<RosterEntry> parts) {
    Set<Long> hashes = new HashSet<>();
    parts.forEach(entry -> hashes.addAll(getPart(entry).hashes()));
    return hashes;
  }

  /** An edit that only repeats the right is no grant, so one that is concurrent undoes no cut. */
  private int getGrantVersion(int index, long generation) {
    MemberHistory history = roster.getState().findHistory(index);
    return history == null
        ? 0
        : history
            .getGraph()
            .findLastSetVersion(entry -> entry.getMember().grantsPublishing(generation));
  }

  private static boolean isRevocation(RosterEntry entry) {
    return entry.getMember().revoked();
  }

  private static CutPart getPart(RosterEntry entry) {
    return Objects.requireNonNull(entry.findCutPart());
  }
}
