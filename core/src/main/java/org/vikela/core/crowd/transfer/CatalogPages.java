package org.vikela.core.crowd.transfer;

import org.vikela.core.crowd.beacon.InventoryPage;
import org.vikela.core.file.catalog.KeyOrder;

/**
 * Divides the key space into equal ranges of about 40 titles or fewer. Devices whose catalogs
 * differ in one title still agree on all pages but one. It is valid until a title is added.
 */
public final class CatalogPages {
  private static final int MAX_MEAN_TITLES = 40;

  /** Keeps a page within a beacon. Only keys that were chosen to collide exceed it. */
  private static final int MAX_TITLES = 96;

  private final int[] firstPositions;
  private final int[] digests;

  CatalogPages(KeyOrder keys) {
    int pageCount = 1;
    while (pageCount * MAX_MEAN_TITLES < keys.getCount()
        && pageCount < InventoryPage.MAX_PAGE_COUNT) {
      pageCount *= 2;
    }
    firstPositions = new int[pageCount + 1];
    digests = new int[pageCount];
    long keysPerPage = Long.divideUnsigned(-1, pageCount) + 1;
    firstPositions[pageCount] = keys.getCount();
    for (int page = pageCount - 1; page >= 0; page--) {
      firstPositions[page] = keys.findCeilingPosition(Long.MIN_VALUE + page * keysPerPage);
      for (int position = firstPositions[page]; position < firstPositions[page + 1]; position++) {
        digests[page] = Short.toUnsignedInt((short) (digests[page] + keys.getKey(position)));
      }
    }
  }

  public int getPageCount() {
    return digests.length;
  }

  public int getCatalogSize() {
    return firstPositions[digests.length];
  }

  public int getFirstPosition(int page) {
    return firstPositions[page];
  }

  /** Returns the page of the title at {@code position} in key order. */
  public int findPage(int position) {
    int page = 0;
    while (firstPositions[page + 1] <= position) {
      page++;
    }
    return page;
  }

  public int countTitles(int page) {
    return Math.min(MAX_TITLES, firstPositions[page + 1] - firstPositions[page]);
  }

  public int getDigest(int page) {
    return digests[page];
  }
}
