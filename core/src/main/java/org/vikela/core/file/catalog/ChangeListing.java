package org.vikela.core.file.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.CatalogChange;
import org.vikela.core.file.model.CatalogChange.Kind;
import org.vikela.core.file.model.FileId;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;

/** Describes stored entries in their order of arrival, which never contradicts that of a log. */
public final class ChangeListing {
  private static final long UNKNOWN_ARRIVAL = -1;

  private record Arrival(HashedEntry entry, long ageClockMicros) {}

  private final Catalog catalog;
  private final Membership membership;
  private final DeviceClock clock;

  public ChangeListing(Catalog catalog, Membership membership, DeviceClock clock) {
    this.catalog = catalog;
    this.membership = membership;
    this.clock = clock;
  }

  /** Returns the entries of every handset of {@code deviceId}. */
  public List<CatalogChange> listChanges(String deviceId) {
    Member device = membership.findMember(deviceId);
    return listChanges(log -> device != null && log.publisherIndex() == device.index());
  }

  /** Returns every suspended entry. */
  public List<CatalogChange> listSuspendedChanges() {
    List<CatalogChange> changes =
        listChanges(catalog.getLogs().getSuspensions()::hasSuspendedEntries);
    changes.removeIf(change -> !change.suspended());
    return changes;
  }

  private List<CatalogChange> listChanges(Predicate<LogId> logFilter) {
    List<Arrival> arrivals = new ArrayList<>();
    PublisherLogs logs = catalog.getLogs();
    for (LogId log : logs.getHeads().keySet()) {
      if (logFilter.test(log)) {
        Map<Integer, Long> arrivalMicros = logs.readArrivals(log);
        long micros = UNKNOWN_ARRIVAL;
        for (HashedEntry entry : logs.listEntries(log)) {
          micros = Math.max(micros, arrivalMicros.getOrDefault(entry.getSequence(), micros));
          arrivals.add(new Arrival(entry, micros));
        }
      }
    }
    arrivals.sort(Comparator.comparingLong(Arrival::ageClockMicros));
    Map<FileId, String> names = new HashMap<>();
    return placeCopiesAfterOriginals(arrivals).stream()
        .map(arrival -> describeEntry(arrival, names))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /**
   * Puts each {@link RetractionCopy} directly after its original, so that no prefix keeps only the
   * copy. Both were signed in one step, which orders the earlier entries of their logs before them.
   */
  private static List<Arrival> placeCopiesAfterOriginals(List<Arrival> arrivals) {
    Map<LogId, Deque<Arrival>> queues = new HashMap<>();
    Map<Long, Arrival> originalsByKey = new HashMap<>();
    Map<Long, Arrival> copiesByKey = new HashMap<>();
    for (Arrival arrival : arrivals) {
      queues.computeIfAbsent(arrival.entry().log(), log -> new ArrayDeque<>()).add(arrival);
      Long key = findStatementKey(arrival);
      if (key != null) {
        (isCopy(arrival) ? copiesByKey : originalsByKey).putIfAbsent(key, arrival);
      }
    }
    List<Arrival> ordered = new ArrayList<>();
    for (Arrival arrival : arrivals) {
      Long key = findStatementKey(arrival);
      for (Arrival next : pollThrough(queues, copiesByKey.getOrDefault(key, arrival))) {
        Arrival original = isCopy(next) ? originalsByKey.get(findStatementKey(next)) : null;
        if (original != null) {
          ordered.addAll(pollThrough(queues, original));
        }
        ordered.add(next);
      }
      ordered.addAll(pollThrough(queues, arrival));
    }
    return ordered;
  }

  /** Removes and returns the queued entries of the log of {@code last}, up to and including it. */
  private static List<Arrival> pollThrough(Map<LogId, Deque<Arrival>> queues, Arrival last) {
    Deque<Arrival> queue = Objects.requireNonNull(queues.get(last.entry().log()));
    List<Arrival> polled = new ArrayList<>();
    while (!queue.isEmpty()
        && queue.getFirst().entry().getSequence() <= last.entry().getSequence()) {
      polled.add(queue.removeFirst());
    }
    return polled;
  }

  private static boolean isCopy(Arrival arrival) {
    return arrival.entry().entry().statement() instanceof RetractionCopy;
  }

  private static @Nullable Long findStatementKey(Arrival arrival) {
    LogId log = arrival.entry().log();
    LogEntry entry = arrival.entry().entry();
    if (entry.statement() instanceof RetractionCopy copy) {
      return copy.toListing(log, entry.expiryMicros()).getStatementKey();
    } else if (entry.statement() instanceof TitleStatement statement) {
      return Listing.fromStatement(log, statement, entry.expiryMicros()).getStatementKey();
    }
    return null;
  }

  /**
   * {@code names} collects the earlier entries' names, which a suspended title has nowhere else.
   */
  private CatalogChange describeEntry(Arrival arrival, Map<FileId, String> names) {
    Statement statement = arrival.entry().entry().statement();
    if (statement instanceof RetractionCopy copy) {
      statement = copy.retraction();
    }
    if (statement instanceof TitleStatement title) {
      Kind kind = title.ttlMicros() == 0 ? Kind.WITHDRAW : Kind.PUBLISH;
      String name = title.labels().name();
      names.put(title.descriptor().id(), name);
      return createChange(
          arrival, title.replacedBy() == null ? kind : Kind.REPLACE, name, title.descriptor().id());
    } else if (statement instanceof Assignment assignment) {
      Title title = catalog.findTitle(assignment.id());
      String name =
          title == null ? names.getOrDefault(assignment.id(), "") : title.getMainListing().name();
      return createChange(arrival, Kind.ASSIGN, name, assignment.id());
    } else if (statement instanceof AlertStatement alert && alert.ttlMicros() == 0) {
      AlertIndex.Entry withdrawn = catalog.getAlerts().findAlert(alert.id());
      String text = withdrawn == null ? "" : withdrawn.statement().text();
      return createChange(arrival, Kind.WITHDRAW_ALERT, text, null);
    }
    return statement instanceof AlertStatement alert
        ? createChange(arrival, Kind.ALERT, alert.text(), null)
        : createChange(arrival, Kind.UNKNOWN, "", null);
  }

  private CatalogChange createChange(
      Arrival arrival, Kind kind, String label, @Nullable FileId fileId) {
    LogId log = arrival.entry().log();
    long micros = arrival.ageClockMicros();
    return new CatalogChange(
        Objects.requireNonNull(membership.findMember(log.publisherIndex())).enrolment().deviceId(),
        (int) log.getHandset().generation(),
        arrival.entry().getHash(),
        kind,
        label,
        fileId,
        micros == UNKNOWN_ARRIVAL ? null : clock.getAgeSince(micros),
        catalog.getLogs().getSuspensions().isSuspended(log, arrival.entry().getSequence()));
  }
}
