package org.vikela.core.file.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.identity.Scope;
import org.vikela.core.identity.ScopeSet;

/**
 * The assignments of a catalog. Each applies to its title and to the versions that replace it later
 * or concurrently. A title has the union of those that no other supersedes, in any order of
 * arrival.
 */
public final class AssignmentIndex {
  /** {@code source} is as in {@link Assignment.Context}. */
  private record Entry(long source, Scope scope, Assignment assignment) {}

  private final Set<Entry> entries = new HashSet<>();

  /**
   * Every replacement so far: a version keeps what it inherited if its predecessor is withdrawn.
   */
  private final Map<FileId, Set<FileId>> successorIds = new HashMap<>();

  /** The replacements that a release after 0.4.0 signed. */
  private final Map<FileId, Set<FileId>> durableSuccessorIds = new HashMap<>();

  /** The replacements that no rollback or withdrawal has ended. */
  private final Map<FileId, Set<FileId>> currentSuccessorIds = new HashMap<>();

  /** The highest revision that names each title. */
  private final Map<FileId, Long> maxRevisions = new HashMap<>();

  /** The highest revision of each title's assignments that have no context. */
  private final Map<FileId, Long> contextFreeRevisions = new HashMap<>();

  private @Nullable Map<FileId, List<Entry>> entriesById;

  /** Returns the titles to which any assignment applies. Their listings may arrive later. */
  public List<FileId> listIds() {
    return new ArrayList<>(getEntriesById().keySet());
  }

  /** Returns the audience that the devices of {@code scope} see. */
  public VillageSet getVillages(FileId id, Scope scope) {
    return getVillages(id, ScopeSet.of(List.of(scope)));
  }

  public VillageSet getVillages(FileId id, ScopeSet scopes) {
    List<Entry> visible = new ArrayList<>(listEntries(id));
    visible.removeIf(entry -> !scopes.containsScope(entry.scope()));
    Map<Long, Long> superseded = new HashMap<>();
    for (Entry entry : visible) {
      Assignment.Context context = entry.assignment().context();
      if (context != null) {
        context
            .supersededRevisions()
            .forEach((source, revision) -> superseded.merge(source, revision, Math::max));
      }
    }
    return visible.stream()
        .filter(
            entry -> entry.assignment().revision() > superseded.getOrDefault(entry.source(), 0L))
        .map(entry -> entry.assignment().villages())
        .reduce(VillageSet.EMPTY, VillageSet::computeUnion);
  }

  boolean hasAssignments(FileId id) {
    return !listEntries(id).isEmpty();
  }

  /** Returns the titles that have ever replaced {@code id}, directly or not. */
  public Set<FileId> collectLaterVersions(FileId id) {
    Set<FileId> ids = collectVersions(id, (predecessor, successor) -> true);
    ids.remove(id);
    return ids;
  }

  /** Returns a statement that supersedes all the assignments that apply to {@code id}. */
  Assignment createAssignment(FileId id, VillageSet villages) {
    Map<Long, Long> superseded = new TreeMap<>();
    listEntries(id)
        .forEach(
            entry -> superseded.merge(entry.source(), entry.assignment().revision(), Math::max));
    List<Long> successorKeys =
        collectLaterVersions(id).stream().map(FileId::word0).collect(Collectors.toList());
    return new Assignment(
        id,
        superseded.values().stream().reduce(maxRevisions.getOrDefault(id, 0L), Math::max) + 1,
        villages,
        new Assignment.Context(superseded, successorKeys, false));
  }

  void addAssignment(LogId signer, Assignment assignment) {
    maxRevisions.merge(assignment.id(), assignment.revision(), Math::max);
    if (assignment.context() != null && assignment.context().restated()) {
      return;
    }
    entries.add(new Entry(signer.nonce() + assignment.id().word0(), signer.getScope(), assignment));
    if (assignment.context() == null) {
      contextFreeRevisions.merge(assignment.id(), assignment.revision(), Math::max);
    }
    entriesById = null;
  }

  /** Updates the replacements of {@code title}, to which {@code added} was just applied. */
  void addListing(Title title, Listing added) {
    FileId id = title.getId();
    if (added.replacedBy() != null) {
      successorIds.computeIfAbsent(id, key -> new HashSet<>()).add(added.replacedBy());
      if (added.statesRetractionCount()) {
        durableSuccessorIds.computeIfAbsent(id, key -> new HashSet<>()).add(added.replacedBy());
      }
    }
    if (successorIds.containsKey(id)) {
      currentSuccessorIds.put(
          id,
          title.getListings().stream()
              .map(Listing::replacedBy)
              .filter(Objects::nonNull)
              .collect(Collectors.toSet()));
      entriesById = null;
    }
  }

  private List<Entry> listEntries(FileId id) {
    return getEntriesById().getOrDefault(id, List.of());
  }

  private Map<FileId, List<Entry>> getEntriesById() {
    if (entriesById == null) {
      entriesById = new TreeMap<>();
      for (Entry entry : entries) {
        Assignment assignment = entry.assignment();
        if (assignment.revision() < contextFreeRevisions.getOrDefault(assignment.id(), 0L)) {
          continue;
        }
        for (FileId id :
            collectVersions(
                assignment.id(),
                (predecessor, successor) -> isInherited(assignment, predecessor, successor))) {
          entriesById.computeIfAbsent(id, key -> new ArrayList<>()).add(entry);
        }
      }
    }
    return entriesById;
  }

  private boolean isInherited(Assignment assignment, FileId predecessorId, FileId successorId) {
    Assignment.Context context = assignment.context();
    return !contextFreeRevisions.containsKey(successorId)
        && (context != null
            ? !context.successorKeys().contains(successorId.word0())
            : durableSuccessorIds.getOrDefault(predecessorId, Set.of()).contains(successorId)
                || currentSuccessorIds.getOrDefault(predecessorId, Set.of()).contains(successorId));
  }

  /** Returns {@code firstId}, and the later versions that it reaches through {@code filter}. */
  private Set<FileId> collectVersions(FileId firstId, BiPredicate<FileId, FileId> filter) {
    Set<FileId> ids = new TreeSet<>();
    Deque<FileId> pending = new ArrayDeque<>(List.of(firstId));
    while (!pending.isEmpty()) {
      FileId id = pending.remove();
      if (ids.add(id)) {
        successorIds.getOrDefault(id, Set.of()).stream()
            .filter(successor -> filter.test(id, successor))
            .forEach(pending::add);
      }
    }
    return ids;
  }
}
