package org.vikela.core.message.inbox;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.inbox.NoteResolver.Link;
import org.vikela.core.message.inbox.NoteResolver.Records;

/**
 * The versions of one referral, in a total order (journal/corrections.md).
 *
 * <p>Notes with one {@code instanceID} or one request digest are copies of one version. Notes
 * belong to one referral if copies, corrections and ODK edits connect them. A version follows those
 * that it replaces, and otherwise those that were sent before it. So the order does not depend on
 * arrival, and only the last version is current.
 */
final class VersionGraph {
  /** Bounds the reads for one status. The nearest notes are read first. */
  private static final int MAX_NOTE_COUNT = 256;

  private static final class Version {
    /** The order in which the versions were first sent. */
    final int sendIndex;

    final List<InboxRecord> copies = new ArrayList<>();
    final Set<Version> predecessors = new LinkedHashSet<>();

    Version(int sendIndex) {
      this.sendIndex = sendIndex;
    }
  }

  private record Edge(Version successor, Version predecessor) {}

  private final Records records;
  private final Map<Long, InboxRecord> notesById = new LinkedHashMap<>();
  private final List<InboxRecord> earlierNotes = new ArrayList<>();
  private final List<InboxRecord> copies = new ArrayList<>();
  private final List<InboxRecord> laterNotes = new ArrayList<>();

  /** Loads {@code note} and the notes that pass {@code filter} and are connected through such. */
  VersionGraph(Records records, InboxRecord note, Predicate<InboxRecord> filter) {
    this.records = records;
    loadNotes(note, filter);
    if (notesById.size() == 1) {
      copies.add(note);
      return;
    }
    for (Version version : sortVersions()) {
      if (version.copies.contains(note)) {
        copies.addAll(version.copies);
      } else {
        List<InboxRecord> side = copies.isEmpty() ? earlierNotes : laterNotes;
        version.copies.forEach(copy -> side.add(0, copy));
      }
    }
  }

  /** Returns the notes of the versions before that of the graph's note, the latest first. */
  List<InboxRecord> listEarlierNotes() {
    return earlierNotes;
  }

  /** Returns the notes of the versions after that of the graph's note, the latest first. */
  List<InboxRecord> listLaterNotes() {
    return laterNotes;
  }

  /** Returns the graph's note and the other copies of its version. */
  List<InboxRecord> listCopies() {
    return copies;
  }

  /** Returns whether every note but the graph's own passes {@code filter}. */
  boolean allOthersMatch(Predicate<InboxRecord> filter) {
    return notesById.values().stream().skip(1).allMatch(filter);
  }

  /** Returns the ids of the notes that {@code note} directly replaces. The inbox may lack some. */
  static List<Long> listPredecessorIds(Records records, InboxRecord note) {
    List<Long> ids = new ArrayList<>(note.listCorrectedIds());
    ids.addAll(listLinks(records, Link.SHARES_INSTANCE, note, getFormIds(note).deprecatedDigest()));
    return ids;
  }

  /** Returns the ids of the notes that directly replace {@code note}. The inbox may lack some. */
  static List<Long> listSuccessorIds(Records records, InboxRecord note) {
    List<Long> ids = note.facts().listSubjects(Fact.CORRECTED_BY);
    ids.addAll(listLinks(records, Link.CORRECTS, note, note.messageId()));
    ids.addAll(listLinks(records, Link.DEPRECATES, note, getFormIds(note).instanceDigest()));
    return ids;
  }

  /**
   * Returns the ids of the notes that are one edge from {@code note}. Two corrections of one note
   * are adjacent, since the inbox may lack that.
   *
   * @param expandedIds the notes whose corrections one traversal has listed; this call adds to it
   */
  static List<Long> listAdjacentIds(Records records, InboxRecord note, Set<Long> expandedIds) {
    List<Long> ids = listSuccessorIds(records, note);
    expandedIds.add(note.messageId());
    ids.addAll(listPredecessorIds(records, note));
    ids.addAll(listLinks(records, Link.SHARES_INSTANCE, note, getFormIds(note).instanceDigest()));
    ids.addAll(listLinks(records, Link.SHARES_REQUEST, note, note.requireNote().requestDigest()));
    for (long correctedId : note.listCorrectedIds()) {
      if (expandedIds.add(correctedId)) {
        ids.addAll(listLinks(records, Link.CORRECTS, note, correctedId));
      }
    }
    return ids;
  }

  private void loadNotes(InboxRecord first, Predicate<InboxRecord> filter) {
    notesById.put(first.messageId(), first);
    Set<Long> visitedIds = new HashSet<>(notesById.keySet());
    Set<Long> expandedIds = new HashSet<>();
    Deque<InboxRecord> pending = new ArrayDeque<>(notesById.values());
    while (!pending.isEmpty() && notesById.size() < MAX_NOTE_COUNT) {
      for (long id : listAdjacentIds(records, pending.remove(), expandedIds)) {
        InboxRecord note =
            visitedIds.add(id) ? records.findRecord(first.stream().sender(), id) : null;
        if (note != null && filter.test(note)) {
          notesById.put(id, note);
          pending.add(note);
        }
      }
    }
  }

  /** Returns the versions, the oldest first. */
  private Set<Version> sortVersions() {
    List<InboxRecord> notes = new ArrayList<>(notesById.values());
    notes.sort(NoteResolver.SEND_ORDER);
    Map<Long, Version> versionsByKey = new LinkedHashMap<>();
    Map<Long, Version> versionsById = new HashMap<>();
    for (InboxRecord note : notes) {
      Version version =
          versionsByKey.computeIfAbsent(
              computeVersionKey(note), key -> new Version(versionsByKey.size()));
      version.copies.add(note);
      versionsById.put(note.messageId(), version);
    }
    List<Edge> lateEdges = new ArrayList<>();
    for (InboxRecord note : notes) {
      Version version = Objects.requireNonNull(versionsById.get(note.messageId()));
      for (long id : listPredecessorIds(records, note)) {
        Version predecessor = versionsById.get(id);
        if (predecessor != null && predecessor.sendIndex < version.sendIndex) {
          version.predecessors.add(predecessor);
        } else if (predecessor != null) {
          lateEdges.add(new Edge(version, predecessor));
        }
      }
    }
    // Only an edge to a version that was sent later can close a cycle.
    for (Edge edge : lateEdges) {
      if (!addInPostorder(edge.predecessor, new HashSet<>()).contains(edge.successor)) {
        edge.successor.predecessors.add(edge.predecessor);
      }
    }
    Set<Version> sorted = new LinkedHashSet<>();
    versionsByKey.values().forEach(version -> addInPostorder(version, sorted));
    return sorted;
  }

  private static Set<Version> addInPostorder(Version version, Set<Version> sorted) {
    if (!sorted.contains(version)) {
      version.predecessors.stream()
          .sorted(Comparator.comparingInt(predecessor -> predecessor.sendIndex))
          .forEachOrdered(predecessor -> addInPostorder(predecessor, sorted));
      sorted.add(version);
    }
    return sorted;
  }

  /** A correction that keeps the {@code instanceID} of a note that it names is no copy of that. */
  private long computeVersionKey(InboxRecord note) {
    Long instanceDigest = getFormIds(note).instanceDigest();
    Long requestDigest = note.requireNote().requestDigest();
    for (long id : note.listCorrectedIds()) {
      InboxRecord named = notesById.get(id);
      if (named != null && Objects.equals(getFormIds(named).instanceDigest(), instanceDigest)) {
        instanceDigest = null;
      }
      if (named != null && Objects.equals(named.requireNote().requestDigest(), requestDigest)) {
        requestDigest = null;
      }
    }
    return instanceDigest != null
        ? instanceDigest
        : Objects.requireNonNullElse(requestDigest, note.messageId());
  }

  private static FormIds getFormIds(InboxRecord note) {
    return note.requireNote().formIds();
  }

  private static List<Long> listLinks(
      Records records, Link link, InboxRecord note, @Nullable Long subject) {
    return subject == null ? List.of() : records.listLinks(link, note.stream().sender(), subject);
  }
}
