package org.vikela.cli.blackbox.validator;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.Event.Call;
import org.vikela.cli.blackbox.log.EventLog;

/** The merged events of all machines, and the violations found in them so far. */
final class ClientRecord {
  /** The most by which the wall clocks of machines, or their paced clocks, may differ. */
  static final long CLOCK_TOLERANCE_MILLIS = 250;

  /** A device between two disk replacements; {@code generation} counts the earlier ones. */
  record Disk(String device, long generation) {}

  private final Map<Class<?>, List<Event>> eventsByType;
  private final Map<String, List<Event.DiskReplaced>> replacementsByDevice;
  private final Set<Violation> violations = new LinkedHashSet<>();

  ClientRecord(List<Event> events) {
    eventsByType = events.stream().collect(Collectors.groupingBy(Event::getClass));
    replacementsByDevice = groupEvents(Event.DiskReplaced.class, Event.DiskReplaced::device);
  }

  <T> List<T> selectEvents(Class<T> type) {
    return EventLog.selectEvents(eventsByType.getOrDefault(type, List.of()), type);
  }

  <T, K> Map<K, List<T>> groupEvents(Class<T> type, Function<T, K> classifier) {
    return selectEvents(type).stream().collect(Collectors.groupingBy(classifier));
  }

  Event.RunStarted getSettings() {
    return selectEvents(Event.RunStarted.class).get(0);
  }

  Disk findDisk(String device, long timeMillis) {
    return new Disk(
        device,
        replacementsByDevice.getOrDefault(device, List.of()).stream()
            .filter(replacement -> replacement.timeMillis() <= timeMillis)
            .count());
  }

  Disk findDisk(Call call) {
    return findDisk(call.device(), call.endMillis());
  }

  Disk findFinalDisk(String device) {
    return findDisk(device, Long.MAX_VALUE);
  }

  boolean isFinal(Disk disk) {
    return disk.equals(findFinalDisk(disk.device()));
  }

  Optional<Call> findRecoveryEnd(Disk disk) {
    return selectEvents(Event.RecoveryEnded.class).stream()
        .map(Event.RecoveryEnded::call)
        .filter(call -> findDisk(call).equals(disk))
        .findFirst();
  }

  /** Whether {@code call} ended with or after its device's {@link Event.RecoveryEnded}. */
  boolean isAfterRecovery(Call call) {
    return findRecoveryEnd(findDisk(call))
        .filter(end -> end.endMillis() <= call.endMillis())
        .isPresent();
  }

  /** Whether an item first sent at {@code sentMillis} can have expired by {@code seenMillis}. */
  boolean mayHaveExpired(long sentMillis, long ttlSeconds, long seenMillis) {
    return (seenMillis - sentMillis + CLOCK_TOLERANCE_MILLIS) * getSettings().speed()
        >= TimeUnit.SECONDS.toMillis(ttlSeconds);
  }

  /** Adds a violation of {@code rule} that quotes {@code evidence}, unless {@code condition}. */
  void checkRule(Rule rule, boolean condition, Object... evidence) {
    if (!condition) {
      violations.add(new Violation(rule, Arrays.toString(evidence)));
    }
  }

  List<Violation> listViolations() {
    return List.copyOf(violations);
  }
}
