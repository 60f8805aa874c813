package org.vikela.cli.blackbox.validator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.Event.Call;
import org.vikela.cli.blackbox.validator.ClientRecord.Disk;

/** The values that each key had in the successive outbox or catalog listings of each disk. */
final class Timelines<T> {
  /** A value and the first call that returned it; {@code value} is null if the key was absent. */
  record Observation<T>(Call call, @Nullable T value) {}

  private final ClientRecord record;
  private final Map<Disk, List<Event.Listing<T>>> listingsByDisk = new HashMap<>();

  Timelines(ClientRecord record, Class<? extends Event.Listing<T>> type) {
    this.record = record;
    for (Event.Listing<T> listing : record.selectEvents(type)) {
      listingsByDisk
          .computeIfAbsent(record.findDisk(listing.call()), disk -> new ArrayList<>())
          .add(listing);
    }
  }

  /**
   * Returns the value of {@code key} in the first listing of the same disk that started after
   * {@code confirmation}, and each later change. The cost is linear in that disk's listings.
   */
  List<Observation<T>> listChanges(Call confirmation, String key) {
    List<Observation<T>> changes = new ArrayList<>();
    T value = null;
    for (Event.Listing<T> listing : getListings(record.findDisk(confirmation))) {
      value = listing.entries().getOrDefault(key, listing.full() ? null : value);
      if (listing.call().startMillis() > confirmation.endMillis()
          && (changes.isEmpty()
              || !Objects.equals(value, changes.get(changes.size() - 1).value()))) {
        changes.add(new Observation<>(listing.call(), value));
      }
    }
    return changes;
  }

  /**
   * Returns the value of {@code key} in the first listing that did not start before {@code call}
   * ended.
   */
  Optional<T> findFirstValue(Call call, String key) {
    Call earlier = new Call(call.device(), call.startMillis(), call.endMillis() - 1);
    return listChanges(earlier, key).stream().findFirst().map(Observation::value);
  }

  Optional<T> findFinalValue(Call confirmation, String key) {
    return listChanges(confirmation, key).stream()
        .reduce((first, second) -> second)
        .map(Observation::value);
  }

  List<Event.Listing<T>> getListings(Disk disk) {
    return listingsByDisk.getOrDefault(disk, List.of());
  }
}
