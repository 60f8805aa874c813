package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.identity.CatalogCut;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;

/**
 * The stored entries that their signer's {@link CatalogCut} does not keep. In each log, they are
 * those from the first such entry on. Nothing here is stored.
 */
public final class Suspensions {
  /** A log's suspended suffix, and whether its cut was {@link CatalogCut.State#FINAL}. */
  private record Suffix(int firstSequence, boolean isFinal) {}

  private final DeviceClock clock;
  private final Membership membership;
  private final Map<LogId.Handset, CatalogCut> cachedCuts = new HashMap<>();
  private final Map<LogId, Suffix> suffixes = new HashMap<>();

  /** For each file that a suspended entry lists: the age clock's value until which it is kept. */
  private final Map<FileId, Long> retainedUntilMicros = new TreeMap<>();

  private final Map<FileId, List<Listing>> listingsById = new TreeMap<>();

  private final Map<Long, Listing> publicationsByKey = new TreeMap<>();
  private final Map<Long, AlertIndex.Entry> alertsById = new TreeMap<>();

  private long digest;

  Suspensions(DeviceClock clock, Membership membership) {
    this.clock = clock;
    this.membership = membership;
  }

  /** Returns the files that suspended entries list. */
  public Set<FileId> getFileIds() {
    return retainedUntilMicros.keySet();
  }

  /** Returns whether a later cut may list {@code id}, so that its copy must outlive its title. */
  public boolean isRetained(FileId id) {
    return retainedUntilMicros.getOrDefault(id, Long.MIN_VALUE) > clock.getAgeMicros();
  }

  public boolean hasSuspendedEntries(LogId log) {
    return suffixes.containsKey(log);
  }

  /** Returns a name under which a suspended entry lists {@code contentKey} for another title. */
  public @Nullable String findName(String contentKey, FileId excludedId) {
    return listingsById.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(excludedId))
        .flatMap(entry -> entry.getValue().stream())
        .filter(listing -> listing.labels().contentKey().equals(contentKey))
        .map(Listing::name)
        .findFirst()
        .orElse(null);
  }

  /** Returns the alert with {@code id} that a suspended entry states. */
  public AlertIndex.@Nullable Entry findAlert(long id) {
    return alertsById.get(id);
  }

  /** Returns a suspended publication of the title with {@code key}, the first word of its id. */
  public @Nullable Listing findPublication(long key) {
    return publicationsByKey.get(key);
  }

  /** Returns the suspended statements about title {@code id}. */
  List<Listing> listListings(FileId id) {
    return listingsById.getOrDefault(id, List.of());
  }

  long countRetractions(FileId id) {
    return listListings(id).stream().filter(Listing::isRetracted).count();
  }

  boolean isSuspended(LogId log, int sequence) {
    Suffix suffix = suffixes.get(log);
    return suffix != null && sequence >= suffix.firstSequence();
  }

  /** Returns 0 if nothing is suspended. */
  long getDigest() {
    return digest;
  }

  CatalogCut getCut(LogId.Handset signer) {
    return cachedCuts.computeIfAbsent(
        signer, key -> membership.getCatalogCut(signer.index(), signer.generation()));
  }

  void onRosterChanged() {
    cachedCuts.clear();
  }

  /** Classifies the next entry of its log, and returns whether it is suspended. */
  boolean addEntry(HashedEntry added) {
    CatalogCut cut = getCut(added.log().getHandset());
    if (!suffixes.containsKey(added.log())) {
      if (cut.keepsEntry(added.getHash())) {
        return false;
      }
      suffixes.put(added.log(), createSuffix(added, cut));
      digest += Long.reverse(added.getHash());
    }
    if (added.entry().statement() instanceof TitleStatement statement) {
      FileId id = statement.descriptor().id();
      long expiryMicros = added.entry().expiryMicros();
      Listing listing = Listing.fromStatement(added.log(), statement, expiryMicros);
      listingsById.computeIfAbsent(id, key -> new ArrayList<>()).add(listing);
      if (statement.ttlMicros() != 0) {
        publicationsByKey.put(id.word0(), listing);
        retainedUntilMicros.merge(
            id, cut.state() == CatalogCut.State.FINAL ? Long.MIN_VALUE : expiryMicros, Math::max);
      }
    } else if (added.entry().statement() instanceof AlertStatement alert
        && alert.ttlMicros() != 0) {
      LogId log = added.log();
      alertsById.put(
          alert.id(),
          new AlertIndex.Entry(
              alert, log.publisherIndex(), log.getScope(), added.entry().expiryMicros()));
    }
    return true;
  }

  /** Returns whether the roster now classifies the entries of {@code log} otherwise. */
  boolean isOutdated(LogId log, Function<LogId, List<HashedEntry>> entryLister) {
    CatalogCut cut = getCut(log.getHandset());
    Suffix current = suffixes.get(log);
    if (!cut.keepsAllEntries()) {
      for (HashedEntry entry : entryLister.apply(log)) {
        if (!cut.keepsEntry(entry.getHash())) {
          return !createSuffix(entry, cut).equals(current);
        }
      }
    }
    return current != null;
  }

  private static Suffix createSuffix(HashedEntry first, CatalogCut cut) {
    return new Suffix(first.getSequence(), cut.state() == CatalogCut.State.FINAL);
  }
}
