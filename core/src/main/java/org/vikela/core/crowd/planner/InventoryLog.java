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
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The inventory pages that a device has heard. Every device queues them, so that any of them can
 * coordinate; only a coordinator decodes them.
 */
public final class InventoryLog {
  private static final int BATCH_BYTES = 32 * 1024;
  private static final int MAX_REPORT_BYTES = 256;

  /** Holds about 4,000 beacons. */
  private static final int MAX_BATCH_COUNT = 16;

  /** The latest version of each page of one attendee. */
  static final class Inventory {
    private final long arrivalMicros;
    private @Nullable InventoryPage[] pages = new InventoryPage[0];

    private char[] codeBits = {};

    /** What {@link #codeBits} was computed for. */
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
        for (InventoryPage page : pages) {
          if (page != null) {
            decodePage(page, catalogPages);
          }
        }
      }
      return codeBits;
    }

    private void decodePage(InventoryPage page, CatalogPages catalogPages) {
      int index = page.index();
      if (index >= catalogPages.getPageCount()) {
        return;
      }
      int validBit = page.digest() == catalogPages.getDigest(index) ? 1 : 0;
      int firstPosition = catalogPages.getFirstPosition(index);
      for (int offset = catalogPages.countTitles(index) - 1; offset >= 0; offset--) {
        codeBits[firstPosition + offset] = (char) (validBit << page.getCode(offset));
      }
    }

    private void putPage(InventoryPage page) {
      if (page.index() >= pages.length) {
        pages = Arrays.copyOf(pages, page.index() + 1);
      }
      pages[page.index()] = page;
      if (decodedPages != null) {
        decodePage(page, decodedPages);
      }
    }
  }

  private final Map<Integer, Inventory> inventories = new HashMap<>();

  /** The queued reports, serialized so that a large crowd does not burden the garbage collector. */
  private final Deque<ByteWriter> batches = new ArrayDeque<>();

  /** Takes constant time. */
  public void recordBeacon(Attendee attendee) {
    ByteReader field = attendee.readField(Field.INVENTORY);
    if (!field.hasRemaining()) {
      return;
    }
    if (batches.isEmpty() || batches.getLast().size() + MAX_REPORT_BYTES > BATCH_BYTES) {
      if (batches.size() == MAX_BATCH_COUNT) {
        batches.remove();
      }
      batches.add(new ByteWriter(BATCH_BYTES));
    }
    // A device that was not heard to arrive is taken to have been present all along.
    batches
        .getLast()
        .writeVarint(attendee.getIndex())
        .writeLong(attendee.status().newcomer() ? attendee.getHeardMicros() : Long.MIN_VALUE)
        .writeBytes(field.readRaw(field.getRemainingBytes()));
  }

  /** Decodes the queued beacons, and drops the inventories of devices that have left. */
  void decodeReports(Directory directory) {
    for (ByteWriter batch : batches) {
      ByteReader reports = new ByteReader(batch.toByteArray());
      while (reports.hasRemaining()) {
        decodeReport((int) reports.readVarint(), reports.readLong(), reports.readSection());
      }
    }
    batches.clear();
    inventories.keySet().removeIf(index -> directory.findAttendee(index) == null);
  }

  @Nullable Inventory findInventory(int memberIndex) {
    return inventories.get(memberIndex);
  }

  private void decodeReport(int sender, long arrivalMicros, ByteReader field) {
    Inventory inventory =
        inventories.computeIfAbsent(sender, index -> new Inventory(arrivalMicros));
    try {
      while (field.hasRemaining()) {
        inventory.putPage(InventoryPage.read(field));
      }
    } catch (MalformedDataException e) {
      inventories.remove(sender);
    }
  }
}
