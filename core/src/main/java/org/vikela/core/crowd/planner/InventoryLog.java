package org.vikela.core.crowd.planner;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Field;
import org.vikela.core.crowd.beacon.InventoryPage;
import org.vikela.core.crowd.presence.Directory;
import org.vikela.core.crowd.transfer.CatalogPages;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/**
 * The inventory pages that a device has heard. Every device queues them, so that any of them can
 * coordinate; only a coordinator decodes them.
 */
public final class InventoryLog {
  private static final int MAX_QUEUED_BEACONS = 4_096;

  /** The latest version of each page of one attendee. */
  static final class Inventory {
    private final long arrivalMicros;
    private @Nullable InventoryPage[] pages = new InventoryPage[0];

    private char[] codeBits = {};

    /** What {@link #codeBits} was computed for, or null if a page has changed since. */
    private @Nullable CatalogPages decodedPages;

    private Inventory(long arrivalMicros) {
      this.arrivalMicros = arrivalMicros;
    }

    long getArrivalMicros() {
      return arrivalMicros;
    }

    /**
     * Returns, for each position in the catalog, a set with one bit for the stated code. It is
     * empty unless the page was heard and lists the titles of {@code catalogPages}. The caller must
     * not modify the array.
     */
    char[] getCodeBits(CatalogPages catalogPages) {
      if (!catalogPages.equals(decodedPages)) {
        decodedPages = catalogPages;
        codeBits = new char[catalogPages.getCatalogSize()];
        for (int index = 0; index < Math.min(pages.length, catalogPages.getPageCount()); index++) {
          InventoryPage page = pages[index];
          if (page != null && page.digest() == catalogPages.getDigest(index)) {
            decodePage(page, catalogPages.getFirstPosition(index), catalogPages.countTitles(index));
          }
        }
      }
      return codeBits;
    }

    private void decodePage(InventoryPage page, int firstPosition, int titleCount) {
      for (int offset = 0; offset < titleCount; offset++) {
        codeBits[firstPosition + offset] = (char) (1 << page.getCode(offset));
      }
    }

    private void putPage(InventoryPage page) {
      if (page.index() >= pages.length) {
        pages = Arrays.copyOf(pages, page.index() + 1);
      }
      pages[page.index()] = page;
      decodedPages = null;
    }
  }

  private record Report(int sender, long arrivalMicros, ByteReader field) {}

  private final Deque<Report> reports = new ArrayDeque<>();
  private final Map<Integer, Inventory> inventories = new HashMap<>();

  /** Takes constant time. */
  public void recordBeacon(Attendee attendee) {
    ByteReader field = attendee.readField(Field.INVENTORY);
    if (field.hasRemaining()) {
      if (reports.size() == MAX_QUEUED_BEACONS) {
        reports.remove();
      }
      // A device that was not heard to arrive is taken to have been present all along.
      reports.add(
          new Report(
              attendee.getIndex(),
              attendee.status().newcomer() ? attendee.getHeardMicros() : Long.MIN_VALUE,
              field));
    }
  }

  /** Decodes the queued beacons, and drops the inventories of devices that have left. */
  void decodeReports(Directory directory) {
    reports.forEach(this::decodeReport);
    reports.clear();
    inventories.keySet().removeIf(index -> directory.findAttendee(index) == null);
  }

  @Nullable Inventory findInventory(int memberIndex) {
    return inventories.get(memberIndex);
  }

  private void decodeReport(Report report) {
    Inventory inventory =
        inventories.computeIfAbsent(
            report.sender(), sender -> new Inventory(report.arrivalMicros()));
    try {
      while (report.field().hasRemaining()) {
        inventory.putPage(InventoryPage.read(report.field()));
      }
    } catch (MalformedDataException e) {
      inventories.remove(report.sender());
    }
  }
}
