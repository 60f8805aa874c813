package org.vikela.core.file.catalog;

import java.util.HashMap;
import java.util.Map;
import org.vikela.core.file.model.FileId;

/**
 * Orders the titles that one publisher has listed under one name. A revision outlives its listing,
 * because a statement that ends the listing need not repeat it.
 */
final class NameRevisions {
  private record Key(int publisherIndex, long nameHash, FileId id) {}

  private final Map<Key, Long> revisions = new HashMap<>();

  void addListing(Listing listing) {
    long revision = listing.statement().nameRevision();
    if (revision > 0 && listing.statement().endedLog() == null) {
      revisions.merge(createKey(listing), revision, Math::max);
    }
  }

  /** Returns 0 for a name's first title, and for one whose signer stated no revision. */
  long getRevision(Listing listing) {
    return revisions.getOrDefault(createKey(listing), 0L);
  }

  private static Key createKey(Listing listing) {
    return new Key(
        listing.getPublisherIndex(), listing.nameHash(), listing.statement().descriptor().id());
  }
}
