package org.vikela.scenario;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * A scenario whose tables are streamed from files or from a generator. Every pass over a table
 * yields the same rows in row order, and throws {@link ScenarioException} at the first invalid row.
 * Passes may run concurrently. The optional tables are empty by default.
 */
public interface ScenarioSource {
  ScenarioHeader getHeader();

  /** Streams the contacts, unsorted and unmerged. */
  void forEachContact(Consumer<Contact> consumer);

  default void forEachAttendance(Consumer<Attendance> consumer) {}

  /** Streams the coverage, unsorted and unmerged. */
  default void forEachCoverage(Consumer<Coverage> consumer) {}

  /** Streams the narrowband links, unsorted. */
  default void forEachLink(Consumer<NarrowbandLink> consumer) {}

  default void forEachNote(Consumer<Note> consumer) {}

  default void forEachPublication(Consumer<Publication> consumer) {}

  default void forEachRequest(Consumer<FileRequest> consumer) {}

  default void forEachFault(Consumer<Fault> consumer) {}

  default void forEachTrip(Consumer<PlannedTrip> consumer) {}

  /** Loads the whole scenario. */
  default Scenario load() {
    return loadSlice(device -> true);
  }

  /**
   * Loads the notes (by sender), publications, requests and faults of the local devices, and every
   * encounter that includes one. Other devices' traffic is never held; all contacts are held during
   * the call, at about 100 bytes each.
   */
  default Scenario loadSlice(IntPredicate isLocal) {
    ForkJoinTask<List<Note>> notes =
        ForkJoinTask.adapt(
                () -> collectRows(this::forEachNote, (Note row) -> isLocal.test(row.sender())))
            .fork();
    ContactGraph graph = loadContactGraph().selectEncounters(isLocal);
    List<Publication> publications = collectRows(this::forEachPublication, row -> true);
    Map<String, Long> fileSizes = new HashMap<>();
    publications.forEach(row -> fileSizes.put(row.fileId(), row.sizeBytes()));
    publications.removeIf(row -> !isLocal.test(row.publisher()));
    return new Scenario(
        getHeader(),
        graph.contacts(),
        graph.gatherings(),
        notes.join(),
        publications,
        fileSizes,
        collectRows(this::forEachRequest, row -> isLocal.test(row.device())),
        collectRows(this::forEachFault, row -> isLocal.test(row.device())),
        collectRows(this::forEachTrip, row -> isLocal.test(row.device())),
        loadCoverage(),
        loadLinks());
  }

  /** Loads the coverage of enrolled devices, as {@link Scenario#coverage} has it. */
  default List<Coverage> loadCoverage() {
    Enrolments enrolments = new Enrolments(getHeader().devices());
    List<Coverage> rows = new ArrayList<>();
    forEachCoverage(row -> enrolments.clipCoverage(row, rows::add));
    return Coverage.sortAndMerge(rows);
  }

  /** Loads the links of enrolled devices, as {@link Scenario#links} has them. */
  default List<NarrowbandLink> loadLinks() {
    Enrolments enrolments = new Enrolments(getHeader().devices());
    List<NarrowbandLink> rows = new ArrayList<>();
    forEachLink(
        row ->
            enrolments.clipContact(
                row.toContact(),
                clipped -> rows.add(row.withInterval(clipped.startMicros(), clipped.endMicros()))));
    return NarrowbandLink.sortAndTrim(rows);
  }

  /** Loads all contacts and gatherings of enrolled devices, and no traffic. */
  default ContactGraph loadContactGraph() {
    Enrolments enrolments = new Enrolments(getHeader().devices());
    List<Contact> contacts = new ArrayList<>();
    forEachContact(row -> enrolments.clipContact(row, contacts::add));
    Contact.sortAndMerge(contacts);
    List<Attendance> attendances = new ArrayList<>();
    forEachAttendance(row -> enrolments.clipAttendance(row, attendances::add));
    return new ContactGraph(
        getHeader().devices().size(), contacts, Gathering.groupAttendances(attendances));
  }

  private static <T> List<T> collectRows(Consumer<Consumer<T>> table, Predicate<T> filter) {
    List<T> rows = new ArrayList<>();
    table.accept(
        row -> {
          if (filter.test(row)) {
            rows.add(row);
          }
        });
    return rows;
  }
}
