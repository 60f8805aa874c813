package org.vikela.core.file.local;

import org.jspecify.annotations.Nullable;
import org.vikela.core.cache.CacheItem;
import org.vikela.core.cache.CacheKnowledge;
import org.vikela.core.cache.CachePolicies;
import org.vikela.core.cache.CachePolicy;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.storage.ContentReader;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Upload;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;

/** The stored and learned state that every decision about files reads. */
public record FileStore(
    Kernel kernel,
    Membership membership,
    Catalog catalog,
    Copies copies,
    ContentReader reader,
    CacheKnowledge knowledge,
    CachePolicy policy) {
  static FileStore load(Kernel kernel, Membership membership) {
    Catalog catalog = new Catalog(kernel, membership);
    Copies copies = new Copies(kernel, catalog);
    Upload.deleteInterrupted(kernel, copies);
    CacheKnowledge knowledge = new CacheKnowledge(kernel, membership);
    CachePolicy policy = CachePolicies.createPolicy(kernel.getPolicies(), knowledge);
    return new FileStore(
        kernel, membership, catalog, copies, new ContentReader(copies), knowledge, policy);
  }

  public int getOwnIndex() {
    return membership.getSelf().index();
  }

  CacheItem createCacheItem(Title title) {
    long missingBytes = copies.getMissingBytes(title);
    return new CacheItem(
        title.getSlot(),
        title.getKey(),
        title.getSizeBytes(),
        missingBytes,
        (double) (copies.getUsedBytes() + missingBytes) / kernel.getSettings().cacheBytes());
  }

  /** Returns this device's listing of {@code title} if that is live. */
  Title.@Nullable Listing findOwnLiveListing(Title title) {
    Title.Listing listing = title.findListing(getOwnIndex());
    return listing != null && listing.isLive() ? listing : null;
  }
}
