package org.vikela.core.crowd.transfer;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Field;
import org.vikela.core.crowd.beacon.InventoryPage;
import org.vikela.core.crowd.beacon.SectionBuilder;
import org.vikela.core.crowd.beacon.TitleTags;
import org.vikela.core.file.model.Availability;
import org.vikela.core.file.model.FileInterest;
import org.vikela.core.file.transfer.BlockExchange;

/**
 * Puts this device's inventory into its beacons, a few pages at a time and in turn. It reads no
 * other device's inventory; only the coordinator does.
 */
public final class FileAdvertiser {
  /** With fewer attendees of its village than this, a device sends unsent pages in every round. */
  private static final int MIN_RESIDENT_COUNT = 8;

  /** Bounds those extra beacons, whatever the catalog's size. */
  private static final int MAX_PROMPT_BEACONS = 24;

  private final DownloadPolicy policy;
  private final TitleCatalog catalog;
  private final BlockExchange blocks;
  private final SplittableRandom random;
  private final BitSet unsentPages = new BitSet();
  private final BitSet changedPages = new BitSet();
  private CatalogPages pages;
  private int nextPage;
  private int promptBeaconCount;
  private int advertisedRequestCount;
  private @Nullable Attendee catalogSource;
  private int catalogSourceCount;

  public FileAdvertiser(DownloadPolicy policy, SplittableRandom random) {
    this.policy = policy;
    this.random = random;
    catalog = policy.getCatalog();
    blocks = catalog.getBlocks();
    pages = catalog.getPages();
    unsentPages.set(0, Math.min(pages.getCatalogSize(), pages.getPageCount()));
    nextPage = random.nextInt(InventoryPage.MAX_PAGE_COUNT);
  }

  /**
   * Samples uniformly among the attendees with a larger catalog, so that no source is overloaded.
   */
  public void onAttendeeHeard(Attendee attendee) {
    if (hasLargerCatalog(attendee) && random.nextInt(++catalogSourceCount) == 0) {
      catalogSource = attendee;
    }
  }

  /** Returns an attendee with a larger catalog that was heard since the last call. */
  public @Nullable Attendee pollCatalogSource() {
    Attendee source = catalogSource;
    catalogSource = null;
    catalogSourceCount = 0;
    return source != null && hasLargerCatalog(source) ? source : null;
  }

  /** Returns whether the coordinator lacks something that no other attendee will tell it. */
  public boolean hasNews() {
    updatePages();
    return (!unsentPages.isEmpty()
            && promptBeaconCount < MAX_PROMPT_BEACONS
            && policy.getResidentCount() < MIN_RESIDENT_COUNT)
        || blocks.listRequestedKeys().size() > advertisedRequestCount;
  }

  /** Sends the page of {@code titleTag} in the next regular beacon. */
  public void markChanged(int titleTag) {
    updatePages();
    int position = blocks.getKeyOrder().findCeilingPosition(TitleTags.toLowestKey(titleTag));
    if (position < pages.getCatalogSize()) {
      changedPages.set(pages.findPage(position));
    }
  }

  public void writeInterests(SectionBuilder section) {
    advertisedRequestCount = blocks.listRequestedKeys().size();
    policy.listInterests().forEach(interest -> section.addEntry(Field.INTERESTS, interest.pack()));
  }

  /** Fills the rest of {@code section}, with the unsent pages first. */
  public void writeInventory(SectionBuilder section) {
    updatePages();
    promptBeaconCount += unsentPages.isEmpty() ? 0 : 1;
    unsentPages.or(changedPages);
    changedPages.clear();
    for (int count = Math.min(pages.getCatalogSize(), pages.getPageCount()); count > 0; count--) {
      int page = selectPage();
      if (!section.addPage(createPage(page))) {
        return;
      }
      nextPage += page == nextPage % pages.getPageCount() ? 1 : 0;
      unsentPages.clear(page);
    }
  }

  private boolean hasLargerCatalog(Attendee attendee) {
    return attendee.status().titleCount() > catalog.getTitleCount();
  }

  private void updatePages() {
    if (pages.getCatalogSize() == catalog.getTitleCount()) {
      return;
    }
    CatalogPages previous = pages;
    pages = catalog.getPages();
    for (int page = 0; page < pages.getPageCount(); page++) {
      if (page >= previous.getPageCount() || previous.getDigest(page) != pages.getDigest(page)) {
        unsentPages.set(page);
      }
    }
  }

  private int selectPage() {
    int page = nextPage % pages.getPageCount();
    if (unsentPages.isEmpty()) {
      return page;
    }
    return unsentPages.nextSetBit(page < unsentPages.length() ? page : 0);
  }

  private InventoryPage createPage(int page) {
    int firstPosition = pages.getFirstPosition(page);
    return InventoryPage.createPage(
        page,
        pages.getDigest(page),
        pages.countTitles(page),
        offset -> computeCode(blocks.getKeyOrder().getKey(firstPosition + offset)));
  }

  private int computeCode(long key) {
    Availability availability = blocks.findAvailability(key);
    if (availability != null) {
      return InventoryPage.encodeAvailability(availability);
    }
    FileInterest interest = blocks.findInterest(key);
    return interest == null
        ? InventoryPage.NO_INTEREST
        : InventoryPage.encodeValue(interest.value());
  }
}
