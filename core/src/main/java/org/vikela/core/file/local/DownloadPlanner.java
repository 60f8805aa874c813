package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.cache.CacheItem;
import org.vikela.core.cache.ImportValue;
import org.vikela.core.cache.Valuation;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.model.FileInterest;
import org.vikela.core.file.storage.Copy;

/**
 * Orders what to download: requests, the shortest first, then repairs, then the policy's choice.
 */
public final class DownloadPlanner {
  private static final double REQUEST_PRIORITY = 2e15;
  private static final double REPAIR_PRIORITY = 1e15;

  private final FileStore store;
  private final Requests requests;
  private final BitSet inconsistentSlots = new BitSet();

  DownloadPlanner(FileStore store, Requests requests) {
    this.store = store;
    this.requests = requests;
  }

  /**
   * Returns the titles of {@code offeredSlots} that are worth downloading, the best first.
   *
   * @param confinedSlots the titles that the offering peer's village alone is known to have
   */
  public List<Download> planDownloads(BitSet offeredSlots, BitSet confinedSlots) {
    List<Download> downloads = new ArrayList<>();
    for (int slot = offeredSlots.nextSetBit(0);
        slot >= 0;
        slot = offeredSlots.nextSetBit(slot + 1)) {
      Download download = planDownload(store.catalog().getTitle(slot), confinedSlots.get(slot));
      if (download != null) {
        downloads.add(download);
      }
    }
    downloads.sort(Comparator.comparingDouble(download -> -download.valuation().priority()));
    return downloads;
  }

  /** Returns null if {@code title} is whole here, cannot be obtained, or is not worth its bytes. */
  public @Nullable Download planDownload(Title title, boolean confinedAtPeer) {
    Copy copy = store.copies().findCopy(title);
    if ((copy != null && copy.isWhole()) || !isObtainable(title)) {
      return null;
    }
    CacheItem item = store.createCacheItem(title);
    Valuation valuation;
    if (requests.isOpen(title.getId())) {
      valuation =
          new Valuation(
              EnergyUse.REQUESTED_FILES,
              REQUEST_PRIORITY - item.missingBytes(),
              CacheSpace.EVICT_ANY);
    } else if (copy != null && copy.isPinned()) {
      valuation =
          new Valuation(
              EnergyUse.CUSTODY, REPAIR_PRIORITY - item.missingBytes(), CacheSpace.EVICT_ANY);
    } else {
      valuation = store.policy().evaluateDownload(item, confinedAtPeer);
    }
    return valuation == null ? null : new Download(title, valuation);
  }

  /** Describes {@code download} to a scheduler of shared airtime. */
  public FileInterest describeDownload(Download download) {
    Title title = download.title();
    return new FileInterest(
        title.getKey(),
        store.copies().getMissingBytes(title),
        download.valuation().use(),
        estimateValue(title));
  }

  boolean isObtainable(Title title) {
    return title.isLive()
        && title.getSizeBytes() <= store.kernel().getSettings().cacheBytes()
        && !inconsistentSlots.get(title.getSlot());
  }

  /** Stops downloads of a title whose signed manifest contradicts its hash, until a restart. */
  void markInconsistent(Title title) {
    inconsistentSlots.set(title.getSlot());
  }

  /** The first copy in a village also serves the village's other and future requests. */
  public ImportValue estimateValue(Title title) {
    if (requests.isOpen(title.getId())) {
      return ImportValue.estimateForRequest(
          store.knowledge(), title.getSlot(), requests.getElapsedShare(title.getId()));
    }
    return store.policy().importsForVillage()
        ? ImportValue.estimateForVillage(store.knowledge(), title.getSlot(), title.getKey())
        : new ImportValue(0, 0);
  }
}
