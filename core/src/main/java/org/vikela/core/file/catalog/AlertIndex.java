package org.vikela.core.file.catalog;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The alerts of a catalog and their withdrawals, by id. They may arrive in either order. */
public final class AlertIndex {
  /** A statement, its signer, and the age clock's value at which its lifetime has passed. */
  public record Entry(AlertStatement statement, int publisherIndex, long expiryMicros) {}

  private static final Comparator<Entry> ORDER =
      Comparator.comparingInt(Entry::publisherIndex)
          .thenComparing(entry -> entry.statement().text());

  private final Map<Long, Entry> alerts = new LinkedHashMap<>();
  private final Map<Long, Entry> withdrawals = new LinkedHashMap<>();
  private LongConsumer listener = id -> {};

  /** Sets what gets the id of each alert that is added or withdrawn. */
  public void setListener(LongConsumer listener) {
    this.listener = listener;
  }

  public Set<Long> getIds() {
    return Collections.unmodifiableSet(alerts.keySet());
  }

  public @Nullable Entry findAlert(long id) {
    return alerts.get(id);
  }

  public @Nullable Entry findWithdrawal(long id) {
    return withdrawals.get(id);
  }

  void addEntry(Entry entry) {
    (entry.statement().ttlMicros() == 0 ? withdrawals : alerts)
        .merge(entry.statement().id(), entry, AlertIndex::selectEntry);
    listener.accept(entry.statement().id());
  }

  /** Chooses alike in either order of arrival. A repeated entry may have an earlier expiry. */
  private static Entry selectEntry(Entry known, Entry added) {
    return ORDER.compare(known, added) < 0 ? known : added;
  }
}
