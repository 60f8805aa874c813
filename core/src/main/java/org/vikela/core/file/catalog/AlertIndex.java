package org.vikela.core.file.catalog;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Scope;

/** The alerts of a catalog and their withdrawals, by id. They may arrive in either order. */
public final class AlertIndex {
  /**
   * A statement, its signer and scope, and the age clock's value at which its lifetime has passed.
   */
  public record Entry(
      AlertStatement statement, int publisherIndex, Scope scope, long expiryMicros) {}

  private static final Comparator<Entry> ORDER =
      Comparator.comparingInt(Entry::publisherIndex)
          .thenComparing(entry -> entry.statement().text());

  private final Map<Long, Entry> alerts = new LinkedHashMap<>();
  private final Map<Long, Entry> withdrawals = new LinkedHashMap<>();
  private final Map<Long, Set<LogId.Handset>> withdrawingHandsets = new HashMap<>();

  /** For each log, its length at the last statement about each alert. */
  private final Map<LogId, Map<Long, Integer>> lengthsByLog = new TreeMap<>();

  private LongConsumer listener = id -> {};
  private Runnable changeListener = () -> {};
  private long changeCount;

  /** Sets what gets the id of each alert that is added or withdrawn. */
  public void setListener(LongConsumer listener) {
    this.listener = listener;
  }

  /** Sets what runs after each statement. */
  public void setChangeListener(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  public long getChangeCount() {
    return changeCount;
  }

  /** Returns the length that each log has with its last statement about an unexpired alert. */
  public Map<LogId, Integer> listLiveLengths(long nowMicros) {
    Map<LogId, Integer> liveLengths = new TreeMap<>();
    lengthsByLog.forEach(
        (log, lengthsById) ->
            lengthsById.forEach(
                (id, length) -> {
                  Entry alert = alerts.get(id);
                  if (alert != null && alert.expiryMicros() > nowMicros) {
                    liveLengths.merge(log, length, Math::max);
                  }
                }));
    return liveLengths;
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

  boolean isWithdrawnBy(long id, LogId.Handset handset) {
    return withdrawingHandsets.getOrDefault(id, Set.of()).contains(handset);
  }

  /** Adds the statement at {@code sequence} of {@code log}. */
  void addEntry(Entry entry, LogId log, int sequence) {
    if (entry.statement().ttlMicros() == 0) {
      withdrawingHandsets
          .computeIfAbsent(entry.statement().id(), id -> new HashSet<>())
          .add(log.getHandset());
    }
    lengthsByLog
        .computeIfAbsent(log, absent -> new TreeMap<>())
        .merge(entry.statement().id(), sequence + 1, Math::max);
    changeCount++;
    changeListener.run();
    (entry.statement().ttlMicros() == 0 ? withdrawals : alerts)
        .merge(entry.statement().id(), entry, AlertIndex::selectEntry);
    listener.accept(entry.statement().id());
  }

  /** Chooses alike in either order of arrival. A repeated entry may have an earlier expiry. */
  private static Entry selectEntry(Entry known, Entry added) {
    return ORDER.compare(known, added) < 0 ? known : added;
  }
}
